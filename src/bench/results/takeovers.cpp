// Which fault each timestep's delay is charged to.
//
// A fault is charged the timesteps from its strike to its takeover. But with `replay`, a repaired
// node's ranks may wait to go home while other faults come and go. So a repair is charged:
//
// - the whole save in which its ranks go home, even if it was due anyway or moves others too;
// - the timestep of its restart, and the one after that save, in which the old holder returns.
// Those
//   count without their saves, and not at all if they are another fault's.
//
// Another fault is charged such a save too, unless it is a kill that was mended before that began.
#include "bench/results/takeovers.hpp"

#include <algorithm>

namespace gridcast::bench {
namespace {

using launch::FaultKind;

// The last strike on the node that the ranks left, or the repair of the home that they came to.
// Otherwise the last of all, such as a cut that took the node out of reach.
const InjectedFault* cause_of_move(const Result& result, const MapInUse& map, NodeId home,
                                   NodeId from) {
  const InjectedFault* on_a_node = nullptr;
  const InjectedFault* last = nullptr;
  const bool came_home = map.map.holders().holder(home) == home;
  for (const InjectedFault& strike : result.strikes) {
    const launch::Fault& fault = strike.fault;
    if (strike.timestep > map.timestep || fault.kind == FaultKind::heal) continue;
    const bool is_repair =
        fault.kind == FaultKind::restart && std::ranges::count(fault.nodes, home) > 0;
    if (std::ranges::count(fault.nodes, from) > 0 || (came_home && is_repair)) on_a_node = &strike;
    last = &strike;
  }
  return on_a_node != nullptr ? on_a_node : last;
}

// The median of the timesteps before the first fault, or of all if there are none. Saves that the
// library times may be in most of them, and are left out.
double usual_seconds(const Result& result, bool times_saves) {
  const std::uint32_t first_fault = result.strikes.empty() ? 0 : result.strikes.front().timestep;
  std::vector<double> all;
  for (const TimestepResult& timestep : result.timesteps) {
    if (first_fault == 0 || timestep.timestep < first_fault)
      all.push_back(timestep.seconds - (times_saves ? timestep.save_seconds : 0));
  }
  std::ranges::sort(all);
  return all.empty() ? 0 : all[(all.size() - 1) / 2];
}

// A replay in a timestep's closing barrier counts in the next timestep.
std::uint32_t last_timestep_held_by(const MapInUse& map, const Result& result) {
  const auto recovery = std::ranges::find(result.recoveries, map.epoch, &Recovery::epoch);
  return std::max(map.timestep, recovery != result.recoveries.end() ? recovery->timestep : 0);
}

// The timesteps that a takeover is charged.
struct Charges {
  const InjectedFault* cause = nullptr;
  std::set<std::uint32_t> struck;
  std::set<std::uint32_t> going_home;  // Of these, only the saves.
};

// Survivors serve a replay in their next call. Only the steps that compute may follow the last.
bool was_mended_before_save(const InjectedFault* cause, const TimestepResult& timestep,
                            const Result& result, const workload::Workload& workload) {
  if (cause == nullptr || cause->fault.kind != FaultKind::kill) return false;
  double after_calls = timestep.save_seconds;
  for (std::size_t step = workload.steps.size(); step > 0; --step) {
    if (workload.steps[step - 1].calls_library()) break;
    after_calls += timestep.steps[step - 1].seconds;
  }
  const auto map = std::ranges::find_if(result.recoveries, [&](const Recovery& it) {
    return seconds(cause->at - it.from) < it.seconds;
  });
  return map != result.recoveries.end() &&
         seconds(timestep.ended - map->from) - map->seconds > after_calls;
}

void charge(Takeover& takeover, const Charges& own, const std::vector<Charges>& all,
            const Result& result, const workload::Workload& workload) {
  const bool may_replay = workload.checkpoints && workload.checkpoints->replay;
  const double usual = usual_seconds(result, may_replay);
  double lost = 0;
  bool went_back = false;
  for (const TimestepResult& timestep : result.timesteps) {
    const std::uint32_t number = timestep.timestep;
    const auto is_anyones = [&](std::set<std::uint32_t> Charges::*timesteps) {
      return std::ranges::any_of(
          all, [&](const Charges& it) { return (it.*timesteps).contains(number); });
    };
    const bool goes_home = own.going_home.contains(number);
    if (goes_home || own.struck.contains(number)) went_back |= timestep.lost_seconds > 0;
    if (own.struck.contains(number)) {
      const bool leaves_save = !goes_home && is_anyones(&Charges::going_home) &&
                               was_mended_before_save(own.cause, timestep, result, workload);
      lost += timestep.seconds - usual - (leaves_save ? timestep.save_seconds : 0);
      continue;
    }
    if (own.going_home.empty()) continue;
    if (goes_home) lost += timestep.save_seconds;
    const bool feels_it = number == takeover.timestep || own.going_home.contains(number - 1) ||
                          (goes_home && timestep.lost_seconds > 0);
    if (feels_it && !is_anyones(&Charges::struck))
      lost += timestep.seconds - usual - timestep.save_seconds;
  }
  takeover.seconds_lost = std::max(lost, 0.0);
  takeover.was_replayed = may_replay && !went_back;
  if (!may_replay || takeover.was_replayed) takeover.why_not_replayed.clear();
}

}  // namespace

std::vector<Takeover> find_takeovers(const Result& result, const workload::Workload& workload) {
  const RankTable ranks = workload.ranks();
  const bool may_replay = workload.checkpoints && workload.checkpoints->replay;
  std::vector<Takeover> all;
  std::vector<Charges> charges;  // Of each of those.
  std::map<const InjectedFault*, std::size_t> place_of;
  for (std::size_t at = 1; at < result.maps.size() && ranks.holders().has_spares(); ++at) {
    const MapInUse& map = result.maps[at];
    const Holders& before = result.maps[at - 1].map.holders();
    for (Rank rank = 0; rank < ranks.size() && before != map.map.holders(); ++rank) {
      const NodeId home = ranks.home(rank);
      const NodeId holder = map.map.holders().holder(home);
      if (holder == before.holder(home) || !map.map.live(holder)) continue;
      const InjectedFault* const cause = cause_of_move(result, map, home, before.holder(home));
      if (cause == nullptr && (all.empty() || all.back().timestep != map.timestep))
        place_of.erase(cause);
      if (place_of.try_emplace(cause, all.size()).second) {
        all.push_back(
            {.timestep = cause != nullptr ? cause->timestep : map.timestep,
             .cause = std::string(
                 cause != nullptr ? workload::name_in(launch::kFaultKindNames, cause->fault.kind)
                                  : "unknown")});
        charges.push_back({cause});
      }
      Takeover& takeover = all[place_of.at(cause)];
      takeover.ranks.push_back(rank);
      if (ranks.slot(rank) != 0) continue;
      takeover.holders.push_back(holder);
      if (takeover.why_not_replayed.empty()) takeover.why_not_replayed = map.why_not_replayed;
      Charges& charged = charges[place_of.at(cause)];
      if (may_replay && cause != nullptr && cause->fault.kind == FaultKind::restart &&
          std::ranges::count(cause->fault.nodes, before.holder(home)) == 0) {
        charged.going_home.insert(map.timestep);
        continue;
      }
      const std::uint32_t last = may_replay ? last_timestep_held_by(map, result) : map.timestep;
      for (std::uint32_t number = takeover.timestep; number <= last; ++number)
        charged.struck.insert(number);
    }
  }
  for (std::size_t at = 0; at < all.size(); ++at)
    charge(all[at], charges[at], charges, result, workload);
  return all;
}

}  // namespace gridcast::bench
