#include "bench/results/fault_timeline.hpp"

#include <algorithm>

namespace gridcast::bench {

using launch::FaultKind;

namespace {

enum class Chance : std::uint8_t { rare, later, likely, sure };

// One reset needs no map, and a healed link waits before it returns.
Chance chance_of_a_map(FaultKind kind) {
  if (kind == FaultKind::reset) return Chance::rare;
  if (kind == FaultKind::heal) return Chance::later;
  return launch::strikes_links(kind) && kind != FaultKind::cut ? Chance::likely : Chance::sure;
}

bool moves_ranks(const std::vector<MapInUse>& maps, Epoch epoch) {
  const auto after = std::ranges::find(maps, epoch, &MapInUse::epoch);
  return after != maps.end() && after != maps.begin() &&
         after->map.holders() != std::prev(after)->map.holders();
}

}  // namespace

void FaultTimeline::struck(InjectedFault strike) {
  const auto place = std::ranges::upper_bound(strikes_, strike.at, {}, &InjectedFault::at);
  strikes_.insert(place, std::move(strike));
}

// When the strike could first give rise to a map. A long pause gives two: out, and back in.
std::vector<Time> FaultTimeline::moments_of_effect(const InjectedFault& strike) const {
  const Duration silence = timeouts_.suspicion - 2 * timeouts_.heartbeat;
  if (strike.fault.kind == FaultKind::stall) {
    return strike.fault.duration < silence ? std::vector<Time>() : std::vector{strike.at + silence};
  }
  if (strike.fault.kind != FaultKind::pause) return {strike.at};
  if (strike.fault.duration < silence) return {};
  return {strike.at + silence, strike.at + strike.fault.duration};
}

// If the map is known to differ from the one before in its links alone: the last strike on such a
// link that could have had this effect. It may be old, since links are judged and return with
// delay.
const InjectedFault* FaultTimeline::cause_by_link(const std::vector<MapInUse>& maps, Epoch epoch,
                                                  Time map) const {
  const auto after = std::ranges::find(maps, epoch, &MapInUse::epoch);
  if (after == maps.end() || after == maps.begin()) return nullptr;
  const MapInUse& before = *std::prev(after);
  const bool next =
      static_cast<std::uint32_t>(before.epoch) + 1 == static_cast<std::uint32_t>(epoch);
  if (!next || before.map.dead_nodes() != after->map.dead_nodes()) return nullptr;
  const InjectedFault* cause = nullptr;
  bool lasting = false;  // It has not been healed, and so outranks a later reset or stall.
  for (const InjectedFault& strike : strikes_) {
    for (const auto& [from, to] : strike.fault.links) {
      const Direction side = *before.map.shape().direction(from, to);
      const auto share_in = [&](const Map& in) {
        return in.is_cut(from, side) ? Share{} : in.rates().of(Link(from, to));
      };
      if (share_in(after->map) == share_in(before.map) || strike.at > map) continue;
      const bool is_worse = share_in(after->map) < share_in(before.map);
      if (strike.fault.kind == FaultKind::heal) {
        cause = is_worse ? cause : &strike;
        lasting = false;
      } else if (is_worse && !(lasting && launch::passes(strike.fault.kind))) {
        cause = &strike;
        lasting = !launch::passes(strike.fault.kind);
      }
    }
  }
  return cause;
}

// Of the strikes that took effect since the previous map, the first that is sure to make a map, or
// else the last of the likeliest. If there are none, the last strike before that.
const InjectedFault* FaultTimeline::cause_of(Time previous_map, Time map) const {
  const InjectedFault* fresh = nullptr;
  const InjectedFault* latest = nullptr;
  const InjectedFault* latest_lasting = nullptr;
  for (const InjectedFault& strike : strikes_) {
    if (strike.at > map) break;
    const std::vector<Time> moments = moments_of_effect(strike);
    latest = &strike;
    if (!moments.empty() && strike.fault.kind != FaultKind::reset) latest_lasting = &strike;
    const bool is_fresh = std::ranges::any_of(
        moments, [&](Time moment) { return moment > previous_map && moment <= map; });
    if (!is_fresh) continue;
    const Chance best = fresh == nullptr ? Chance::rare : chance_of_a_map(fresh->fault.kind);
    if (best != Chance::sure && chance_of_a_map(strike.fault.kind) >= best) fresh = &strike;
  }
  if (fresh != nullptr) return fresh;
  return latest_lasting != nullptr ? latest_lasting : latest;
}

std::uint32_t FaultTimeline::timestep_charged_for(Time moment) const {
  if (parts_.empty()) return 0;
  const auto next = std::ranges::lower_bound(parts_, moment, {},
                                             [](const TimedPart& part) { return part.when.to; });
  return (next == parts_.end() ? parts_.back() : *next).timestep;
}

// The moment itself, if the clock runs then or never does again.
Time FaultTimeline::timed_again_after(Time moment) const {
  const auto next = std::ranges::lower_bound(parts_, moment, {},
                                             [](const TimedPart& part) { return part.when.to; });
  return next == parts_.end() ? moment : std::max(moment, next->when.from);
}

// Each kill or move explains one departure.
std::set<NodeId> FaultTimeline::evicted() const {
  std::multimap<NodeId, Time> kills;
  std::set<NodeId> down;
  for (const InjectedFault& strike : strikes_) {
    const FaultKind kind = strike.fault.kind;
    if (kind != FaultKind::kill && kind != FaultKind::restart) continue;
    for (const NodeId node : strike.fault.nodes) {
      if (down.insert(node).second) kills.emplace(node, strike.at);
      if (kind == FaultKind::restart) down.erase(node);
    }
  }
  std::set<NodeId> unexplained;
  std::multiset<NodeId> movers;
  for (const auto& [move, by] : moves_) movers.insert(move.first);
  for (const auto& [node, by] : departures_) {
    const auto kill = kills.lower_bound(node);
    if (kill != kills.end() && kill->first == node && kill->second <= by) {
      kills.erase(kill);
    } else if (!movers.extract(node)) {
      unexplained.insert(node);
    }
  }
  return unexplained;
}

void FaultTimeline::charge(std::vector<Interval> stalls, Result& result) const {
  std::ranges::sort(stalls, {}, &Interval::from);
  Time charged_until{};
  for (const Interval& stall : stalls) {
    const Time from = std::max(stall.from, charged_until);
    charged_until = std::max(charged_until, stall.to);
    auto part = std::ranges::upper_bound(parts_, from, {},
                                         [](const TimedPart& one) { return one.when.from; });
    if (part == parts_.begin() && part != parts_.end()) ++part;
    for (; part != parts_.end() && std::prev(part)->when.to < stall.to; ++part) {
      const Duration lost =
          std::min(stall.to, part->when.from) - std::max(from, std::prev(part)->when.to);
      const auto timestep =
          std::ranges::lower_bound(result.timesteps, part->timestep, {}, &TimestepResult::timestep);
      if (lost <= Duration() || timestep == result.timesteps.end()) continue;
      timestep->seconds += seconds(lost);
      timestep->recovery_seconds += seconds(lost);
    }
  }
}

void FaultTimeline::conclude(Result& result, bool may_replay) const {
  std::vector<Interval> stalls;
  for (const InjectedFault& strike : strikes_) {
    if (strike.fault.kind != FaultKind::pause && strike.fault.kind != FaultKind::stall) continue;
    stalls.push_back({strike.at, strike.at + std::min(strike.fault.duration, timeouts_.suspicion)});
  }
  // Another machine may have struck a moment before this one noted the strike.
  const std::chrono::milliseconds skew(result.run_info.machines > 1 ? 100 : 0);
  Time previous{};
  for (const auto& [epoch, when] : installs_) {
    const InjectedFault* cause = cause_by_link(result.maps, epoch, when.from + skew);
    if (cause == nullptr) cause = cause_of(previous, when.from + skew);
    // A move makes one map, and the old holder's return another.
    const bool is_fresh = cause != nullptr && cause->at > previous;
    previous = when.from + skew;
    if (std::ranges::any_of(
            moves_, [&, map = epoch](const auto& move) { return move.first.second < map; }) &&
        !is_fresh) {
      result.recoveries.push_back(
          {epoch, timestep_charged_for(when.to), "move", when.from, seconds(when.to - when.from)});
      continue;
    }
    const Time from = cause != nullptr ? std::min(cause->at, when.from) : when.from;
    const std::string_view kind =
        cause != nullptr ? workload::name_in(launch::kFaultKindNames, cause->fault.kind)
                         : "unknown";
    result.recoveries.push_back(
        {epoch, timestep_charged_for(when.to), std::string(kind), from, seconds(when.to - from)});
    // The job goes on while a healed link waits to return, an evicted node sleeps, or a link
    // that still carries something is being judged.
    const bool held_up = kind == "kill" || kind == "restart" || kind == "cut";
    // Survivors sit out a replay in their next call, which may be an untimed barrier. They cannot
    // tell that wait from the checking of buffers around it, so both are charged.
    const bool is_replay = may_replay && moves_ranks(result.maps, epoch);
    stalls.push_back(
        {held_up ? from : when.from, is_replay ? timed_again_after(when.to) : when.to});
  }
  charge(std::move(stalls), result);
  result.strikes = strikes_;
  result.evicted = evicted();
}

}  // namespace gridcast::bench
