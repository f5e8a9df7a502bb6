// Negotiated routing, after McMurchie and Ebeling's PathFinder (1995): a flow that finds no free
// way takes links from others, which then look for new ways, and links that are fought over grow
// dear.
#include "plan/routing.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <deque>

#include "grid/invariant.hpp"
#include "plan/congestion.hpp"
#include "plan/relays.hpp"
#include "plan/wiring.hpp"

namespace gridcast::plan {
namespace {

// In hops that a flow would rather go round.
constexpr std::size_t kTollForLightFlow = 8;
constexpr std::size_t kTollForHeavyFlow = 32;
constexpr std::size_t kTollForRelay = 1024;
// How often a heavy flow may take links from others before it must make do.
constexpr std::size_t kMostFights = 4;

// A flow that carries this many times less than the heaviest gives way like a light one, although
// its plan allows it no courier.
constexpr std::size_t kTimesLessToGiveWay = 4;

class Router {
 public:
  Router(const Site& site, const Demand& demand, bool borrow, bool may_add_couriers)
      : wiring_(site.map),
        demand_(demand),
        flows_(demand.flows),
        borrow_(borrow),
        may_add_couriers_(may_add_couriers),
        ways_(flows_.size()),
        links_(wiring_.links()),
        congestion_(site, demand) {
    for (const Demand::Ends& ends : flows_) most_bytes_ = std::max(most_bytes_, ends.bytes);
    for (const auto& [flow, route] : demand.chosen) {
      const bool works = wiring_.follow(flows_[flow].from, route, [](NodeId, Direction) {});
      if (works && borrow) take(flow, route, false);
    }
    for (const bool light : {false, true}) {
      for (std::size_t flow = 0; flow < flows_.size(); ++flow) {
        if (gives_way(flows_[flow]) == light && ways_[flow].route.empty()) take_own_link(flow);
      }
    }
  }

  std::vector<Way> route() && {
    if (!borrow_) relay_all();
    std::vector<std::size_t> fights(flows_.size());
    while (!waiting_.empty()) {
      const std::size_t flow = next_waiting();
      const bool may_fight = !gives_way(flows_[flow]) && fights[flow]++ < kMostFights;
      if (!take_detour(flow, may_fight)) take_relay(flow);
    }
    return std::move(ways_);
  }

 private:
  struct LinkState {
    boost::container::small_vector<std::uint32_t, 2> flows;
    std::size_t fights = 0;
  };

  bool gives_way(const Demand::Ends& ends) const {
    return ends.light || ends.bytes * kTimesLessToGiveWay < most_bytes_;
  }

  void take_own_link(std::size_t flow) {
    const Demand::Ends& ends = flows_[flow];
    if (ends.from == ends.to) return;
    const std::optional<Direction> hop = wiring_.direction(ends.from, ends.to);
    if (hop && rivals_toll(ends.from, ends.from, *hop) == 0) {
      take(flow, Route(*hop), false);
    } else {
      waiting_.push_back(flow);
    }
  }

  void relay_all() {
    const std::vector<std::size_t> far(waiting_.begin(), waiting_.end());
    std::vector<Route> routes = spread_relays(wiring_, demand_, far, congestion_);
    for (std::size_t i = 0; i < far.size(); ++i) take(far[i], std::move(routes[i]), true);
    waiting_.clear();
  }

  std::size_t next_waiting() {
    const auto next = std::ranges::min_element(
        waiting_, {}, [&](std::size_t flow) { return gives_way(flows_[flow]); });
    const std::size_t flow = *next;
    waiting_.erase(next);
    return flow;
  }

  bool take_detour(std::size_t flow, bool may_fight) {
    const Demand::Ends& ends = flows_[flow];
    const auto toll = [&](NodeId tail, Direction hop) -> std::optional<std::size_t> {
      const std::size_t rivals = rivals_toll(ends.from, tail, hop);
      if (rivals > (may_fight ? kTollForHeavyFlow : 0)) return {};
      const std::size_t fights = links_[link_index(tail, hop)].fights;
      return price(flow, tail, hop) + fights + rivals * (1 + fights);
    };
    std::optional<Route> route = wiring_.cheapest_route(ends.from, ends.to, toll);
    if (route) seize(flow, std::move(*route), false);
    return route.has_value();
  }

  // A relay sends only over its ports' own links, so it can always have them, and keeps them. But
  // it takes one back from a borrower only if there is no other way.
  void take_relay(std::size_t flow) {
    const auto toll = [&](NodeId tail, Direction hop) {
      const std::size_t fights = links_[link_index(tail, hop)].fights;
      return price(flow, tail, hop) +
             congestion_.price_of_port(tail, flows_[flow].bytes) * (tail != flows_[flow].from) +
             Congestion::kMostPrice * rivals_toll(tail, tail, hop) * (1 + fights);
    };
    std::optional<Route> route = wiring_.cheapest_route(flows_[flow].from, flows_[flow].to, toll);
    GRIDCAST_ASSERT(route);
    bool takes_back = false;
    wiring_.follow(flows_[flow].from, *route, [&](NodeId tail, Direction hop) {
      takes_back |= rivals_toll(tail, tail, hop) == kTollForHeavyFlow;
    });
    if (!takes_back || !may_add_couriers_ || !find_courier(flow))
      seize(flow, std::move(*route), true);
  }

