// What a healthy port carries here, and whether this node's own real port falls short of that.
//
// The `bandwidth` setting may be only a guess. So the node notes the most that it has ever taken
// in, and hears the same from its neighbours. That is only a lower bound, for the job may never
// have filled a port, so it overrules a higher setting only once padding has tried to.
//
// A port is suspected while it takes in little, although what it sends is long in being
// acknowledged. Padding is then sent to all four neighbours and back. If only links or neighbours
// are slow, the port takes in more than before. The test goes by intake because the node counts
// that itself, where acknowledgements come in lumps, and late if the port is slow.
#pragma once

#include "fabric/router.hpp"
#include "membership/back_off.hpp"
#include "membership/evidence.hpp"

namespace gridcast::membership {

class PortWatch {
 public:
  // In kB a second: over any one link, and over all four.
  struct Peaks {
    std::uint32_t link = 0;
    std::uint32_t port = 0;
  };

  PortWatch(fabric::Router& router, const Timeouts& timeouts)
      : router_(router), timeouts_(timeouts) {}

  // `links` are those that are up. Returns whether the port's share was lowered.
  bool on_heartbeat(std::span<const Direction> links, Time now);
  Share share() const { return share_; }

  const Peaks& own_peaks() const { return own_; }
  void hear(const Peaks& peaks) { known_ = higher(known_, peaks); }
  // Padding has brought one link, and this node's port, to so many bytes a second.
  void note_loaded(double link, double port);
  double full_rate() const;
  // Whether a link at this rate is slower than links are here. On a machine with a card for each
  // link, every one of them falls short of the port.
  bool is_slow_for_a_link(double rate) const;

 private:
  // All that is known of the present suspicion. Rates are in bytes a second.
  struct Suspicion {
    Shortfall shortfall;
    double usual_rate = 0;  // Before any padding.
    int loaded_beats = 0;
    double loaded_rates = 0;  // Their sum.
  };

  static Peaks higher(const Peaks& one, const Peaks& other) {
    return {std::max(one.link, other.link), std::max(one.port, other.port)};
  }
  double sample_intake(Duration time);
  void pace_port();
  bool bears_out_setting() const;
  std::optional<double> test(double rate, Duration time, std::span<const Direction> links);

  fabric::Router& router_;
  const Timeouts& timeouts_;
  Time sampled_at_;
  std::array<std::uint64_t, 4> bytes_in_{};
  Peaks latest_;
  Peaks own_;
  Peaks known_;  // By this node or its neighbours.
  bool has_been_loaded_ = false;
  int full_beats_ = 0;  // In a row.
  bool has_been_full_ = false;

  Suspicion suspicion_;
  Time rests_until_;
  bool failed_last_test_ = false;
  Share share_ = Share::full;
  BackOff back_off_;
};

}  // namespace gridcast::membership
