// How a machine's cores were used over time. The launcher takes samples, since it learns when a
// part was timed only afterwards, and so that no timed rank has to read /proc/stat.
#pragma once

#include <deque>

#include "bench/results/delays.hpp"
#include "os/kernel_counters.hpp"

namespace gridcast::bench {

class CoreHistory {
 public:
  static constexpr Duration kPeriod = std::chrono::milliseconds(50);

  // Only these cores count.
  explicit CoreHistory(std::vector<int> cores) : cores_(std::move(cores)) {}

  void add(Time at, const std::map<int, os::CoreTimes>& all_cores);
  bool reaches(Time moment) const { return !samples_.empty() && samples_.back().at >= moment; }
  // Takes the use between two samples to be even. The history must reach the interval's end.
  CoreUse during(Interval interval) const;
  void forget_before(Time moment);

 private:
  struct Sample {
    Time at;
    std::vector<os::CoreTimes> cores;
  };

  os::CoreTimes at(Time moment, std::size_t core) const;

  std::vector<int> cores_;
  std::deque<Sample> samples_;
};

}  // namespace gridcast::bench
