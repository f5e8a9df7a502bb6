// What a healthy port carries here, and whether this node's own real port falls short of that.
//
// The `bandwidth` setting may be only a guess. So the node notes the most that it has ever taken
// in, and hears the same from its neighbours. That is only a lower bound, for the job may never
// have filled a port, so it overrules a higher setting only once padding has tried to.
//
// Plans go by the setting, but pacing, timeouts and warnings go by what is measured here.
//
// The port is put to an IntakeTest while what it sends is long in being acknowledged. If nobody
// gave a `bandwidth`, it must also fall short of those peaks. A PortLoad supplies the padding. An
// emulated port needs neither: its transmitter shows its rate.
//
// Where each link has a port of its own, a port's rate is a link's. A slow one then shows as a slow
// link, and no IntakeTest is made.
#pragma once

#include "fabric/router.hpp"
#include "membership/evidence.hpp"
#include "membership/penalty.hpp"
#include "membership/port_load.hpp"

namespace gridcast::membership {

class PortWatch {
 public:
  // In kB a second: over any one link, and over all four.
  struct Peaks {
    std::uint32_t link = 0;
    std::uint32_t port = 0;
  };

  PortWatch(fabric::Router& router, const Timers& timeouts)
      : router_(router), timeouts_(timeouts), load_(router) {}

  // `links` are up, and not slow. Returns whether the port's share was lowered.
  bool on_heartbeat(std::span<const Direction> links, Time now);
  Share share() const { return share_; }
  // To a ping that went over this link.
  void on_answer(Direction link, const Pong& pong, Time now) { load_.on_answer(link, pong, now); }

  const Peaks& own_peaks() const { return own_; }
  void hear(const Peaks& peaks) { known_ = higher(known_, peaks); }
  // Padding has brought one link, and this node's port, to so many bytes a second.
  void note_loaded(double link, double port);
  double full_rate() const;
  // Whether a link at this rate is slower than links are here. On a machine with a card for each
  // link, every one of them falls short of the port.
  bool is_slow_for_a_link(double rate) const;
  void list_working_set(base::WorkingSet& set) const { set.add(*this, has_been_full_); }

 private:
  static Peaks higher(const Peaks& one, const Peaks& other) {
    return {std::max(one.link, other.link), std::max(one.port, other.port)};
  }
  bool read_transmitter(Time now);
  double sample_intake(Duration time);
  std::size_t own_backlog() const;  // In bytes.
  void pace_port();
  void forget_unused_share(double rate, Time now);
  bool falls_short_only_of_guess(double rate) const;
  bool bears_out_setting() const;

  fabric::Router& router_;
  const Timers& timeouts_;
  Time sampled_at_;
  std::array<std::uint64_t, 4> bytes_in_{};
  std::int64_t bytes_out_ = 0;
  std::uint64_t bytes_heard_ = 0;
  Duration quiet_for_{};
  std::int64_t moved_ = 0;  // Bytes, in that time.
  Peaks latest_;
  Peaks own_;
  Peaks known_;  // By this node or its neighbours.
  bool has_been_loaded_ = false;
  int full_beats_ = 0;  // In a row.
  bool has_been_full_ = false;

  fabric::LinkQueue::Work sent_;
  Shortfall shortfall_;
  IntakeTest test_;
  PortLoad load_;
  Share share_ = Share::full;
  Time had_room_at_;
  Time share_used_at_;
  Penalty penalty_;
};

}  // namespace gridcast::membership
