#include "bench/results/core_history.hpp"

#include <algorithm>
#include <cmath>

#include "observe/wording.hpp"

namespace gridcast::bench {

using observe::duration_of;
using os::CoreTimes;

void CoreHistory::add(Time at, const std::map<int, os::CoreTimes>& all_cores) {
  Sample sample{at};
  for (const int core : cores_) {
    const auto found = all_cores.find(core);
    // A core that was taken offline is not listed, and its counts stand still.
    const os::CoreTimes last =
        samples_.empty() ? os::CoreTimes() : samples_.back().cores[sample.cores.size()];
    sample.cores.push_back(found == all_cores.end() ? last : found->second);
  }
  samples_.push_back(std::move(sample));
}

os::CoreTimes CoreHistory::at(Time moment, std::size_t core) const {
  const auto next = std::ranges::lower_bound(samples_, moment, {}, &Sample::at);
  if (next == samples_.begin()) return next->cores[core];
  const auto previous = std::prev(next);
  const double way =
      observe::seconds(moment - previous->at) / observe::seconds(next->at - previous->at);
  const os::CoreTimes& from = previous->cores[core];
  const os::CoreTimes& to = next->cores[core];
  return {std::lerp(from.passed, to.passed, way), std::lerp(from.busy, to.busy, way),
          std::lerp(from.stolen, to.stolen, way)};
}

CoreUse CoreHistory::during(Interval interval) const {
  if (cores_.empty() || interval.from >= interval.to || !reaches(interval.to)) return {};
  os::CoreTimes sum;
  double most_stolen = 0;
  for (std::size_t core = 0; core < cores_.size(); ++core) {
    const os::CoreTimes from = at(interval.from, core);
    const os::CoreTimes to = at(interval.to, core);
    sum += {to.passed - from.passed, to.busy - from.busy, to.stolen - from.stolen};
    most_stolen = std::max(most_stolen, to.stolen - from.stolen);
  }
  const auto count = static_cast<double>(cores_.size());
  return {static_cast<std::uint32_t>(cores_.size()), duration_of(sum.passed / count),
          duration_of(sum.busy / count), duration_of(sum.stolen / count), duration_of(most_stolen)};
}

void CoreHistory::forget_before(Time moment) {
  while (samples_.size() > 1 && samples_[1].at <= moment) samples_.pop_front();
}

}  // namespace gridcast::bench
