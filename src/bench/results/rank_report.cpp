#include "bench/results/rank_report.hpp"

#include <algorithm>

#include "base/printable.hpp"

namespace gridcast::bench {
namespace {

template <class T>
void append(std::vector<T>& to, const std::vector<T>& more) {
  to.insert(to.end(), more.begin(), more.end());
}

}  // namespace

void Return::add(const Return& more) {
  // If all go back during a replay, the newcomer hears of it in the earlier call that it repeats.
  const bool is_another_call = call_index != more.call_index && error != Error::restore_needed;
  split = split || more.split || is_another_call || error != more.error ||
          members != more.members || shared_digest != more.shared_digest;
  call_index = std::max(call_index, more.call_index);
  own_digests += more.own_digests;
  reporters += more.reporters;
  if (left.empty()) left = more.left;
}

void Counters::add(const Counters& more) {
  wrong_results += more.wrong_results;
  order_violations += more.order_violations;
  partial_outputs += more.partial_outputs;
  link_conflicts += more.link_conflicts;
  relayed_bytes += more.relayed_bytes;
  resent_bytes += more.resent_bytes;
  plain_bytes += more.plain_bytes;
  sent_bytes += more.sent_bytes;
  cpu += more.cpu;
}

void PartTotals::add(PartTotals more) {
  returns.merge(more.returns);
  for (const auto& [number, returned] : more.returns) returns.at(number).add(returned);
  absent.merge(more.absent);
  for (const auto& [number, step] : more.steps) {
    StepTotals& known = steps[number];
    known.slowest = std::max(known.slowest, step.slowest);
    if (known.algorithm.empty()) known.algorithm = step.algorithm;
  }
  for (const auto& [first, time] : more.loops) loops[first] = std::max(loops[first], time);
  for (const auto& [machine, timing] : more.timings) {
    timings[machine].timed.cover(timing.timed);
    for (const auto& [map, when] : timing.installs) timings[machine].installs[map].cover(when);
  }
  counters.add(more.counters);
  closers = std::max(closers, more.closers);
  closed += more.closed;
  reruns = std::max(reruns, more.reruns);
  most_sent_bytes = std::max(most_sent_bytes, more.most_sent_bytes);
  bad_links.merge(more.bad_links);
  delays.add(more.delays);
  saving = std::max(saving, more.saving);
  restoring = std::max(restoring, more.restoring);
  resumes_at = std::max(resumes_at, more.resumes_at);
  if (more.epoch > epoch) why_not_replayed = std::move(more.why_not_replayed);
  if (more.epoch > epoch)
    std::tie(epoch, cuts, dead, moves) = std::tie(more.epoch, more.cuts, more.dead, more.moves);
}

void Loads::add(const Loads& more) {
  for (const auto& [link, load] : more.links) {
    LinkLoad& known = links[link];
    known.data_bytes += load.data_bytes;
    known.conflicts += load.conflicts;
    known.max_flows = std::max(known.max_flows, load.max_flows);
    known.busy += load.busy;
  }
  for (const auto& [node, count] : more.conflicts_of_spares)
    conflicts_of_spares[node] = std::max(conflicts_of_spares[node], count);
  for (const auto& [rank, peak] : more.memory) {
    MemoryPeak& known = memory[rank];
    known = {std::max(known.resident, peak.resident), std::max(known.buffers, peak.buffers)};
  }
}

void RankReport::add(RankReport more) {
  for (auto& [number, part] : more.parts) parts[number].add(std::move(part));
  loads.add(more.loads);
  began.merge(more.began);
  append(killed, more.killed);
  append(moved, more.moved);
  resumed_at = std::max(resumed_at, more.resumed_at);
  has_foreign_checkpoint |= more.has_foreign_checkpoint;
  append(problems, more.problems);
  append(notices, more.notices);
}

std::string to_line(const RankReport& report) { return base::to_printable(report); }
std::string to_line(const workload::Script& script) { return base::to_printable(script); }
std::optional<RankReport> report_from_line(std::string_view line) {
  return base::from_printable<RankReport>(line);
}
std::optional<workload::Script> script_from_line(std::string_view line) {
  std::optional<workload::Script> script = base::from_printable<workload::Script>(line);
  if (script) script->divide();
  return script;
}

}  // namespace gridcast::bench
