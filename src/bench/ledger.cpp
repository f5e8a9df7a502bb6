#include "bench/ledger.hpp"

#include <algorithm>

namespace gridcast::bench {
namespace {

// An evicted rank reports late, and is still compared with the others this many calls on.
constexpr std::size_t kReturnsKept = 20'000;

bool used_naive(const PartTally& tally) {
  return std::ranges::any_of(tally.steps,
                             [](const auto& step) { return step.second.algorithm == "naive"; });
}

// A rank that dies before it reports takes its times with it. The others see that as a failure,
// unless it dies after the closing barrier.
bool lacks_a_rank(const PartTally& tally) {
  return tally.closed < tally.closers || std::ranges::any_of(tally.returns, [](const auto& call) {
           return !call.second.left.empty();
         });
}

// A call may have run under either map, so its bound must count on whatever worked in one of them.
Map best_of(const Map& one, const Map& other) {
  Map best(one.shape());
  for (const NodeId node : one.dead_nodes()) best.set_live(node, other.live(node));
  const std::vector<Link> other_cuts = other.cuts();
  for (const Link& link : one.cuts()) {
    if (std::ranges::count(other_cuts, link) > 0) best.cut(link);
  }
  return best;
}

// A machine may have begun late, but the last call's commit ends the part on all at once.
void enter_delays(const PartTally& tally, Duration length, Delays& timestep) {
  for (const auto& [machine, delays] : tally.delays.machines) {
    const auto timing = tally.timings.find(machine);
    if (timing == tally.timings.end()) continue;
    const Time end = timing->second.timed.to;
    timestep.machines[machine].append(delays, {end - length, end});
  }
  for (const auto& [ends, delays] : tally.delays.paths) timestep.paths[ends].append(delays);
}

}  // namespace

Ledger::Ledger(const Workload& workload, const Script& script, std::size_t machine,
               Chronicle& chronicle, Progress progress)
    : workload_(workload),
      script_(script),
      machine_(machine),
      chronicle_(chronicle),
      progress_(std::move(progress)),
      map_(workload.map),
      bound_(workload.map, workload.speed) {
  result_.maps.push_back({Epoch{1}, 0, map_});
}

void Ledger::add(PartNumber number, PartTally tally, Time now) {
  Entry& entry = entries_[number];
  entry.tally.add(std::move(tally));
  entry.last_heard = now;
  if (entry.tally.closed == 0) return;
  closed_ = std::max(closed_, number + 1);
  // Each rank reports in order, so whoever has not reported an earlier part is gone.
  if (entry.tally.closed >= entry.tally.closers) settle_through(number);
}

void Ledger::settle_through(PartNumber last) {
  for (auto at = entries_.lower_bound(settled_); at != entries_.end() && at->first <= last; ++at) {
    if (at->second.tally.closed > 0) settle(at->first, at->second);
    settled_returns_ += at->second.tally.returns.size();
  }
  settled_ = std::max(settled_, last + 1);
  while (settled_returns_ > kReturnsKept && entries_.begin()->first < last) retire_oldest();
}

void Ledger::retire_oldest() {
  const PartTally& tally = entries_.begin()->second.tally;
  result_.counters.add(tally.counters);
  result_.reruns += tally.reruns;
  if (!used_naive(tally)) result_.forbidden_conflicts += tally.counters.link_conflicts;
  for (const auto& [number, returned] : tally.returns) result_.split_outcomes += returned.split;
  settled_returns_ -= std::min(settled_returns_, tally.returns.size());
  entries_.erase(entries_.begin());
}

void Ledger::settle(PartNumber number, const Entry& entry) {
  const PartTally& tally = entry.tally;
  const Interval timed = place_in_time(entry);
  TimestepResult& timestep = timestep_of(number, timed.from);
  chronicle_.timed(timestep.timestep, timed);
  timestep.ended = timed.to;
  timestep.seconds += seconds(timed.to - timed.from);
  for (const auto& [index, timing] : tally.steps) {
    StepResult& step = timestep.steps.at(index);
    step.seconds += seconds(timing.slowest);
    step.lacks_a_time = step.lacks_a_time || lacks_a_rank(tally);
    step.algorithm = timing.algorithm.empty() ? "none" : timing.algorithm;
    step.wrong_results += tally.counters.wrong_results;
    step.link_conflicts += tally.counters.link_conflicts;
  }
  enter_delays(tally, timed.to - timed.from, timestep.delays);
  enter_map(tally, timestep);
  enter_bad_links(tally, timestep.timestep);
  enter_returns(number, tally, timestep);
  enter_departures(entry);
  progress_(number, timestep);
}

TimestepResult& Ledger::timestep_of(PartNumber number, Time began) {
  std::vector<TimestepResult>& all = result_.timesteps;
  if (all.empty() || all.back().timestep != script_.timestep(number)) {
    all.push_back({.timestep = script_.timestep(number), .began = began});
    all.back().steps.resize(script_.steps.size());
  }
  return all.back();
}

// Machines' clocks are lined up afresh by each opening barrier.
Interval Ledger::place_in_time(const Entry& entry) {
  const auto& timings = entry.tally.timings;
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
      chronicle_.installed(epoch, {when.from + offset, when.to + offset});
    }
  }
  return {began, began + longest};
}

