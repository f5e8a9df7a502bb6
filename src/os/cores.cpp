#include "os/cores.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace gridcast::os {

std::vector<std::filesystem::path> control_groups() {
  std::vector<std::filesystem::path> groups = {"/sys/fs/cgroup"};
  std::ifstream in("/proc/self/cgroup");
  for (std::string line; std::getline(in, line);) {
    if (!line.starts_with("0::/")) continue;
    for (const auto& part : std::filesystem::path(line.substr(4))) {
      groups.push_back(groups.back() / part);
    }
  }
  return groups;
}

std::size_t cores_of_machine() {
  std::size_t cores = ::sysconf(_SC_NPROCESSORS_ONLN);
  for (const auto& group : control_groups()) {
    std::size_t quota = 0;
    std::size_t period = 0;
    if (std::ifstream(group / "cpu.max") >> quota >> period) {
      cores = std::min(cores, (quota + period - 1) / period);
    }
  }
  return cores;
}

std::size_t available_cores(pid_t process) {
  cpu_set_t allowed;
  if (::sched_getaffinity(process, sizeof(allowed), &allowed) != 0) return cores_of_machine();
  return std::min<std::size_t>(CPU_COUNT(&allowed), cores_of_machine());
}

// An interrupt takes less than kShortest, and any core is taken now and then. A thread whose offers
// are often taken rests for so long that trying again costs it a twentieth of its time at most.
bool Spinner::is_crowded(Duration away, Time now) {
  constexpr Duration kShortest = std::chrono::microseconds(20);
  constexpr int kOften = 8;
  constexpr Duration kLongestRest = std::chrono::milliseconds(200);
  constexpr int kRestPerAbsence = 20;
  if (away < kShortest) {
    offers_since_taken_ = std::min(offers_since_taken_, kOften) + 1;
    return false;
  }
  if (std::exchange(offers_since_taken_, 0) >= kOften) return false;
  crowded_until_ = now + std::min(kRestPerAbsence * away, kLongestRest);
  return true;
}

}  // namespace gridcast::os
