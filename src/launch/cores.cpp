#include "launch/cores.hpp"

#include <sched.h>

#include <fstream>
#include <thread>

namespace gridcast::launch {
namespace {

std::vector<int> allowed_cores() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof(allowed), &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

// Whether there is soon a moment at which this thread is the only one that can run. The load
// averages would not do: they remember the last job for minutes.
bool machine_is_idle() {
  for (int look = 0; look < 10; ++look) {
    double average = 0;
    int runnable = 0;
    std::ifstream("/proc/loadavg") >> average >> average >> average >> runnable;
    if (runnable == 1) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return false;
}

}  // namespace

std::vector<std::optional<int>> choose_cores(std::size_t processes,
                                             const runtime::Settings& settings) {
  constexpr std::size_t kCrowd = 16;
  const std::vector<int> cores = allowed_cores();
  const bool pin =
      settings.pin ? *settings.pin : processes >= kCrowd * cores.size() && machine_is_idle();
  std::vector<std::optional<int>> chosen(processes);
  for (std::size_t at = 0; pin && !cores.empty() && at < processes; ++at) {
    chosen[at] = cores[at * cores.size() / processes];
  }
  return chosen;
}

}  // namespace gridcast::launch
