#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>

#include "bench/results/suspects.hpp"

namespace gridcast::bench {
namespace {

using Kind = Cause::Kind;
using launch::FaultKind;
using observe::duration_of;
using observe::short_time;

bool same_link(Link one, Link other) {
  return one == other || one == Link{other.second, other.first};
}

// Until when the first of these strikes is felt, apart from any map that it leads to.
Time end_of_first(std::span<const InjectedFault> strikes, const Result& result) {
  const InjectedFault& strike = strikes.front();
  const launch::Fault& fault = strike.fault;
  const bool lasts = fault.kind == FaultKind::slow || fault.kind == FaultKind::corrupt ||
                     fault.kind == FaultKind::flap;
  if (!lasts) return strike.at + fault.duration;
  std::vector<Link> unhealed = fault.links;
  std::vector<NodeId> slow_nodes = fault.nodes;
  // A slow port is not felt once its node has retired.
  const auto has_left = [&](const MapInUse& used) {
    return used.timestep >= strike.timestep && !slow_nodes.empty() &&
           std::ranges::none_of(slow_nodes, [&](NodeId node) { return used.map.live(node); });
  };
  const auto left = std::ranges::find_if(result.maps, has_left);
  const auto last = left == result.maps.end() ? result.timesteps.end()
                                              : std::ranges::find(result.timesteps, left->timestep,
                                                                  &TimestepResult::timestep);
  const Time retired = last == result.timesteps.end() ? kNever : last->ended - Duration(1);
  for (const InjectedFault& later : strikes) {
    if (later.fault.kind != FaultKind::heal) continue;
    for (const Link& healed : later.fault.links) {
      std::erase_if(unhealed, [&](Link link) { return same_link(link, healed); });
    }
    for (const NodeId healed : later.fault.nodes) std::erase(slow_nodes, healed);
    if (unhealed.empty() && slow_nodes.empty()) return std::min(later.at, retired);
  }
  return retired;
}

// From the end of the timestep before, since a recovery between the two is charged to this one.
Interval span_of(const Result& result, const TimestepResult& timestep) {
  const bool first = &timestep == &result.timesteps.front();
  return {first ? Time() : std::prev(&timestep)->ended, timestep.ended};
}

std::optional<std::size_t> machine_of_all(const RunInfo& run_info,
                                          const std::vector<NodeId>& nodes) {
  if (run_info.machines <= 1) return std::nullopt;
  std::set<std::size_t> machines;
  for (const NodeId node : nodes) machines.insert(run_info.machine_of_node.at(index(node)));
  return machines.size() == 1 ? std::optional(*machines.begin()) : std::nullopt;
}

// Whole machines by name, since that is how they are lost and come back.
std::string nodes_text(const RunInfo& run_info, const std::vector<NodeId>& nodes) {
  const std::optional<std::size_t> machine = machine_of_all(run_info, nodes);
  return observe::listed_nodes(nodes) + (machine ? " on " + machine_text(run_info, *machine) : "");
}

// Blames "nodes 4-7 on machine 1 (b) left", or nothing if the timestep kept the nodes that it had.
// A map that came while the ranks checked the timestep before is listed under that one, but its
// failed call is in this one. So the change counts from the first map that this one is charged for.
Cause membership_change(const Result& result, const TimestepResult& timestep, Epoch first) {
  const auto first_new = std::find_if(result.maps.begin() + 1, result.maps.end(), [&](auto& map) {
    return map.timestep >= timestep.timestep || map.epoch >= first;
  });
  const Map& before = std::prev(first_new)->map;
  const Map& after = map_after(result, timestep).map;
  std::vector<NodeId> left;
  std::vector<NodeId> came;
  for (std::size_t number = 0; number < before.shape().size(); ++number) {
    const NodeId node = node_id(number);
    if (before.live(node) != after.live(node)) (before.live(node) ? left : came).push_back(node);
  }
  std::vector<std::string> changes;
  if (!left.empty()) changes.push_back(nodes_text(result.run_info, left) + " left");
  if (!came.empty()) changes.push_back(nodes_text(result.run_info, came) + " came back");
  return {.kind = Kind::new_map,
          .culprit = fmt::to_string(fmt::join(changes, ", and ")),
          .machine = machine_of_all(result.run_info, left)};
}

std::vector<const Recovery*> recoveries_in(const Result& result, const TimestepResult& timestep) {
  const Interval span = span_of(result, timestep);
  std::vector<const Recovery*> all;
  for (const Recovery& recovery : result.recoveries) {
    const Time end = recovery.from + duration_of(recovery.seconds);
    if (recovery.timestep == timestep.timestep || (recovery.from < span.to && end > span.from)) {
      all.push_back(&recovery);
    }
  }
  return all;
}

std::string recovery_text(const Recovery& recovery) {
  return fmt::format("every survivor had map {} after {}", static_cast<int>(recovery.epoch),
                     short_time(duration_of(recovery.seconds)));
}

}  // namespace

const MapInUse& map_after(const Result& result, const TimestepResult& timestep) {
  return *std::prev(
      std::ranges::upper_bound(result.maps, timestep.timestep, {}, &MapInUse::timestep));
}

std::vector<Cause> fault_suspects(const Result& result, const TimestepResult& timestep,
                                  double excess) {
  std::vector<Cause> all;
  const Interval span = span_of(result, timestep);
  const std::vector<const Recovery*> recoveries = recoveries_in(result, timestep);
  for (std::span rest(result.strikes); !rest.empty(); rest = rest.subspan(1)) {
    const InjectedFault& strike = rest.front();
    const auto its = std::ranges::find(recoveries, strike.at, &Recovery::from);
    const bool felt = strike.at < span.to && end_of_first(rest, result) >= span.from;
    // A heal costs nothing until its link returns.
    if (its == recoveries.end() && (!felt || strike.fault.kind == FaultKind::heal)) continue;
    Cause cause{.kind = Kind::fault,
                .culprit = strike.fault.describe(),
                .evidence = fmt::format("struck in timestep {}", strike.timestep),
                .seconds = excess};
    if (!strike.fault.links.empty()) cause.link = strike.fault.links.front();
    if (its != recoveries.end()) {
      cause.evidence += "; " + recovery_text(**its);
    } else if (strike.fault.kind == FaultKind::pause || strike.fault.kind == FaultKind::stall) {
      cause.seconds = std::min(excess, seconds(strike.fault.duration));
    }
    all.push_back(std::move(cause));
  }
  if (!all.empty() || recoveries.empty()) return all;
  Cause change = membership_change(result, timestep, recoveries.front()->epoch);
  change.evidence = recovery_text(*recoveries.back());
  change.seconds = excess;
  if (!change.culprit.empty()) all.push_back(std::move(change));
  return all;
}

std::optional<Cause> symptom(const Result& result, const TimestepResult& timestep, double excess) {
  const auto bad = std::ranges::find(result.bad_links, timestep.timestep, &BadLink::first_timestep);
  if (bad != result.bad_links.end()) {
    return Cause{
        .kind = Kind::bad_link,
        .culprit = fmt::format("link {}-{}", index(bad->link.first), index(bad->link.second)),
        .evidence = fmt::format("a node at its end found it {}", observe::health_name(bad->health)),
        .seconds = excess,
        .link = bad->link};
  }
  const std::vector<const Recovery*> recoveries = recoveries_in(result, timestep);
  if (recoveries.empty()) return std::nullopt;
  return Cause{Kind::new_map, "", recovery_text(*recoveries.back()), excess};
}

}  // namespace gridcast::bench
