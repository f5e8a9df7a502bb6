// Finds out whether a link is slow, in the direction away from this node.
//
// Watching data only raises a suspicion, since data also crawls behind a busy port or a starved
// node. The verdict comes from packet trains (Dovrolis, Ramanathan and Moore, 2001): a burst of
// padding, whose arrivals the neighbour times.
//
// 1. A train goes over the link. If it is quick, that is all.
// 2. A train goes around the link. If no way around is much quicker, then a node is slow, or the
//    `bandwidth` setting is too high, and the link is not to blame.
// 3. Another goes over the link. If that is slow again, so is the link.
//
// A train counts by the quickest of its last three quarters. A slow link stretches them all, a late
// wake-up stretches one, and the first may be rushed by a token bucket.
//
// A real link that is slow usually has a long backlog. Its own data is then timed in steps 1 and 3
// (see BacklogTimer), and a train goes over it only if it runs dry.
//
// On real links a train shares the ports at both ends with their other links' data and trains, and
// a busy port may leave it any part of the rate. So a link is judged by the train and that data
// together.
//
// Where several nodes share a machine's network, their real links are not judged. Each is then a
// connection whose rate is whatever TCP deals it at the moment, and a detour would cross the same
// network.
#pragma once

#include "membership/prober.hpp"

namespace gridcast::membership {

class SpeedTest {
 public:
  enum class Verdict : std::uint8_t { none, slow, well_again, not_well_yet };

  explicit SpeedTest(Prober& prober);

  // Times are on the node's awake clock. These two watch the data on a link that is trusted.
  void watch(bool may_begin, Time now);
  void on_pong(const fabric::Label& pong, Time now);
  // One train over a link that is on probation.
  void retest(Time now);
  bool running() const { return stage_ != Stage::idle; }
  // A node sends one train at a time, since two would share a real port.
  bool occupies_port() const;
  // In bytes a second, as of the last train over the link.
  double rate_over() const { return rate_over_; }
  void cancel() { stage_ = Stage::idle; }

  // An emulated train that has not been timed in a second counts as very slow.
  Verdict on_tick(Time now);
  Verdict on_train_time(const fabric::Label& report, Time now);
  Verdict on_backlog_rate(const fabric::Label& report, Time now);
  void on_no_backlog(const fabric::Label& report, Time now);
  // The neighbour's own trains.
  void on_train(const fabric::Packet& packet);

 private:
  enum class Stage : std::uint8_t { idle, over, around, over_again, retest };
  enum class Suspicion : std::uint8_t { samples, backlog };
  struct Totals {
    Time at;
    std::uint64_t port_bytes = 0;  // Over all four links.
    std::uint64_t heard_bytes = 0;
    Statistics::Link link;
  };
  struct Arriving {
    std::uint32_t train = 0;
    std::uint32_t packets = 0;
    std::uint64_t data_bytes_before = 0;
    Time first_quarter_ended;
    std::uint64_t data_bytes_by_then = 0;
    Time quarter_began;
    Duration quickest = Duration::max();
  };

  void note_sample(bool suspicious);
  bool has_old_backlog(Time now);
  void begin(Suspicion suspicion, Time now);
  void time_link(Stage stage, Time now);
  void begin_timing(Stage stage, Time now);
  void send_mark();
  std::size_t padding_bytes() const;
  bool only_watches_backlog() const {
    return stage_ == Stage::over && suspicion_ == Suspicion::backlog;
  }
  void send_train(Stage stage, const Route& route, Time now);
  std::uint64_t sent_by_other_links() const;
  bool is_quick(double rate, double port_rate, double link_limit, double port_limit) const;
  Verdict on_rate(double rate, double heard_beside, Time now);
  Verdict try_way_around(Time now);
  Verdict acquit(Time now);

  Prober& prober_;
  // Rates are in bytes a second. This is the setting, unless trains have shown that the nodes at
  // this link's ends cannot reach that.
  double expected_rate_;
  double rate_to_return_ = 0;
  double most_heard_ = 0;  // By the node's port, in any tick.

  Totals last_totals_;
  int suspicious_samples_ = 0;
  Time backlog_since_;
  std::uint32_t sent_by_then_ = 0;  // Packets, not all of which have been acknowledged.
  Suspicion suspicion_{};
  Time rests_until_;
  Time next_sample_;
  Duration rest_after_acquittal_{};

  Stage stage_ = Stage::idle;
  std::uint32_t train_ = 0;  // Counts the timings, of trains and of backlogs.
  bool times_backlog_ = false;
  std::size_t train_bytes_ = 0;
  Time timing_began_;
  std::uint64_t sent_before_timing_ = 0;  // By the other links.
  std::size_t ways_tried_ = 0;
  double rate_over_ = 0;
  double rate_around_ = 0;
  double port_rate_around_ = 0;  // Of all that the neighbour took in during that train.

  Arriving arriving_;
};

}  // namespace gridcast::membership
