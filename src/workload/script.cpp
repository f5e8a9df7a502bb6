#include "workload/script.hpp"

#include <algorithm>

#include "workload/rank_group.hpp"

namespace gridcast::workload {
namespace {

// A part's buffers at full size. These do not depend on the machine, so that neither do the parts.
constexpr std::size_t kRankBudget = 1'000'000'000;
constexpr std::size_t kNodeBudget = 1'600'000'000;
constexpr std::size_t kLeastBudget = 8'000'000;
constexpr std::size_t kMostCalls = 4096;  // So that reports stay small, whatever the repeats.
constexpr std::size_t kBookkeeping = 600;

std::size_t group_size(const Workload& workload, const WorkloadStep& step) {
  return RankGroup{workload.ranks(), step.over}.size();
}

}  // namespace

std::vector<CallIndex> Part::call_indices(std::uint32_t timestep) const {
  std::vector<CallIndex> all;
  for (const Run& run : runs) {
    for (std::uint32_t at = 0; at < run.repeats; ++at) {
      all.push_back({timestep, run.step, run.first_repeat + at});
    }
  }
  return all;
}

bool Script::uses(Over over) const {
  return std::ranges::any_of(steps, [&](const WorkloadStep& step) { return step.over == over; });
}

void Script::divide() {
  std::size_t room = 0;
  const auto add = [&](std::uint32_t number, std::uint32_t first, std::uint32_t end) {
    const std::size_t cost = call_costs.at(number);
    if (steps_apart) room = 0;
    for (std::uint32_t done = first; done < end;) {
      if (room < cost) {
        parts.emplace_back();
        room = std::max(part_budget, cost);
      }
      const auto repeats =
          static_cast<std::uint32_t>(std::min<std::size_t>(end - done, room / cost));
      parts.back().runs.push_back({number, done, repeats});
      room -= repeats * cost;
      done += repeats;
    }
  };
  for (std::uint32_t next = 0; next < steps.size();) {
    const auto found = std::ranges::find(loops, next, &StepLoop::first);
    const StepLoop loop = found == loops.end() ? StepLoop{next, next + 1} : *found;
    for (std::uint32_t round = 0; round < loop.rounds; ++round) {
      for (std::uint32_t number = loop.first; number < loop.end; ++number) {
        const std::uint32_t each_round = steps[number].repeat / loop.rounds;
        add(number, round * each_round, (round + 1) * each_round);
      }
    }
    next = loop.end;
  }
}

Script write_script(const Workload& workload, bool steps_apart) {
  Script script{workload.seed, workload.timesteps, workload.steps};
  script.steps_apart = steps_apart;
  script.checkpoints = workload.checkpoints;
  script.batch = workload.batch;
  script.shared_buffers = workload.shared_buffers;
  script.loops = workload.loops;
  script.part_budget = std::min(std::max(kRankBudget / workload.scale, kLeastBudget),
                                kNodeBudget / workload.ranks_per_node);
  for (const WorkloadStep& step : workload.steps) {
    const BufferSizes call = footprint(step, group_size(workload, step));
    script.call_costs.push_back(
        std::max(call.each_rank + call.root_extra, script.part_budget / kMostCalls));
  }
  script.divide();
  for (const ScheduledFault& fault : workload.faults) script.announced.push_back(fault.timestep);
  script.announced.push_back(0);
  std::ranges::sort(script.announced);
  return script;
}

bool steps_are_long(const Workload& workload) {
  constexpr double kLongStep = 0.01;  // Seconds.
  constexpr double kShortestCall = 50e-6;
  double seconds = 0;
  for (const WorkloadStep& step : workload.steps) {
    const std::chrono::duration<double> call =
        step.time + workload.speed.transmission(step.bytes());
    seconds += step.repeat * (call.count() + kShortestCall);
  }
  return seconds >= kLongStep * static_cast<double>(workload.steps.size());
}

BufferSizes footprint(const WorkloadStep& step, std::size_t ranks) {
  const std::size_t whole = step.bytes();
  const std::size_t least =
      kBookkeeping + (step.has_blocks() ? whole / ranks + ranks * sizeof(std::size_t) : 0);
  switch (step.op) {
    case StepOp::scatter:
    case StepOp::gather:
      return {least, whole};
    case StepOp::reduce:
      return {least + whole, whole};
    case StepOp::allreduce:
      return {least + 2 * whole};
    case StepOp::halo:
      return {least + 2 * kDirections.size() * whole};
    case StepOp::exchange:
      if (step.peers == Peers::all) return {least + 2 * (whole + 2 * ranks * sizeof(std::size_t))};
      return {least + 2 * kDirections.size() * whole + whole / 2};
    default:
      return {least + whole};
  }
}

double checkpoint_bytes(const Workload& workload, std::size_t processes) {
  return 5 * static_cast<double>(workload.checkpoints.value_or(Checkpoints()).bytes) *
         static_cast<double>(processes);
}

std::size_t buffer_bytes(const Workload& workload, const Script& script, std::size_t processes) {
  double most = 0;
  for (const Part& part : script.parts) {
    double bytes = 0;
    for (const Part::Run& run : part.runs) {
      const WorkloadStep& step = script.steps[run.step];
      const std::size_t ranks = group_size(workload, step);
      BufferSizes call = footprint(step, ranks);
      if (workload.shared_buffers && step.may_share_result()) {
        call.each_rank -= step.bytes() - step.bytes() / workload.ranks_per_node;
        call.root_extra += step.op == StepOp::broadcast ? step.bytes() : 0;
      }
      const std::size_t roots = (processes + ranks - 1) / ranks;
      bytes += run.repeats * (static_cast<double>(call.each_rank) * static_cast<double>(processes) +
                              static_cast<double>(call.root_extra * roots));
    }
    most = std::max(most, bytes);
  }
  return static_cast<std::size_t>(std::min(most, 1e19));
}

}  // namespace gridcast::workload
