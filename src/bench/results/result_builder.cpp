#include "bench/results/result_builder.hpp"

#include <algorithm>
#include <set>

namespace gridcast::bench {
namespace {

// An evicted rank reports late, and is still compared with the others this many calls on.
constexpr std::size_t kReturnsKept = 20'000;

bool used_naive(const PartTotals& totals) {
  return std::ranges::any_of(totals.steps,
                             [](const auto& step) { return step.second.algorithm == "naive"; });
}

// A part whose save was confirmed is done, though a restore took the place of its closing barrier.
bool is_done(workload::PartNumber number, const PartTotals& totals) {
  return totals.closed > 0 || totals.resumes_at == number + 1;
}

// A rank that dies before it reports takes its times with it. The others see that as a failure,
// unless it dies after the closing barrier.
bool lacks_a_rank(const PartTotals& totals) {
  return totals.closed < totals.closers ||
         std::ranges::any_of(totals.returns,
                             [](const auto& call) { return !call.second.left.empty(); });
}

// Whether the ranks that have reported a success hold all of its result between them.
bool covers_the_result(const Return& returned, const workload::CallParams& call) {
  if (returned.reporters >= call.members.size() || returned.shared_digest != 0) return true;
  const workload::StepOp op = call.step().op;
  if (op == workload::StepOp::gather || op == workload::StepOp::reduce) {
    return returned.own_digests != 0;  // Only the root has one.
  }
  return op == workload::StepOp::barrier;
}

// The ids of the groups that had a member at some time in a part, by the kind of group.
std::map<workload::Over, std::set<std::uint32_t>> groups_present(const PartTotals& totals,
                                                                 const RankTable& ranks) {
  const workload::RankGroup world{ranks};
  std::set<std::uint64_t> memberships;
  for (const auto& [call, returned] : totals.returns) {
    if (call.first == world.id()) memberships.insert(returned.members);
  }
  std::map<workload::Over, std::set<std::uint32_t>> groups;
  for (const std::uint64_t members : memberships) {
    for (const Rank rank : world.all_but(totals.absent.at(members))) {
      for (const auto over : {workload::Over::all, workload::Over::rows, workload::Over::columns}) {
        groups[over].insert(workload::RankGroup::holding(rank, ranks, over).id());
      }
    }
  }
  return groups;
}

// A call may have run under either map, so its bound must count on whatever worked in one of them.
Map best_of(const Map& one, const Map& other) {
  Map best(one.shape());
  best.set_holders(other.holders());
  for (const NodeId node : one.dead_nodes()) best.set_live(node, other.live(node));
  const std::vector<Link> other_cuts = other.cuts();
  for (const Link& link : one.cuts()) {
    if (std::ranges::count(other_cuts, link) > 0) best.cut(link);
  }
  return best;
}

// A map also drops a link that is very slow or corrupts too much. With four ports that would raise
// the bound, which such a link must not.
Map with_only_true_cuts(Map map, const workload::Workload& workload) {
  if (ports_of(workload.forwarding) == 1) return map;
  std::set<Link> cuts;
  for (const Link& link : workload.map.cuts()) cuts.insert(std::minmax(link.first, link.second));
  for (const workload::ScheduledFault& scheduled : workload.faults) {
    if (scheduled.fault.kind != launch::FaultKind::cut) continue;
    for (const Link& link : scheduled.fault.links)
      cuts.insert(std::minmax(link.first, link.second));
  }
  Map counted = map.without_cuts();
  for (const Link& link : map.cuts()) {
    if (cuts.contains(std::minmax(link.first, link.second))) counted.cut(link);
  }
  return counted;
}

// A machine may have begun late, but the last call's commit ends the part on all at once.
void enter_delays(const PartTotals& totals, Duration length, Delays& timestep) {
  for (const auto& [machine, delays] : totals.delays.machines) {
    const auto timing = totals.timings.find(machine);
    if (timing == totals.timings.end()) continue;
    const Time end = timing->second.timed.to;
    timestep.machines[machine].append(delays, {end - length, end});
  }
  for (const auto& [ends, delays] : totals.delays.paths) timestep.paths[ends].append(delays);
}

}  // namespace

ResultBuilder::ResultBuilder(const workload::Workload& workload, const workload::Script& script,
                             std::size_t machine, FaultTimeline& timeline,
                             ProgressCallback progress)
    : workload_(workload),
      script_(script),
      machine_(machine),
      timeline_(timeline),
      progress_(std::move(progress)),
      map_(workload.map),
      bound_(workload.map, workload.speed, workload.forwarding) {
  result_.maps.push_back({Epoch{1}, 0, map_});
}

void ResultBuilder::resume_at(workload::PartNumber first) {
  first_undone_ = std::max(first_undone_, first);
  closed_ = std::max(closed_, first);
}

void ResultBuilder::add(PartKey key, PartTotals totals, Time now) {
  Entry& entry = entries_[key];
  entry.totals.add(std::move(totals));
  entry.last_heard = now;
  if (!is_done(key.number, entry.totals)) return;
  closed_ = std::max(closed_, key.number + 1);
  // Each rank reports in order, so whoever has not reported an earlier part is gone.
  if (entry.totals.closed >= entry.totals.closers) settle_through(key);
}

void ResultBuilder::settle_through(PartKey last) {
  for (auto at = entries_.lower_bound(settled_); at != entries_.end() && at->first <= last; ++at) {
    const auto& [key, entry] = *at;
    if (is_done(key.number, entry.totals) && key.number >= first_undone_) {
      settle(key.number, entry);
    } else if (entry.totals.closed > 0 || entry.totals.resumes_at) {
      settle_lost(key.number, entry);
    }
    settled_returns_ += entry.totals.returns.size();
  }
  settled_ = std::max(settled_, {last.number + 1, last.lap});
  while (settled_returns_ > kReturnsKept && entries_.begin()->first < last) retire_oldest();
}

void ResultBuilder::retire_oldest() {
  const PartTotals& totals = entries_.begin()->second.totals;
  result_.counters.add(totals.counters);
  result_.reruns += totals.reruns;
  if (!used_naive(totals)) result_.forbidden_conflicts += totals.counters.link_conflicts;
  for (const auto& [number, returned] : totals.returns) result_.split_outcomes += returned.split;
  settled_returns_ -= std::min(settled_returns_, totals.returns.size());
  entries_.erase(entries_.begin());
}

void ResultBuilder::settle(workload::PartNumber number, const Entry& entry) {
  const PartTotals& totals = entry.totals;
  const Interval timed = place_in_time(entry);
  TimestepResult& timestep = timestep_of(number, timed.from);
  timeline_.timed(timestep.timestep, timed);
  timestep.ended = timed.to;
  timestep.seconds += seconds(timed.to - timed.from);
  timestep.save_seconds += seconds(totals.saving);
  timestep.lost_seconds += seconds(totals.restoring);
  timestep.wrong_results += totals.counters.wrong_results;
  timestep.plain_bytes += totals.counters.plain_bytes;
  timestep.sent_bytes += totals.counters.sent_bytes;
  timestep.sent_bound_seconds += static_cast<double>(totals.most_sent_bytes) /
                                 static_cast<double>(ports_of(workload_.forwarding)) /
                                 workload_.speed.bytes_per_second;
  first_undone_ = number + 1;
  for (const auto& [index, timing] : totals.steps) {
    StepResult& step = timestep.steps.at(index);
    step.seconds += seconds(timing.slowest);
    step.lacks_a_time = step.lacks_a_time || lacks_a_rank(totals);
    step.algorithm = timing.algorithm.empty() ? "none" : timing.algorithm;
    step.wrong_results += totals.counters.wrong_results;
    step.link_conflicts += totals.counters.link_conflicts;
  }
  for (const auto& [first, time] : totals.loops) timestep.loop_seconds[first] += seconds(time);
  enter_delays(totals, timed.to - timed.from, timestep.delays);
  const Map before = map_;
  enter_map(totals, timestep);
  enter_bad_links(totals, timestep.timestep);
  enter_returns(number, totals, timestep);
  enter_departures(entry, before);
  progress_(number, timestep);
}

// A part that a failure broke off, or that was done before. It is charged to the timestep in which
// the job had failed.
void ResultBuilder::settle_lost(workload::PartNumber number, const Entry& entry) {
  const PartTotals& totals = entry.totals;
  const Interval timed = place_in_time(entry);
  TimestepResult& timestep = timestep_of(std::min(first_undone_, script_.length() - 1), timed.from);
  timeline_.timed(timestep.timestep, timed);
  timestep.ended = timed.to;
  timestep.seconds += seconds(timed.to - timed.from);
  timestep.lost_seconds += seconds(timed.to - timed.from);
  timestep.wrong_results += totals.counters.wrong_results;
  const Map before = map_;
  enter_map(totals, timestep);
  enter_departures(entry, before);
  if (is_done(number, totals)) return compare_with_first_time(number, totals);
  const auto failed = std::ranges::find(totals.returns, Error::restore_needed,
                                        [](const auto& call) { return call.second.error; });
  const std::vector<workload::CallIndex> calls =
      script_.part(number).call_indices(timestep.timestep);
  const bool is_of_a_step = failed != totals.returns.end() && failed->second.call_index >= 0;
  ++timestep.steps[(is_of_a_step ? calls.at(failed->second.call_index) : calls.back()).step]
        .failures;
}

// The same inputs must give the same bits, wherever the ranks run now.
void ResultBuilder::compare_with_first_time(workload::PartNumber number, const PartTotals& totals) {
  TimestepResult again{.timestep = script_.timestep(number)};
  again.steps.resize(script_.steps.size());
  enter_returns(number, totals, again);
  const auto first =
      std::ranges::lower_bound(result_.timesteps, again.timestep, {}, &TimestepResult::timestep);
  if (first == result_.timesteps.end() || first->timestep != again.timestep) return;
  for (const workload::Part::Run& run : script_.part(number).runs) {
    const StepResult& now = again.steps[run.step];
    StepResult& then = first->steps[run.step];
    if (!now.digest_is_whole || run.first_repeat + run.repeats < script_.steps[run.step].repeat)
      continue;
    if (then.digest_is_whole && then.digest != now.digest) {
      ++result_.counters.wrong_results;
      ++result_.timesteps.back().wrong_results;
    }
    if (!std::exchange(then.digest_is_whole, true)) then.digest = now.digest;
  }
}

TimestepResult& ResultBuilder::timestep_of(workload::PartNumber number, Time began) {
  std::vector<TimestepResult>& all = result_.timesteps;
  if (all.empty() || all.back().timestep != script_.timestep(number)) {
    all.push_back({.timestep = script_.timestep(number), .began = began});
    all.back().steps.resize(script_.steps.size());
  }
  return all.back();
}

// Machines' clocks are lined up afresh by each opening barrier.
Interval ResultBuilder::place_in_time(const Entry& entry) {
  const auto& timings = entry.totals.timings;
  Duration longest{};
  for (const auto& [machine, timing] : timings) {
    if (timing.timed.from == kNever) continue;
    longest = std::max(longest, timing.timed.to - timing.timed.from);
  }
  const auto own = timings.find(machine_);
  const bool opened_here = own != timings.end() && own->second.timed.from != kNever;
  const Time began = opened_here ? own->second.timed.from : entry.last_heard - longest;
  for (const auto& [machine, timing] : timings) {
    if (timing.timed.from == kNever) continue;
    const Duration offset = began - timing.timed.from;
    for (const auto& [epoch, when] : timing.installs) {
      timeline_.installed(epoch, {when.from + offset, when.to + offset});
    }
  }
  return {began, began + longest};
}

void ResultBuilder::enter_returns(workload::PartNumber number, const PartTotals& totals,
                                  TimestepResult& timestep) {
  const std::vector<workload::CallIndex> call_indices =
      script_.part(number).call_indices(timestep.timestep);
  std::map<std::uint32_t, std::map<std::uint32_t, double>> bounds;  // By step, then by group.
  workload::BatchBound of_batch;
  auto present = groups_present(totals, workload_.ranks());
  std::map<std::uint32_t, std::set<std::uint32_t>> undigested;  // By step, the groups still owed.
  for (const workload::Part::Run& run : script_.part(number).runs) {
    const workload::WorkloadStep& step = script_.steps[run.step];
    if (step.calls_library()) undigested[run.step] = present[step.over];
  }
  timestep.steps[call_indices.front().step].failures += std::exchange(failures_carried_, 0);
  for (const auto& [call, returned] : totals.returns) {
    if (returned.error == Error::restore_needed) continue;
    if (returned.error != Error::none && returned.call_index == Return::kClosing) {
      ++failures_carried_;
    } else if (returned.error != Error::none) {
      ++timestep.steps[call_indices.at(std::max(returned.call_index, 0)).step].failures;
    } else if (returned.call_index >= 0) {
      const workload::RankGroup group = workload::RankGroup::with_id(call.first, workload_.ranks());
      const std::vector<Rank> members = group.all_but(totals.absent.at(returned.members));
      const workload::CallParams params{script_, call_indices.at(returned.call_index), group,
                                        members};
      bounds[params.call_index.step][group.id()] += bound_.seconds(params);
      if (script_.batch) bound_.add(params, of_batch);
      if (params.call_index.repeat + 1 < params.step().repeat) continue;
      StepResult& step = timestep.steps[params.call_index.step];
      step.digest += returned.shared_digest + workload::mix(group.id(), returned.own_digests);
      if (covers_the_result(returned, params)) {
        undigested[params.call_index.step].erase(group.id());
      } else {
        undigested[params.call_index.step].insert(group.id());
      }
      if (group.line == 0) step.root = params.root();
    }
  }
  if (script_.batch)
    timestep.batch_bound_seconds = timestep.batch_bound_seconds.value_or(0) + of_batch.seconds();
  for (const workload::Part::Run& run : script_.part(number).runs) {
    const workload::WorkloadStep& step = script_.steps[run.step];
    timestep.steps[run.step].digest_is_whole = undigested[run.step].empty();
    double largest = 0;
    // A step of a loop has many runs.
    for (const auto& [group, bound] : std::exchange(bounds[run.step], {}))
      largest = std::max(largest, bound);
    timestep.steps[run.step].bound_seconds +=
        step.op == workload::StepOp::compute ? run.repeats * seconds(step.time) : largest;
  }
}

void ResultBuilder::enter_departures(const Entry& entry, const Map& before) {
  // A spare has no rank to be missed, and a rank may have left any of several nodes.
  if (before.holders().has_spares()) {
    for (const NodeId node : before.live_nodes()) {
      const std::optional<NodeId> home = before.holders().home_held_by(node);
      if (!map_.live(node) || (home && map_.holders().holder(*home) != node))
        timeline_.left(node, entry.last_heard);
    }
    return;
  }
  for (const auto& [call, returned] : entry.totals.returns) {
    if (call.first != workload::RankGroup().id()) continue;
    for (const Rank rank : returned.left) {
      if (workload_.ranks().slot(rank) != 0) continue;
      timeline_.left(workload_.ranks().home(rank), entry.last_heard);
    }
  }
}

// A link to a node that is gone is silent too, and through no fault of its own.
void ResultBuilder::enter_bad_links(const PartTotals& totals, std::uint32_t timestep) {
  std::map<Link, LinkHealth> worst;
  for (const auto& [end, health] : totals.bad_links) {
    const std::optional<NodeId> other = map_.shape().neighbour(end.first, end.second);
    if (!other || !map_.live(*other)) continue;
    LinkHealth& known = worst[std::minmax(end.first, *other)];
    known = std::max(known, health);
  }
  for (const auto& entry : worst) {
    const auto goes_on = std::ranges::find_if(result_.bad_links, [&](const BadLink& bad) {
      return bad.link == entry.first && bad.health == entry.second &&
             bad.last_timestep + 1 >= timestep;
    });
    if (goes_on == result_.bad_links.end()) {
      result_.bad_links.push_back({entry.first, entry.second, timestep, timestep});
    } else {
      goes_on->last_timestep = timestep;
    }
  }
}

void ResultBuilder::enter_map(const PartTotals& totals, TimestepResult& timestep) {
  const Map before = std::exchange(map_, Map(map_.shape()));
  for (const Link& link : totals.cuts) map_.cut(link);
  if (before.holders().has_spares()) {
    map_.set_holders(Holders(before.holders().spares(), totals.moves));
    for (const NodeId node : totals.dead) map_.set_live(node, false);
  }
  for (const auto& [call, returned] : totals.returns) {
    if (returned.call_index != Return::kClosing || returned.error != Error::none) continue;
    for (const Rank rank : totals.absent.at(returned.members)) {
      map_.set_live(workload_.ranks().home(rank), false);
    }
  }
  bound_.set_map(with_only_true_cuts(best_of(before, map_), workload_));
  timestep.live_nodes = map_.live_count();
  timestep.live_ranks = (map_.live_count() - map_.idle_nodes().size()) * workload_.ranks_per_node;
  timestep.epoch = totals.epoch;
  if (totals.epoch > result_.maps.back().epoch) {
    result_.maps.push_back({totals.epoch, timestep.timestep, map_, totals.why_not_replayed});
  }
}

Result ResultBuilder::conclude() {
  const auto is_closed = [](const auto& entry) {
    return is_done(entry.first.number, entry.second.totals);
  };
  const auto last = std::find_if(entries_.rbegin(), entries_.rend(), is_closed);
  if (last != entries_.rend()) settle_through(last->first);
  while (!entries_.empty()) retire_oldest();
  if (!result_.timesteps.empty() && result_.timesteps.back().timestep == script_.timestep(closed_))
    result_.timesteps.pop_back();
  return std::move(result_);
}

}  // namespace gridcast::bench
