#include "bench/results/delays.hpp"

#include <algorithm>

#include "observe/wording.hpp"

namespace gridcast::bench {
namespace {

// Machines keep all that they are told, so a report must stay short.
constexpr std::size_t kMostPauses = 128;

std::vector<Interval> united(std::vector<Interval> intervals) {
  std::ranges::sort(intervals, {}, &Interval::from);
  std::vector<Interval> apart;
  for (const Interval& next : intervals) {
    if (apart.empty() || apart.back().to < next.from) apart.emplace_back();
    apart.back().cover(next);
  }
  return apart;
}

Duration length(const std::vector<Interval>& intervals) {
  Duration sum{};
  for (const Interval& interval : intervals) sum += interval.to - interval.from;
  return sum;
}

}  // namespace

void Interval::cover(const Interval& more) {
  from = std::min(from, more.from);
  to = std::max(to, more.to);
}

double CoreUse::share(Duration part) const {
  return passed > Duration() ? observe::seconds(part) / observe::seconds(passed) : 0;
}

void MachineDelays::add(const MachineDelays& more) {
  if (more.cores.passed > cores.passed) cores = more.cores;
  cpu += more.cpu;
  run_queue_wait.add(more.run_queue_wait);
  late.add(more.late);
  port_time_lost.add(more.port_time_lost);
  absent.add(more.absent);
  longest_absence = std::max(longest_absence, more.longest_absence);
  pauses.insert(pauses.end(), more.pauses.begin(), more.pauses.end());
  if (pauses.size() <= kMostPauses) return;
  std::ranges::sort(pauses, std::greater(),
                    [](const Pause& pause) { return pause.when.to - pause.when.from; });
  pauses.resize(kMostPauses);
}

void MachineDelays::append(const MachineDelays& part, Interval timed) {
  cores = {std::max(cores.cores, part.cores.cores), cores.passed + part.cores.passed,
           cores.busy + part.cores.busy, cores.stolen + part.cores.stolen,
           cores.most_stolen + part.cores.most_stolen};
  cpu += part.cpu;
  run_queue_wait.append(part.run_queue_wait);
  late.append(part.late);
  port_time_lost.append(part.port_time_lost);
  absent.append(part.absent);
  longest_absence = std::max(longest_absence, part.longest_absence);

  std::vector<Interval> within;
  std::map<Rank, Duration> by_rank;
  for (const auto& [rank, when] : part.pauses) {
    const Interval overlap{std::max(when.from, timed.from), std::min(when.to, timed.to)};
    if (overlap.from >= overlap.to) continue;
    within.push_back(overlap);
    by_rank[rank] += overlap.to - overlap.from;
  }
  paused += length(united(std::move(within)));
  Duration longest{};
  for (const auto& [rank, time] : by_rank) longest = std::max(longest, time);
  for (const auto& [rank, time] : by_rank) {
    if (time >= longest / 4 && std::ranges::count(paused_ranks, rank) == 0) {
      paused_ranks.push_back(rank);
    }
  }
}

std::uint64_t PathDelays::bytes() const {
  std::uint64_t sum = 0;
  for (const auto& [number, step] : steps) sum += step.bytes;
  return sum;
}

Duration PathDelays::backed_up() const {
  Duration sum{};
  for (const auto& [number, step] : steps) sum += step.backed_up.time;
  return sum;
}

bool PathDelays::troubled() const {
  return retransmissions > 0 || backed_up() + stalled_link.time > Duration();
}

void PathDelays::add(const PathDelays& more) {
  for (const auto& [number, step] : more.steps) {
    steps[number].bytes += step.bytes;
    steps[number].backed_up.add(step.backed_up);
  }
  retransmissions += more.retransmissions;
  timeouts += more.timeouts;
  stalled_link.add(more.stalled_link);
  longest_stall = std::max(longest_stall, more.longest_stall);
  stalls.insert(stalls.end(), more.stalls.begin(), more.stalls.end());
  stalls = united(std::move(stalls));
}

void PathDelays::append(const PathDelays& part) {
  for (const auto& [number, step] : part.steps) {
    steps[number].bytes += step.bytes;
    steps[number].backed_up.append(step.backed_up);
  }
  retransmissions += part.retransmissions;
  timeouts += part.timeouts;
  stalled_link.append(part.stalled_link);
  longest_stall = std::max(longest_stall, part.longest_stall);
  // A link remembers only its latest stalls, but counts the time of all.
  stalled += std::max(length(part.stalls), part.stalled_link.time);
}

void Delays::add(const Delays& more) {
  for (const auto& [number, machine] : more.machines) machines[number].add(machine);
  for (const auto& [ends, path] : more.paths) paths[ends].add(path);
}

void Delays::place(std::size_t machine, const std::vector<std::size_t>& machine_of_node) {
  if (auto own = machines.extract(0)) machines[machine] = std::move(own.mapped());
  for (const auto& [nodes, link] : std::exchange(paths, {})) {
    const std::size_t far_machine = machine_of_node.at(nodes.second);
    if (far_machine != machine || link.troubled()) paths[{machine, far_machine}].add(link);
  }
}

}  // namespace gridcast::bench
