// How long a link must be well before it gets back its place in the map, or its full share.
#pragma once

#include "membership/timeouts.hpp"

namespace gridcast::membership {

// It grows with each relapse, so a link that keeps changing soon makes only a map or two a minute.
class BackOff {
 public:
  void relapse(Duration least, Time now) {
    if (now - since_ >= Timeouts::kRelapseForgotten) wait_ = {};
    wait_ = std::clamp(4 * wait_, least, Timeouts::kLongestBackOff);
    since_ = now;
  }
  Duration wait() const { return wait_; }
  Time since() const { return since_; }  // The last relapse.

 private:
  Duration wait_{};
  Time since_;
};

}  // namespace gridcast::membership
