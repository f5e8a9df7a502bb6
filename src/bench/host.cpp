#include "bench/host.hpp"

#include <sys/times.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace gridcast::bench {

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

HostLoad::Ticks HostLoad::read() {
  Ticks ticks;
  std::ifstream stat("/proc/stat");
  std::string label;
  stat >> label;
  // User, nice, system, idle, I/O wait, interrupts, soft interrupts and stolen.
  for (const bool busy : {true, true, true, false, false, true, true, true}) {
    double spent = 0;
    stat >> spent;
    ticks.passed += spent;
    ticks.others += busy ? spent : 0;
    ticks.stolen = spent;  // The last one stays.
  }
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

}  // namespace gridcast::bench