void Ledger::enter_returns(PartNumber number, const PartTally& tally, TimestepResult& timestep) {
  const std::vector<Cue> cues = script_.part(number).cues(timestep.timestep);
  std::map<std::uint32_t, std::map<std::uint32_t, double>> bounds;  // By step, then by group.
  timestep.steps[cues.front().step].failures += std::exchange(failures_carried_, 0);
  for (const auto& [call, returned] : tally.returns) {
    if (returned.error != Error::none && returned.cue == Return::kClosing) {
      ++failures_carried_;
    } else if (returned.error != Error::none) {
      ++timestep.steps[cues.at(std::max(returned.cue, 0)).step].failures;
    } else if (returned.cue >= 0) {
      const Group group = Group::with_id(call.first, map_.shape(), workload_.ranks_per_node);
      const std::vector<Rank> members = group.all_but(tally.absent.at(returned.members));
      const Casting casting{script_, cues.at(returned.cue), group, members};
      bounds[casting.cue.step][group.id()] += bound_.seconds(casting);
      if (casting.cue.repeat + 1 < casting.step().repeat) continue;
      StepResult& step = timestep.steps[casting.cue.step];
      step.digest += returned.shared_digest + mix(group.id(), returned.own_digests);
      if (group.line == 0) step.root = casting.root();
    }
  }
  for (const Part::Run& run : script_.part(number).runs) {
    const Step& step = script_.steps[run.step];
    double largest = 0;
    for (const auto& [group, bound] : bounds[run.step]) largest = std::max(largest, bound);
    timestep.steps[run.step].bound_seconds +=
        step.op == StepOp::compute ? run.repeats * seconds(step.time) : largest;
  }
}

void Ledger::enter_departures(const Entry& entry) {
  for (const auto& [call, returned] : entry.tally.returns) {
    if (call.first != Group().id()) continue;
    for (const Rank rank : returned.left) {
      if (rank % workload_.ranks_per_node != 0) continue;
      chronicle_.left(node_id(rank / workload_.ranks_per_node), entry.last_heard);
    }
  }
}

// A link to a node that is gone is silent too, and through no fault of its own.
void Ledger::enter_bad_links(const PartTally& tally, std::uint32_t timestep) {
  std::map<Link, LinkHealth> worst;
  for (const auto& [end, health] : tally.bad_links) {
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

void Ledger::enter_map(const PartTally& tally, TimestepResult& timestep) {
  const Map before = std::exchange(map_, Map(map_.shape()));
  for (const Link& link : tally.cuts) map_.cut(link);
  for (const auto& [call, returned] : tally.returns) {
    if (returned.cue != Return::kClosing || returned.error != Error::none) continue;
    for (const Rank rank : tally.absent.at(returned.members)) {
      map_.set_live(node_id(rank / workload_.ranks_per_node), false);
    }
  }
  bound_.set_map(best_of(before, map_));
  timestep.live_nodes = map_.live_count();
  timestep.epoch = tally.epoch;
  if (tally.epoch > result_.maps.back().epoch) {
    result_.maps.push_back({tally.epoch, timestep.timestep, map_});
  }
}

Result Ledger::conclude() {
  if (closed_ > 0) settle_through(closed_ - 1);
  while (!entries_.empty()) retire_oldest();
  if (closed_ % script_.parts.size() != 0) result_.timesteps.pop_back();
  return std::move(result_);
}

}  // namespace gridcast::bench
