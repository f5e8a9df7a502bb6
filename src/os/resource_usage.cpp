#include "os/resource_usage.hpp"

#include <sys/times.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "os/kernel_counters.hpp"

namespace gridcast::os {

ProcessMemory process_memory() {
  ProcessMemory memory;
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    const auto bytes = [&] { return std::stoull(line.substr(line.find(':') + 1)) * 1024; };
    if (line.starts_with("VmHWM:")) memory.peak = bytes();
    if (line.starts_with("RssFile:") || line.starts_with("RssShmem:")) memory.shared += bytes();
  }
  return memory;
}

std::size_t proportional_memory() {
  std::ifstream sizes("/proc/self/smaps_rollup");
  std::size_t kibibytes = 0;
  for (std::string word; sizes >> word && word != "Pss:";) continue;
  sizes >> kibibytes;
  return kibibytes * 1024;
}

HostLoad::Ticks HostLoad::read() {
  const CoreTimes cores = all_cores_times();
  const auto ticks_a_second = static_cast<double>(::sysconf(_SC_CLK_TCK));
  Ticks ticks{cores.passed * ticks_a_second, (cores.busy + cores.stolen) * ticks_a_second,
              cores.stolen * ticks_a_second};
  tms own{};
  times(&own);
  ticks.others -=
      static_cast<double>(own.tms_utime + own.tms_stime + own.tms_cutime + own.tms_cstime);
  return ticks;
}

double HostLoad::others_share() const {
  const Ticks now = read();
  return std::max(0.0, now.others - start_.others) / std::max(1.0, now.passed - start_.passed);
}

double HostLoad::stolen_share() const {
  const Ticks now = read();
  return (now.stolen - start_.stolen) / std::max(1.0, now.passed - start_.passed);
}

}  // namespace gridcast::os
