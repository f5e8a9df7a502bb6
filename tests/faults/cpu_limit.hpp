// Ends a process whose schedule uses far more CPU time than its work explains. A spin moves no
// virtual clock, so no other limit would.
//
// The work is the packets that the schedule has carried. So a large schedule gets the minutes that
// it needs, and a small one only seconds. A busy machine changes neither count.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <thread>

namespace gridcast::faults {

class CpuLimit {
 public:
  // It holds for as long as this lives. `slack` is for all that is not packets, such as planning.
  explicit CpuLimit(std::chrono::milliseconds slack = std::chrono::seconds(30));

  static void count(std::uint64_t packets) { packets_ += packets; }

 private:
  static inline std::atomic<std::uint64_t> packets_;
  std::jthread watcher_;
};

}  // namespace gridcast::faults
