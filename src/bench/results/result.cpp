#include "bench/results/result.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "workload/call_params.hpp"

namespace gridcast::bench {
namespace {

constexpr double kBusy = 0.6;
constexpr double kSlow = 1.1;
constexpr double kFarTooSlow = 5;
constexpr double kShortCall = 2e-3;  // Seconds, by its bound.
constexpr double kRounding = 1e-9;   // Of a sum of seconds.

std::map<NodeId, MemoryPeak> memory_by_node(const Loads& loads, const RankTable& ranks) {
  std::map<NodeId, MemoryPeak> nodes;
  for (const auto& [process, peak] : loads.memory) {
    MemoryPeak& node = nodes[ranks.process(process).node];
    node.resident += peak.resident;
    node.buffers += peak.buffers;
  }
  return nodes;
}

}  // namespace

double TimestepResult::bound_seconds() const {
  double sum = 0;
  for (const StepResult& step : steps) sum += step.bound_seconds;
  return sum;
}

StepResult TimestepResult::of_loop(const workload::StepLoop& loop) const {
  const auto time = loop_seconds.find(loop.first);
  StepResult all{.seconds = time == loop_seconds.end() ? 0 : time->second, .digest_is_whole = true};
  std::set<std::string> algorithms;
  for (const StepResult& step : std::span(steps).first(loop.end).subspan(loop.first)) {
    if (algorithms.insert(step.algorithm).second)
      all.algorithm += (all.algorithm.empty() ? "" : "+") + step.algorithm;
    all.bound_seconds += step.bound_seconds;
    all.failures += step.failures;
    all.digest = workload::mix(all.digest, step.digest);
    all.digest_is_whole = all.digest_is_whole && step.digest_is_whole;
  }
  return all;
}

std::uint64_t Result::steps_under_their_bound() const {
  if (!run_info.emulated) return 0;
  std::uint64_t count = 0;
  for (const TimestepResult& timestep : timesteps) {
    const std::optional<double> whole_bound = timestep.sent_bytes < timestep.plain_bytes
                                                  ? timestep.sent_bound_seconds
                                                  : timestep.batch_bound_seconds;
    if (whole_bound) {
      const bool is_timed = std::ranges::none_of(timestep.steps, &StepResult::lacks_a_time);
      if (is_timed && timestep.seconds < *whole_bound * (1 - kRounding)) ++count;
      continue;
    }
    count += std::ranges::count_if(timestep.steps, [](const StepResult& step) {
      return !step.lacks_a_time && step.seconds < step.bound_seconds * (1 - kRounding);
    });
  }
  return count;
}

bool Result::promises_held() const {
  return counters.wrong_results == 0 && counters.order_violations == 0 &&
         counters.partial_outputs == 0 && split_outcomes == 0 && forbidden_conflicts == 0 &&
         steps_under_their_bound() == 0 && problems.empty();
}

Figures::Figures(const workload::Workload& workload, const Result& result) {
  double timed = 0;
  for (const TimestepResult& timestep : result.timesteps) {
    timed += timestep.seconds;
    if (const double bound = timestep.bound_seconds(); bound > 0) {
      sorted_ratios.push_back(timestep.seconds / bound);
    }
    if (workload.window && timestep.seconds > seconds(*workload.window)) ++missed_windows;
    if (!workload.window) continue;
    const double before = seconds_behind.empty() ? 0 : seconds_behind.back();
    seconds_behind.push_back(std::max(before + timestep.seconds - seconds(*workload.window), 0.0));
  }
  std::ranges::sort(sorted_ratios);
  for (const auto& [link, load] : result.loads.links) {
    max_flows_per_link = std::max(max_flows_per_link, load.max_flows);
  }
  for (const auto& [node, peak] : memory_by_node(result.loads, workload.ranks())) {
    if (peak.resident > largest_node.resident) largest_node = peak;
    if (peak.resident > peak.buffers) {
      most_beyond_buffers = std::max(most_beyond_buffers, peak.resident - peak.buffers);
    }
  }
  const RunInfo& run_info = result.run_info;
  if (run_info.simulated || timed == 0) return;
  const std::size_t cores = std::min(run_info.cores * run_info.machines, run_info.processes);
  busy_share = seconds(result.counters.cpu) / timed / static_cast<double>(cores);
  double calls = 0;
  for (const workload::WorkloadStep& step : workload.steps) calls += step.repeat;
  const bool short_calls = result.timesteps.front().bound_seconds() / calls < kShortCall;
  const double ratio = ratio_at(0.5).value_or(0);
  const auto held_by_the_network = static_cast<std::size_t>(std::ranges::count_if(
      result.slow_timesteps,
      [](const SlowTimestep& slow) { return slow.causes.front().in_the_network(); }));
  if (2 * held_by_the_network > result.timesteps.size()) return;
  cpu_bound = (busy_share + run_info.others_share > kBusy && ratio > kSlow) ||
              (short_calls && ratio > kFarTooSlow);
}

std::optional<double> Figures::most_behind() const {
  return seconds_behind.empty() ? std::nullopt : std::optional(std::ranges::max(seconds_behind));
}

std::optional<double> Figures::ratio_at(double quantile) const {
  if (sorted_ratios.empty()) return std::nullopt;
  const double place = std::ceil(quantile * static_cast<double>(sorted_ratios.size()) - 1e-9);
  return sorted_ratios.at(static_cast<std::size_t>(place) - 1);
}

}  // namespace gridcast::bench
