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

double seconds_beyond(double usual, const Result& result, std::uint32_t from, std::uint32_t to) {
  double lost = 0;
  for (const TimestepResult& timestep : result.timesteps) {
    if (timestep.timestep >= from && timestep.timestep <= to) lost += timestep.seconds - usual;
  }
  return std::max(lost, 0.0);
}

// Ranks may wait to go home. The saves before the one that moves them are not the repair's.
double seconds_saving(const Result& result, std::uint32_t from, std::uint32_t end) {
  double seconds = 0;
  for (const TimestepResult& timestep : result.timesteps) {
    if (timestep.timestep >= from && timestep.timestep < end) seconds += timestep.save_seconds;
  }
  return seconds;
}

bool went_back(const Result& result, std::uint32_t from, std::uint32_t to) {
  return std::ranges::any_of(result.timesteps, [&](const TimestepResult& timestep) {
    return timestep.timestep >= from && timestep.timestep <= to && timestep.lost_seconds > 0;
  });
}

}  // namespace

std::vector<Takeover> find_takeovers(const Result& result, const workload::Workload& workload) {
  const RankTable ranks = workload.ranks();
  const bool may_replay = workload.checkpoints && workload.checkpoints->replay;
  std::vector<Takeover> all;
  std::map<const InjectedFault*, std::size_t> place_of;
  const double usual = usual_seconds(result, may_replay);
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
      }
      Takeover& takeover = all[place_of.at(cause)];
      takeover.ranks.push_back(rank);
      if (ranks.slot(rank) != 0) continue;
      takeover.holders.push_back(holder);
      takeover.seconds_lost = seconds_beyond(usual, result, takeover.timestep, map.timestep);
      if (may_replay && cause != nullptr && cause->fault.kind == FaultKind::restart)
        takeover.seconds_lost -= seconds_saving(result, takeover.timestep, map.timestep);
      takeover.was_replayed = may_replay && !went_back(result, takeover.timestep, map.timestep);
      if (may_replay && !takeover.was_replayed && takeover.why_not_replayed.empty())
        takeover.why_not_replayed = map.why_not_replayed;
    }
  }
  return all;
}

}  // namespace gridcast::bench
