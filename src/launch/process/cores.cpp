#include "launch/process/cores.hpp"

#include <fstream>
#include <thread>

#include "os/cores.hpp"

namespace gridcast::launch {
namespace {

// In hundredths of a second.
long user_time_of_all_programs() {
  std::string label;
  long normal = 0;
  long nice = 0;
  std::ifstream("/proc/stat") >> label >> normal >> nice;
  return normal + nice;
}

// Whether programs use under half a core. The load average would not do: it remembers the last job,
// and counts the kernel's threads that are still freeing that job's memory.
bool machine_is_idle() {
  const long before = user_time_of_all_programs();
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  return user_time_of_all_programs() - before < 10;
}

}  // namespace

std::vector<std::optional<int>> choose_cores(std::size_t processes,
                                             const config::Settings& settings) {
  constexpr std::size_t kCrowd = 16;
  const std::vector<int> cores = os::cores_of_this_thread();
  const bool pin =
      settings.pin ? *settings.pin : processes >= kCrowd * cores.size() && machine_is_idle();
  std::vector<std::optional<int>> chosen(processes);
  for (std::size_t at = 0; pin && !cores.empty() && at < processes; ++at) {
    chosen[at] = cores[at * cores.size() / processes];
  }
  return chosen;
}

}  // namespace gridcast::launch