  // Only one port can send into a dead end. If the light flow had the last link, the heavy one
  // would have to be relayed.
  bool find_courier(std::size_t flow) {
    Demand::Ends& ends = flows_[flow];
    const auto heavy = std::ranges::find_if(flows_, [&](const Demand::Ends& other) {
      return !other.light && other.to == ends.to && other.from != ends.from;
    });
    if (!ends.light || ways_[flow].goes_on_with || heavy == flows_.end()) return false;
    ways_[flow].goes_on_with = heavy - flows_.begin();
    ends.to = heavy->from;
    waiting_.push_back(flow);
    return true;
  }

  std::size_t price(std::size_t flow, NodeId tail, Direction hop) const {
    return congestion_.price_of_link(tail, hop, wiring_.head(tail, hop), flows_[flow].bytes);
  }
  NodeId port(std::size_t flow, NodeId tail) const {
    return ways_[flow].relayed ? tail : flows_[flow].from;
  }
  std::size_t toll_for(std::size_t flow) const {
    return gives_way(flows_[flow]) ? kTollForLightFlow : kTollForHeavyFlow;
  }

  // For the worst of the flows that would have to leave the link to `sender`.
  std::size_t rivals_toll(NodeId sender, NodeId tail, Direction hop) const {
    std::size_t toll = 0;
    for (const std::size_t flow : links_[link_index(tail, hop)].flows) {
      if (port(flow, tail) != sender)
        toll = std::max(toll, ways_[flow].relayed ? kTollForRelay : toll_for(flow));
    }
    return toll;
  }

  void seize(std::size_t flow, Route route, bool relayed) {
    take(flow, std::move(route), relayed);
    wiring_.follow(flows_[flow].from, ways_[flow].route, [&](NodeId tail, Direction hop) {
      LinkState& link = links_[link_index(tail, hop)];
      for (const std::size_t other : std::vector(link.flows.begin(), link.flows.end())) {
        if (port(other, tail) == port(flow, tail)) continue;
        evict(other);
        ++link.fights;
      }
    });
  }

  void take(std::size_t flow, Route route, bool relayed) {
    Way& way = ways_[flow];
    way.relayed = relayed && route.hops() > 1;
    way.route = std::move(route);
    wiring_.follow(flows_[flow].from, way.route, [&](NodeId tail, Direction hop) {
      links_[link_index(tail, hop)].flows.push_back(flow);
    });
    congestion_.add(flows_[flow], way);
  }

  void evict(std::size_t flow) {
    wiring_.follow(flows_[flow].from, ways_[flow].route, [&](NodeId tail, Direction hop) {
      auto& flows = links_[link_index(tail, hop)].flows;
      flows.erase(std::ranges::find(flows, flow));
    });
    congestion_.remove(flows_[flow], ways_[flow]);
    waiting_.push_back(flow);
  }

  Wiring wiring_;
  const Demand& demand_;
  std::vector<Demand::Ends> flows_;  // A flow that gets a courier ends there.
  std::size_t most_bytes_ = 0;       // Of any one flow.
  bool borrow_;
  bool may_add_couriers_;
  std::vector<Way> ways_;
  std::vector<LinkState> links_;
  Congestion congestion_;
  std::deque<std::size_t> waiting_;
};

// Flows between neighbours have nothing to negotiate. That is most plans, including those made
// afresh for each new root or set of block sizes. Empty if any flow needs more.
std::vector<std::optional<Direction>> hops_between_neighbours(const Map& map,
                                                              const Demand& demand) {
  if (!demand.chosen.empty()) return {};
  std::vector<std::optional<Direction>> hops;
  hops.reserve(demand.flows.size());
  for (const Demand::Ends& ends : demand.flows) {
    const std::optional<Direction> hop = map.shape().direction(ends.from, ends.to);
    if (ends.from != ends.to && (!hop || map.is_cut(ends.from, *hop))) return {};
    hops.push_back(hop);
  }
  return hops;
}

}  // namespace

Way Routing::way(std::size_t flow) const {
  if (hops_.empty()) return ways_[flow];
  return {.route = hops_[flow] ? Route(*hops_[flow]) : Route()};
}

Routing::Routing(const Site& site, const Demand& demand, bool borrow)
    : hops_(hops_between_neighbours(site.map, demand)) {
  if (hops_.empty()) take_ways(Router(site, demand, borrow, true).route());
}

Routing Routing::moved_to(const Site& site, Demand demand, bool borrow) const {
  for (std::size_t flow = 0; flow < ways_.size(); ++flow) {
    if (const auto other = ways_[flow].goes_on_with)
      demand.flows[flow].to = demand.flows[*other].from;
  }
  std::vector<Way> ways = Router(site, demand, borrow, false).route();
  for (std::size_t flow = 0; flow < ways_.size(); ++flow)
    ways[flow].goes_on_with = ways_[flow].goes_on_with;
  Routing moved;
  moved.take_ways(std::move(ways));
  return moved;
}

void Routing::take_ways(std::vector<Way> ways) {
  ways_ = std::move(ways);
  for (const Way& way : ways_) {
    has_couriers_ |= way.goes_on_with.has_value();
    relayed_flows_ += way.relayed ? 1 : 0;
    borrows_links_ |= !way.relayed && way.route.hops() > 1;
  }
}

}  // namespace gridcast::plan
