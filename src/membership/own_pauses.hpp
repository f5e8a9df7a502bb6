// How much of a neighbour's silence this node has slept through, and may hold against it.
//
// The awake clock leaves pauses out, since the neighbour may have been stopped too. So a node that
// keeps pausing would notice silence late. A pause counts after all once the node has run on time
// for a while, and has still heard nothing: then its host is not starved, and its links are read.
// One pause alone never counts, since it may be the whole job's.
#pragma once

#include <utility>

#include "membership/timers.hpp"

namespace gridcast::membership {

class OwnPauses {
 public:
  // `now` is by the real clock. `last_heard` only shows whether the silence is the same one.
  Duration on_heartbeat(Time last_heard, const Timers& timeouts, Time now) {
    constexpr int kBeatsOnTime = 3;
    const Duration slept = now - std::exchange(beat_at_, now) - 2 * timeouts.heartbeat;
    if (std::exchange(last_heard_, last_heard) != last_heard) {
      counted_ = latest_ = {};
      pauses_ = 0;
    } else if (slept > Duration()) {
      latest_ = std::min(slept, timeouts.suspicion);
      beats_on_time_ = 0;
    } else if (++beats_on_time_ == kBeatsOnTime && latest_ > Duration()) {
      ++pauses_;
      counted_ += std::exchange(latest_, {});
    }
    return pauses_ > 1 ? counted_ : Duration();
  }

 private:
  Time beat_at_;
  Time last_heard_;
  Duration latest_{};
  Duration counted_{};
  int pauses_ = 0;  // That have been counted.
  std::int64_t beats_on_time_ = 0;
};

}  // namespace gridcast::membership
