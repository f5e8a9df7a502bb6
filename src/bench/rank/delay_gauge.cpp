#include "bench/rank/delay_gauge.hpp"

#include <algorithm>

namespace gridcast::bench {
namespace {

using namespace std::chrono_literals;

MachinePair path_of(Link link) { return {index(link.first), index(link.second)}; }

}  // namespace

DelayGauge::DelayGauge(Rank rank, const Shape& shape, NodeId node, Reading first)
    : rank_(rank),
      shape_(shape),
      node_(node),
      first_(std::move(first)),
      before_step_(first_.statistics.links) {}

std::vector<std::pair<std::size_t, Link>> DelayGauge::links() const {
  std::vector<std::pair<std::size_t, Link>> all;
  for (const Direction side : kDirections) {
    if (const auto far = shape_.neighbour(node_, side)) all.push_back({index(side), {node_, *far}});
  }
  return all;
}

void DelayGauge::step_ended(std::uint32_t step, const Statistics& now) {
  if (now.maps.empty()) return;  // The node has ended, or is another rank's to report.
  for (const auto& [side, link] : links()) {
    const std::uint64_t bytes = now.links.at(side).data_bytes - before_step_.at(side).data_bytes;
    const Duration backed_up = now.links.at(side).backed_up - before_step_.at(side).backed_up;
    if (bytes > 0)
      delays_.paths[path_of(link)].add({.steps = {{step, {bytes, {backed_up, link}}}}});
  }
  before_step_ = now.links;
}

void DelayGauge::note_pauses(const Reading& last, MachineDelays& machine) const {
  const std::vector<Statistics::Span>& pauses = last.statistics.pauses;
  machine.absent.who = rank_;
  for (const auto& [from, to] : pauses) {
    if (to <= first_.at) continue;
    machine.absent.time += to - from;
    machine.longest_absence = std::max(machine.longest_absence, to - from);
  }
  // To the node, a long wait for a core looks like a pause. Where cores are scarce, a stop
  // hides among those, and only its signal tells.
  const bool was_stopped = last.times_continued != first_.times_continued;
  const bool only_waited = machine.run_queue_wait.time >= machine.absent.time;
  // A rank that is paused in the opening barrier starts late, when the clock is already running.
  // Its wait for a core is not known there, so only a pause that is too long for that counts.
  constexpr Duration kLongerThanAnyQueue = 250ms;
  for (const auto& [from, to] : pauses) {
    const bool held_the_start =
        to - from >= kLongerThanAnyQueue && first_.at - to < kLongerThanAnyQueue;
    const bool is_the_stop = was_stopped && to - from == machine.longest_absence;
    if (to > first_.at ? !only_waited || is_the_stop : held_the_start)
      machine.pauses.push_back({rank_, {from, to}});
  }
}

Delays DelayGauge::finish(std::uint32_t last_step, const Reading& last) {
  const Statistics& before = first_.statistics;
  const Statistics& now = last.statistics;
  step_ended(last_step, now);
  MachineDelays& machine = delays_.machines[0];
  machine = {.cpu = last.cpu - first_.cpu,
             .run_queue_wait = {last.run_queue_wait - first_.run_queue_wait, rank_}};
  note_pauses(last, machine);
  if (now.maps.empty()) return std::move(delays_);
  machine.late = {now.late - before.late, rank_};
  machine.port_time_lost = {now.port_time_lost - before.port_time_lost, rank_};
  for (const auto& [side, link] : links()) {
    const Statistics::Link& was = before.links.at(side);
    const Statistics::Link& is = now.links.at(side);
    PathDelays path{.retransmissions = is.retransmissions - was.retransmissions,
                    .timeouts = is.timeouts - was.timeouts,
                    .stalled_link = {is.stalled - was.stalled, link}};
    for (const auto& [from, to] : now.stalls.at(side)) {
      if (to <= first_.at) continue;
      path.stalls.push_back({std::max(from, first_.at), to});
      path.longest_stall = std::max(path.longest_stall, to - path.stalls.back().from);
    }
    if (path.troubled()) delays_.paths[path_of(link)].add(path);
  }
  return std::move(delays_);
}

}  // namespace gridcast::bench
