// How long a link or a port must be well before it gets back its place in the map, or its share.
#pragma once

#include "membership/timers.hpp"

namespace gridcast::membership {

// A link has one for all its troubles: falls, lost long packets and slowness. As in BGP's damping
// of routes that flap (RFC 2439), it grows with each relapse, decays with time, and outlasts
// connections, sessions and maps. So a link that keeps changing soon makes only a map or two a
// minute.
class Penalty {
 public:
  void relapse(Duration least, Time now) {
    const auto halvings = std::min<Duration::rep>((now - since_) / Timers::kHalfLife, 32);
    wait_ = std::clamp(4 * Duration(wait_.count() >> halvings), least, Timers::kLongestBackOff);
    since_ = now;
  }
  // Both are as of the last relapse.
  Duration wait() const { return wait_; }
  Time since() const { return since_; }

 private:
  Duration wait_{};
  Time since_;
};

}  // namespace gridcast::membership
