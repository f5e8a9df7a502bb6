// Whether a thread that is at work has to wait long for a core.
#pragma once

#include "base/time.hpp"

namespace gridcast::os {

class CoreWaitWatch {
 public:
  // A reading costs as much as a packet or two, which a thread that waits can least afford.
  bool wants_reading(Time now) const {
    return now - read_at_ >= std::chrono::milliseconds(often_waits_ ? 300 : 100);
  }
  // `waited` is all the time so far for which the thread was ready to run, but had no core.
  void note(Time now, Duration waited);
  bool often_waits() const { return often_waits_; }
  bool is_starved() const { return is_starved_; }

 private:
  Time read_at_;
  Duration waited_{};
  double share_ = 0;  // Of the last few periods.
  bool often_waits_ = false;
  bool is_starved_ = false;
};

// Of the calling thread, by the kernel's counts at the times when it has asked.
const CoreWaitWatch& core_waits_of_thread();

}  // namespace gridcast::os
