#include "runtime/wake_watch.hpp"

#include <algorithm>
#include <utility>

#include "os/kernel_counters.hpp"

namespace gridcast::runtime {

void WakeWatch::woke(Time asked_for, Time now) {
  const Time due = std::max(asked_for, std::exchange(last_woke_, now));
  const Duration delay = due < now ? now - due : Duration();
  if (delay > kHarmless) late_ += delay - kHarmless;
  // A long piece of the process's own work, such as planning, is no pause. Its CPU time tells the
  // two apart, but takes a system call, and so is read only now and then.
  constexpr Duration kCpuPeriod = std::chrono::milliseconds(200);
  if (delay < kShortestPause && now - cpu_read_at_ < kCpuPeriod) return;
  cpu_read_at_ = now;
  const Duration before = std::exchange(cpu_, os::process_cpu_time());
  if (delay >= kShortestPause && cpu_ - before < delay / 2) {
    engine::NodeCounters::remember(pauses_, {{due, now}});
  }
}

}  // namespace gridcast::runtime
