// Counts how much later than it had asked a thread came to run.
#pragma once

#include "engine/commands.hpp"

namespace gridcast::runtime {

class WakeWatch {
 public:
  // Timers are rounded by up to half of this, and a port's slack hides it.
  static constexpr Duration kHarmless = std::chrono::milliseconds(1);
  static constexpr Duration kShortestPause = std::chrono::milliseconds(50);

  // A thread that had asked for a time before its last wake-up is late from that wake-up on.
  void woke(Time asked_for, Time now);

  Duration late() const { return late_; }
  // The latest few times that the process as a whole did not run, although the thread was due.
  const std::vector<engine::NodeCounters::Span>& pauses() const { return pauses_; }

 private:
  Duration late_{};
  std::vector<engine::NodeCounters::Span> pauses_;
  Time last_woke_ = kNever;
  Time cpu_read_at_;
  Duration cpu_{};
};

}  // namespace gridcast::runtime
