#include "plan/routes/negotiation.hpp"

#include <map>

#include "base/invariant.hpp"
#include "grid/paths.hpp"
#include "plan/relays.hpp"

namespace gridcast::plan {
namespace {

// In hops that a flow would rather go round.
constexpr std::size_t kTollForLightFlow = 8;
constexpr std::size_t kTollForHeavyFlow = 32;
constexpr std::size_t kTollForRelay = 1024;
// In Congestion::kMostPrice, which keeps it in range.
constexpr std::size_t kDearestRival = 1 << 15;

// A flow that carries this many times less than the heaviest gives way like a light one, although
// its plan allows it no forwarder.
constexpr std::size_t kTimesLessToGiveWay = 4;

constexpr std::size_t kFlowsLookedAtInAStep = 64;

}  // namespace

Negotiation::Negotiation(const CommTopology& topology, const Demand& demand, Rules rules)
    : topology_(topology),
      adjacency_(topology.map),
      demand_(demand),
      flows_(demand.flows),
      rules_(rules),
      ways_(flows_.size()),
      users_(adjacency_.links(), flows_.size()),
      congestion_(topology, demand),
      fights_(adjacency_.links()) {
  for (const Demand::Ends& ends : flows_) most_bytes_ = std::max(most_bytes_, ends.bytes);
  for (const auto& [flow, route] : demand.chosen) {
    if (!rules.borrow || !adjacency_.follow(flows_[flow].from, route, [](NodeId, Direction) {}))
      continue;
    route.hops() == 1 ? take_hop(flow, route.front()) : take(flow, route, false);
  }
  for (const auto& [flow, route] : demand.laid) {
    if (topology.spares) {
      ways_.own(flow);  // The grid of homes is only bid on, and the bid has counted this flow.
    } else if (adjacency_.leads(flows_[flow].from, route, flows_[flow].to)) {
      take(flow, route, true);
    }
  }
  for (const bool light : {false, true}) {
    for (std::size_t flow = 0; flow < flows_.size(); ++flow) {
      const bool has_way = ways_.has_own(flow) || ways_.hop(flow);
      if (!has_way && gives_way(flow) == light) take_own_link(flow);
    }
  }
}

void Negotiation::negotiate() {
  const StepBudget budget(adjacency_.shape().size());
  if (!rules_.borrow) relay_all(budget);
  std::map<std::size_t, std::size_t> fights;  // By flow.
  while (!waiting_.empty()) {
    if (budget.is_spent()) return relay_plainly();
    const std::size_t flow = waiting_.pop();
    const bool may_fight = !gives_way(flow) && fights[flow]++ < rules_.most_fights;
    if (!take_detour(flow, may_fight)) take_relay(flow);
  }
}

bool Negotiation::may_have_evicted_too_much() const {
  using Kind = Resource::Kind;
  const ResourceLoad network = congestion_.load().fullest({Kind::machine_out, Kind::machine_in});
  return has_evicted_ && network.seconds() > kWorthAnotherLayout * congestion_.seconds_when_full();
}

bool Negotiation::gives_way(std::size_t flow) const {
  const Demand::Ends& ends = demand_.flows[whole_of(flow)];
  return ends.light || ends.bytes * kTimesLessToGiveWay < most_bytes_;
}

void Negotiation::take_own_link(std::size_t flow) {
  const Demand::Ends& ends = flows_[flow];
  if (ends.from == ends.to) return;
  const std::optional<Direction> hop = adjacency_.direction(ends.from, ends.to);
  if (hop && rivals_toll(ends.from, ends.from, *hop) == 0) {
    take_hop(flow, *hop);
  } else {
    wait(flow);
  }
}

void Negotiation::wait(std::size_t flow) { waiting_.push(flow, gives_way(flow)); }

void Negotiation::relay_all(const StepBudget& budget) {
  const std::vector<std::size_t> far = waiting_.pop_all();
  std::vector<Route> routes = spread_relays(adjacency_, demand_, far, congestion_, budget);
  for (std::size_t i = 0; i < far.size(); ++i)
    routes[i].empty() ? wait(far[i]) : take(far[i], std::move(routes[i]), true);
}

// Once nobody borrows, every link has only its own node's port to serve. So the flows that have a
// way keep it as relays, and the rest take a shortest one without looking at each other.
void Negotiation::relay_plainly() {
  for (std::size_t flow = 0; flow < flows_.size(); ++flow) {
    if (ways_[flow].relayed || ways_[flow].route.hops() <= 1) continue;
    congestion_.remove(flows_[flow], ways_[flow]);
    ways_.own(flow).relayed = true;
    adjacency_.follow(flows_[flow].from, ways_[flow].route, [&](NodeId tail, Direction hop) {
      users_.change(link_index(tail, hop), flow, claim(flow, tail));
    });
    congestion_.add(flows_[flow], ways_[flow]);
  }
  std::vector<std::size_t> rest = waiting_.pop_all();
  std::ranges::stable_sort(rest, {}, [&](std::size_t flow) { return flows_[flow].from; });
  std::optional<Paths> paths;
  for (const std::size_t flow : rest) {
    if (!paths || paths->source() != flows_[flow].from) {
      paths.emplace(topology_.map, flows_[flow].from);
      take_steps(adjacency_.shape().size() / 2);
    }
    take(flow, paths->route(flows_[flow].to), true);
  }
}

AdjacencyTable::Toll Negotiation::detour_toll(std::size_t flow, bool may_fight) const {
  return [=, this](NodeId tail, Direction hop) -> std::optional<std::size_t> {
    const std::size_t rivals = rivals_toll(flows_[flow].from, tail, hop);
    if (rivals > (may_fight ? kTollForHeavyFlow : 0)) return {};
    const std::size_t fights = fights_[link_index(tail, hop)];
    return price(flow, tail, hop) + fights + rivals * (1 + fights);
  };
}

bool Negotiation::take_detour(std::size_t flow, bool may_fight) {
  const Demand::Ends& ends = flows_[flow];
  std::optional<Route> route =
      adjacency_.cheapest_route(ends.from, ends.to, detour_toll(flow, may_fight));
  if (route) seize(flow, std::move(*route), false);
  return route.has_value();
}

// A relay sends only over its ports' own links, so it can always have them, and keeps them. But
// it takes one back from a borrower only if there is no other way.
AdjacencyTable::Toll Negotiation::relay_toll(std::size_t flow, std::size_t most_hops) const {
  return [=, this](NodeId tail, Direction hop) -> std::optional<std::size_t> {
    if (adjacency_.fewest_hops(flows_[flow].from, adjacency_.head(tail, hop), flows_[flow].to) >
        most_hops)
      return {};
    const std::size_t fights = fights_[link_index(tail, hop)];
    return price(flow, tail, hop) +
           congestion_.price_of_port(tail, flows_[flow].bytes) * (tail != flows_[flow].from) +
           Congestion::kMostPrice *
               std::min(rivals_toll(tail, tail, hop) * (1 + fights), kDearestRival);
  };
}

void Negotiation::take_relay(std::size_t flow) {
  std::optional<Route> route =
      adjacency_.cheapest_route(flows_[flow].from, flows_[flow].to, relay_toll(flow));
  GRIDCAST_ASSERT(route);
  bool takes_back = false;
  adjacency_.follow(flows_[flow].from, *route, [&](NodeId tail, Direction hop) {
    takes_back |= rivals_toll(tail, tail, hop) == kTollForHeavyFlow;
  });
  if (!takes_back || !rules_.may_add_forwarders || !find_forwarder(flow))
    seize(flow, std::move(*route), true);
}

// Only one port can send into a dead end. If the light flow had the last link, the heavy one
// would have to be relayed.
bool Negotiation::find_forwarder(std::size_t flow) {
  Demand::Ends& ends = flows_[flow];
  take_steps(flows_.size() / kFlowsLookedAtInAStep);
  const auto heavy = std::ranges::find_if(flows_, [&](const Demand::Ends& other) {
    return !other.light && !other.leaves_listener && other.to == ends.to && other.from != ends.from;
  });
  if (!ends.light || ways_[flow].goes_on_with || heavy == flows_.end()) return false;
  ways_.own(flow).goes_on_with = heavy - flows_.begin();
  ends.to = heavy->from;
  wait(flow);
  return true;
}

std::size_t Negotiation::price(std::size_t flow, NodeId tail, Direction hop) const {
  return congestion_.price_of_link(tail, hop, adjacency_.head(tail, hop), flows_[flow].bytes);
}
bool Negotiation::is_relayed(std::size_t flow) const {
  return ways_.has_own(flow) && ways_[flow].relayed;
}
NodeId Negotiation::port(std::size_t flow, NodeId tail) const {
  return is_relayed(flow) ? tail : flows_[flow].from;
}
LinkUsers::Claim Negotiation::claim(std::size_t flow, NodeId tail) const {
  const std::size_t unless_relayed = gives_way(flow) ? kTollForLightFlow : kTollForHeavyFlow;
  return {port(flow, tail),
          static_cast<std::uint32_t>(is_relayed(flow) ? kTollForRelay : unless_relayed)};
}

// For the worst of the flows that would have to leave the link to `sender`.
std::size_t Negotiation::rivals_toll(NodeId sender, NodeId tail, Direction hop) const {
  std::size_t toll = 0;
  users_.for_each(link_index(tail, hop), [&](std::size_t /*flow*/, LinkUsers::Claim claim) {
    if (claim.port != sender) toll = std::max<std::size_t>(toll, claim.toll);
  });
  return toll;
}

void Negotiation::seize(std::size_t flow, Route route, bool relayed) {
  take(flow, std::move(route), relayed);
  adjacency_.follow(flows_[flow].from, ways_[flow].route, [&](NodeId tail, Direction hop) {
    for (const std::size_t other : users_.of(link_index(tail, hop))) {
      if (port(other, tail) == port(flow, tail)) continue;
      evict(other);
      ++fights_[link_index(tail, hop)];
    }
  });
}

// For a flow that has had no way yet.
void Negotiation::take_hop(std::size_t flow, Direction hop) {
  ways_.set_hop(flow, hop);
  users_.add(link_index(flows_[flow].from, hop), flow, claim(flow, flows_[flow].from));
  congestion_.add(flows_[flow], hop);
}

void Negotiation::take(std::size_t flow, Route route, bool relayed) {
  FlowRoute& way = ways_.own(flow);
  way.relayed = relayed && route.hops() > 1;
  way.route = std::move(route);
  adjacency_.follow(flows_[flow].from, way.route, [&](NodeId tail, Direction hop) {
    users_.add(link_index(tail, hop), flow, claim(flow, tail));
  });
  congestion_.add(flows_[flow], way);
}

void Negotiation::evict(std::size_t flow) {
  lift(flow);
  wait(flow);
  has_evicted_ = true;
}

void Negotiation::lift(std::size_t flow) {
  adjacency_.follow(flows_[flow].from, ways_[flow].route, [&](NodeId tail, Direction hop) {
    users_.remove(link_index(tail, hop), flow);
  });
  congestion_.remove(flows_[flow], ways_[flow]);
  ways_.own(flow).route = {};
}

}  // namespace gridcast::plan
