#include "os/core_wait_watch.hpp"

#include <algorithm>
#include <utility>

#include "os/kernel_counters.hpp"
#include "os/poller.hpp"

namespace gridcast::os {
namespace {

// A longer gap holds a program's own work, which says nothing of the time within its calls.
constexpr Duration kLongestPeriod = std::chrono::milliseconds(600);
constexpr std::chrono::duration<double> kMemory = std::chrono::milliseconds(400);
// Shares of the time. journal/decisions/coding.md has the measurements.
constexpr double kStarved = 0.2;
constexpr double kFed = 0.1;
// A node that waits less is seldom late by as much as a short packet lasts.
constexpr double kOften = 0.03;
constexpr double kSeldom = 0.015;

}  // namespace

void CoreWaitWatch::note(Time now, Duration waited) {
  const Duration period = now - std::exchange(read_at_, now);
  const std::chrono::duration<double> wait = waited - std::exchange(waited_, waited);
  if (period > kLongestPeriod) return;
  share_ += (wait / period - share_) * std::min(period / kMemory, 1.0);
  often_waits_ = share_ > (often_waits_ ? kSeldom : kOften);
  is_starved_ = share_ > (is_starved_ ? kFed : kStarved);
}

const CoreWaitWatch& core_waits_of_thread() {
  thread_local CoreWaitWatch watch;
  if (const Time now = coarse_clock_now(); watch.wants_reading(now))
    watch.note(now, run_queue_wait_of_this_thread());
  return watch;
}

}  // namespace gridcast::os
