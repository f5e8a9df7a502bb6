#include "bench/sweep.hpp"

#include <fmt/core.h>

namespace gridcast::bench {
namespace {

constexpr std::size_t kMostSizes = 1000;
constexpr auto kSize = "{:>12} {:>12} {:>6} {:>6} {:>5}";
constexpr auto kHalf = "  {:>11} {:>8} {:>8} {:>7} {:>6}";
constexpr auto kTail = "  {:>12}  {}\n";

// Each size has any warm-up, then a step out of place, then one in place.
std::size_t steps_a_size(const SizeSweep& sweep) { return sweep.warm_ups > 0 ? 3 : 2; }

double algorithm_bandwidth(const workload::WorkloadStep& step, const StepResult& result) {
  if (result.seconds == 0) return 0;
  return static_cast<double>(step.bytes()) * step.repeat / result.seconds / 1e9;
}

// Scaled so that it can be held against a link's bandwidth, as in nccl-tests' PERFORMANCE.md.
double bus_bandwidth(const workload::Workload& workload, const workload::WorkloadStep& step,
                     const StepResult& result) {
  const auto nodes = static_cast<double>(workload.working_nodes());
  double factor = 1;
  if (step.has_blocks()) factor = (nodes - 1) / nodes;
  if (step.op == workload::StepOp::allreduce) factor = 2 * (nodes - 1) / nodes;
  if (step.op == workload::StepOp::halo) factor = kDirections.size();
  if (step.op == workload::StepOp::exchange) factor = 4.25;  // Four sides and four corners.
  return factor * algorithm_bandwidth(step, result);
}

void print_half(const workload::Workload& workload, const workload::WorkloadStep& step,
                const StepResult& result) {
  const double share = result.seconds > 0 ? result.bound_seconds / result.seconds : 0;
  fmt::print(kHalf, fmt::format("{:.1f}", result.seconds / step.repeat * 1e6),
             fmt::format("{:.4f}", algorithm_bandwidth(step, result)),
             fmt::format("{:.4f}", bus_bandwidth(workload, step, result)),
             fmt::format("{:.1f}", 100 * share), result.wrong_results);
}

void print_row(const workload::Workload& workload, const TimestepResult& timestep,
               std::size_t in_place, bool emulated) {
  const workload::WorkloadStep& step = workload.steps[in_place];
  const StepResult& apart = timestep.steps[in_place - 1];
  const StepResult& together = timestep.steps[in_place];
  fmt::print(" ");
  fmt::print(kSize, step.bytes(), step.count, workload::type_name(step.type),
             step.combines() ? workload::reduce_name(step.reduce) : "none",
             step.rooted() ? step.root : -1);
  print_half(workload, step, apart);
  print_half(workload, step, together);
  fmt::print(kTail,
             emulated ? std::to_string(apart.link_conflicts + together.link_conflicts)
                      : observe::kNotMeasured,
             apart.algorithm);
  std::fflush(stdout);
}

void print_head() {
  fmt::print("#{:45}  {:^44}  {:^44}\n#", "", "out-of-place", "in-place");
  fmt::print(kSize, "size", "count", "type", "redop", "root");
  for (int half = 0; half < 2; ++half) {
    fmt::print(kHalf, "time", "algbw", "busbw", "bound", "#wrong");
  }
  fmt::print(kTail, "conflicts", "algorithm");
  fmt::print("#");
  fmt::print(kSize, "(B)", "(elements)", "", "", "");
  for (int half = 0; half < 2; ++half) fmt::print(kHalf, "(us)", "(GB/s)", "(GB/s)", "(%)", "");
  fmt::print("\n");
  std::fflush(stdout);
}

std::vector<std::size_t> sizes(const SizeSweep& sweep) {
  if (!sweep.step.moves_data()) return {0};
  if (sweep.least_bytes > sweep.most_bytes) throw std::invalid_argument("-b is larger than -e");
  std::vector<std::size_t> all = {sweep.least_bytes};
  while (all.size() <= kMostSizes) {
    const std::size_t next = sweep.increment > 0
                                 ? all.back() + sweep.increment
                                 : std::max(all.back() * sweep.factor, sweep.step.element());
    if (next > sweep.most_bytes) return all;
    all.push_back(next);
  }
  throw std::invalid_argument(fmt::format("a sweep has at most {} sizes", kMostSizes));
}

}  // namespace

workload::Workload SizeSweep::workload(const config::Settings& grid, std::size_t scale) const {
  if (step.root >= grid.ranks().size()) {
    throw std::invalid_argument(
        fmt::format("the root {} is outside the {}, which has ranks 0 to {}", step.root,
                    grid.shape.describe(), grid.ranks().size() - 1));
  }
  workload::Workload made{
      .name = fmt::format("{} sweep", workload::name_in(workload::kOpNames, step.op)),
      .scale = scale};
  made.take_grid(grid);
  for (const std::size_t bytes : sizes(*this)) {
    workload::WorkloadStep sized = step;
    sized.set_bytes(bytes, scale);
    sized.repeat = warm_ups;
    if (warm_ups > 0) made.steps.push_back(sized);
    sized.repeat = iterations;
    made.steps.push_back(sized);
    sized.in_place = true;
    made.steps.push_back(sized);
  }
  return made;
}

ProgressCallback SizeSweep::printer(const workload::Workload& workload,
                                    const workload::Script& script, bool emulated) const {
  print_head();
  return [&, emulated](workload::PartNumber number, const TimestepResult& timestep) {
    const workload::Part::Run& run = script.part(number).runs.back();
    const workload::WorkloadStep& done = workload.steps[run.step];
    if (done.in_place && run.first_repeat + run.repeats == done.repeat) {
      print_row(workload, timestep, run.step, emulated);
    }
  };
}

void SizeSweep::print_foot(const workload::Workload& workload, const Result& result) const {
  if (result.timesteps.empty()) return;
  double sum = 0;
  for (std::size_t last = steps_a_size(*this); last <= workload.steps.size();
       last += steps_a_size(*this)) {
    for (const std::size_t number : {last - 2, last - 1}) {
      sum += bus_bandwidth(workload, workload.steps[number], result.timesteps[0].steps[number]);
    }
  }
  const std::size_t measured = 2 * workload.steps.size() / steps_a_size(*this);
  fmt::print("# Out of bounds values : {} {}\n# Avg bus bandwidth    : {:.4f}\n",
             result.counters.wrong_results, result.promises_held() ? "OK" : "FAILED",
             sum / static_cast<double>(measured));
}

}  // namespace gridcast::bench
