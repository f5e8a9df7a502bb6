// Negotiated routing, after McMurchie and Ebeling's PathFinder (1995): a flow that finds no free
// way takes links from others, which then look for new ways, and links that are fought over grow
// dear.
#include "plan/routing.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>

#include "base/invariant.hpp"
#include "grid/paths.hpp"
#include "plan/adjacency_table.hpp"
#include "plan/congestion.hpp"
#include "plan/relays.hpp"
#include "plan/split_relays.hpp"
#include "plan/steps.hpp"

namespace gridcast::plan {
namespace {

// In hops that a flow would rather go round.
constexpr std::size_t kTollForLightFlow = 8;
constexpr std::size_t kTollForHeavyFlow = 32;
constexpr std::size_t kTollForRelay = 1024;
constexpr std::size_t kDearestRival = 1
                                      << 15;  // In Congestion::kMostPrice, which keeps it in range.
// How often a heavy flow may take links from others before it must make do.
constexpr std::size_t kMostFights = 4;

// A flow that carries this many times less than the heaviest gives way like a light one, although
// its plan allows it no forwarder.
constexpr std::size_t kTimesLessToGiveWay = 4;

constexpr std::size_t kFlowsLookedAtInAStep = 64;

// Of a flow that a slow link holds up. Each is about half a step of a link's rate.
constexpr std::size_t kParts = 16;
// A part follows one of its flow's earlier parts, until that costs so many times what it did.
constexpr std::size_t kRiseToSearchAgain = 2;
// A plan that takes this much longer than it must is worth laying out again.
constexpr double kWorthAnotherLayout = 1.02;

// Which flows use each link. Most links have one or none, so all share one pool of lists.
class LinkUsers {
 public:
  LinkUsers(std::size_t links, std::size_t flows) : latest_(links, kNone) { uses_.reserve(flows); }

  // A search asks this of every link that it meets, so it is kept with the link.
  struct Claim {
    NodeId port{};           // That sends the flow over this link.
    std::uint32_t toll = 0;  // For any other port to take the link.
  };

  void add(std::size_t link, std::size_t flow, Claim claim) {
    uses_.push_back({static_cast<std::uint32_t>(flow), latest_[link], claim});
    latest_[link] = uses_.size() - 1;
  }
  void remove(std::size_t link, std::size_t flow) {
    std::uint32_t* use = &latest_[link];
    for (; uses_[*use].flow != flow; take_steps(1)) use = &uses_[*use].earlier;
    *use = uses_[*use].earlier;
  }

  void change(std::size_t link, std::size_t flow, Claim claim) {
    std::uint32_t use = latest_[link];
    while (uses_[use].flow != flow) use = uses_[use].earlier;
    uses_[use].claim = claim;
  }

  template <class Visit>
  void for_each(std::size_t link, Visit visit) const {
    std::size_t users = 0;
    for (std::uint32_t use = latest_[link]; use != kNone; use = uses_[use].earlier, ++users)
      visit(uses_[use].flow, uses_[use].claim);
    if (users >= kUsersInAStep) take_steps(users / kUsersInAStep);
  }
  // A copy, in the order in which they came.
  boost::container::small_vector<std::size_t, 4> of(std::size_t link) const {
    boost::container::small_vector<std::size_t, 4> flows;
    for_each(link, [&](std::size_t flow, Claim /*claim*/) { flows.push_back(flow); });
    std::ranges::reverse(flows);
    return flows;
  }

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;
  static constexpr std::size_t kUsersInAStep = 8;
  struct Use {
    std::uint32_t flow = 0;
    std::uint32_t earlier = kNone;
    Claim claim;
  };

  std::vector<std::uint32_t> latest_;  // By link.
  std::vector<Use> uses_;
};

// The flows that have no way. Those that give way to others come last.
class Waiting {
 public:
  void push(std::size_t flow, bool gives_way) { (gives_way ? light_ : heavy_).push_back(flow); }
  std::size_t size() const { return heavy_.size() + light_.size(); }
  bool empty() const { return size() == 0; }
  std::size_t pop() {
    std::deque<std::size_t>& first = heavy_.empty() ? light_ : heavy_;
    const std::size_t flow = first.front();
    first.pop_front();
    return flow;
  }
  std::vector<std::size_t> pop_all() {
    std::vector<std::size_t> flows;
    while (!empty()) flows.push_back(pop());
    return flows;
  }

 private:
  std::deque<std::size_t> heavy_;
  std::deque<std::size_t> light_;
};

struct Routes {
  Ways ways;
  std::vector<Link> bottlenecks;
  Duration time_for_relays{};
};

struct Rules {
  bool borrow = false;
  bool may_add_forwarders = true;
  std::size_t most_fights = kMostFights;
};

class Router {
 public:
  Router(const CommTopology& topology, const Demand& demand, Rules rules)
      : topology_(topology),
        adjacency_(topology.map),
        demand_(demand),
        flows_(demand.flows),
        rules_(rules),
        ways_(flows_.size()),
        users_(adjacency_.links(), flows_.size()),
        fights_(adjacency_.links()),
        congestion_(topology, demand) {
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

  // Gives every flow a way, as if no link were slow.
  void negotiate() {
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

  double seconds() const { return congestion_.load().fullest().seconds(); }
  bool may_have_evicted_too_much() const {
    using Kind = Resource::Kind;
    const ResourceLoad network = congestion_.load().fullest({Kind::machine_out, Kind::machine_in});
    return has_evicted_ &&
           network.seconds() > kWorthAnotherLayout * congestion_.seconds_when_full();
  }

  // Then spares the slow links.
  Routes finish() && {
    if (topology_.map.rates().slow_links().empty()) return {std::move(ways_)};
    return relieve_slow_links();
  }

 private:
  // A flow while slow links are relieved. It is whole, and its own only part, until it is split.
  struct Parts {
    std::vector<std::size_t> flows;
    std::vector<std::size_t> followers;  // Whole flows that will go the same ways.
    std::size_t price = 0;               // That the last search found.
    std::size_t fights = 0;
  };
  struct Offer {
    std::size_t price = SIZE_MAX;
    Route route;
    bool relayed = false;
  };

  // The parts are flows of their own until the end, so they negotiate like any other.
  Routes relieve_slow_links() {
    const double least = congestion_.aim_at_least_time(demand_.packet_bytes);
    const Load& load = congestion_.load();
    double before = least;
    std::vector<Link> bottlenecks;
    for (const auto& [link, share] : topology_.map.rates().slow_links()) {
      const double seconds = load.fullest(link).seconds();
      if (seconds > least) bottlenecks.push_back(link);
      before = std::max(before, seconds);
    }
    const StepBudget budget(adjacency_.shape().size());
    first_ways_ = ways_;
    const std::vector<std::size_t> flows = held_up_flows(budget);
    if (flows.empty() && !budget.is_spent()) return {std::move(ways_)};
    split(flows, budget);
    while (!waiting_.empty() && !budget.is_spent()) take_cheapest_way(waiting_.pop());
    if (budget.is_spent()) return {std::move(first_ways_), std::move(bottlenecks)};

    const double after = load.fullest().seconds();
    if (std::min(before, after) < kWorthAnotherLayout * least) bottlenecks.clear();
    return {after > before ? std::move(first_ways_) : joined_ways(), std::move(bottlenecks)};
  }

  // Those that pay more for a slow link than a way round it could cost, which is three hops and two
  // relays if all have room. The heaviest is first.
  std::vector<std::size_t> held_up_flows(const StepBudget& budget) {
    const std::size_t way_round = 3 + 2 * congestion_.price_of_stop();
    std::vector<std::size_t> held_up;
    std::vector<bool> is_held_up(flows_.size());
    for (const auto& [link, share] : topology_.map.rates().slow_links()) {
      for (const auto& [tail, head] : {link, Link(link.second, link.first)}) {
        const std::optional<Direction> hop = adjacency_.direction(tail, head);
        if (!hop) continue;
        for (const std::size_t flow : users_.of(link_index(tail, *hop))) {
          if (budget.is_spent()) return {};
          if (is_held_up[flow]) continue;
          congestion_.remove(flows_[flow], ways_[flow]);
          is_held_up[flow] = price(flow, tail, *hop) > way_round;
          if (is_held_up[flow]) held_up.push_back(flow);
          congestion_.add(flows_[flow], ways_[flow]);
        }
      }
    }
    std::ranges::stable_sort(held_up, std::greater(),
                             [&](std::size_t flow) { return flows_[flow].bytes; });
    return held_up;
  }

  // Flows with the same ends are split as one, and the first stands for all. Otherwise each might
  // get a slow path to itself. Those would not add up if the flows ran at different times, as sums
  // and their totals may.
  void split(const std::vector<std::size_t>& flows, const StepBudget& budget) {
    std::map<Link, std::size_t> leaders;
    for (const std::size_t flow : flows) {
      if (budget.is_spent()) return;
      lift(flow);
      const std::size_t leader =
          leaders.try_emplace({flows_[flow].from, flows_[flow].to}, flow).first->second;
      if (leader == flow) continue;
      flows_[leader].bytes += flows_[flow].bytes;
      parts_of(leader).followers.push_back(flow);
    }
    for (const std::size_t flow : flows) {
      if (leaders.at({flows_[flow].from, flows_[flow].to}) == flow) divide(flow);
    }
  }

  // No part is less than a packet.
  void divide(std::size_t flow) {
    wait(flow);
    const std::size_t count =
        std::clamp<std::size_t>(flows_[flow].bytes / demand_.packet_bytes, 1, kParts);
    flows_[flow].bytes /= count;
    for (Parts& parts = parts_of(flow); parts.flows.size() < count;) {
      parts.flows.push_back(flows_.size());
      flows_.push_back(flows_[flow]);
      wholes_.push_back(flow);
      wait(parts.flows.back());
    }
    ways_.resize(flows_.size());
  }

  std::size_t whole_of(std::size_t flow) const {
    return flow < demand_.flows.size() ? flow : wholes_[flow - demand_.flows.size()];
  }

  Parts& parts_of(std::size_t flow) {
    const std::size_t whole = whole_of(flow);
    Parts& parts = parts_[whole];
    if (parts.flows.empty()) parts.flows = {whole};
    return parts;
  }

  void take_cheapest_way(std::size_t flow) {
    const Demand::Ends& ends = flows_[flow];
    Parts& parts = parts_of(flow);
    const bool may_fight = !gives_way(flow) && parts.fights < kMostFights;
    const AdjacencyTable::Toll detour = detour_toll(flow, may_fight);
    const AdjacencyTable::Toll relay =
        relay_toll(flow, first_ways_[whole_of(flow)].route.hops() + kMostExtraHops);
    Offer best;
    const auto consider = [&](const std::optional<Route>& route, bool relayed) {
      std::size_t price = 0;
      if (!route) return;
      take_steps(route->hops());
      adjacency_.follow(ends.from, *route, [&](NodeId tail, Direction hop) {
        price = add_prices(price, (relayed ? relay : detour)(tail, hop).value());
      });
      if (price < best.price) best = {price, *route, relayed};
    };
    for (const std::size_t part : parts.flows) {
      const FlowRoute& way = ways_[part];
      if (!way.route.empty() && way.route != best.route) consider(way.route, way.relayed);
    }
    if (best.price > kRiseToSearchAgain * parts.price) {
      consider(adjacency_.cheapest_route(ends.from, ends.to, relay, best.price - 1), true);
      if (rules_.borrow)
        consider(adjacency_.cheapest_route(ends.from, ends.to, detour, best.price - 1), false);
      parts.price = best.price;
    }
    const std::size_t waiting = waiting_.size();
    seize(flow, std::move(best.route), best.relayed);
    parts.fights += waiting_.size() > waiting ? 1 : 0;
  }

  Ways joined_ways() {
    for (const auto& [whole, parts] : parts_) {
      std::vector<FlowRoute> of_parts;
      of_parts.reserve(parts.flows.size());
      for (const std::size_t part : parts.flows) of_parts.push_back(ways_[part]);
      const FlowRoute joined = joined_way(of_parts);
      const auto follow_paths = [&](std::size_t flow) {
        FlowRoute& way = ways_.own(flow);
        way = {joined.route, joined.relayed, way.goes_on_with, joined.split};
      };
      follow_paths(whole);
      std::ranges::for_each(parts.followers, follow_paths);
    }
    ways_.resize(demand_.flows.size());
    return std::move(ways_);
  }

  bool gives_way(std::size_t flow) const {
    const Demand::Ends& ends = demand_.flows[whole_of(flow)];
    return ends.light || ends.bytes * kTimesLessToGiveWay < most_bytes_;
  }

  void take_own_link(std::size_t flow) {
    const Demand::Ends& ends = flows_[flow];
    if (ends.from == ends.to) return;
    const std::optional<Direction> hop = adjacency_.direction(ends.from, ends.to);
    if (hop && rivals_toll(ends.from, ends.from, *hop) == 0) {
      take_hop(flow, *hop);
    } else {
      wait(flow);
    }
  }

  void wait(std::size_t flow) { waiting_.push(flow, gives_way(flow)); }

  void relay_all(const StepBudget& budget) {
    const std::vector<std::size_t> far = waiting_.pop_all();
    std::vector<Route> routes = spread_relays(adjacency_, demand_, far, congestion_, budget);
    for (std::size_t i = 0; i < far.size(); ++i)
      routes[i].empty() ? wait(far[i]) : take(far[i], std::move(routes[i]), true);
  }

  // Once nobody borrows, every link has only its own node's port to serve. So the flows that have a
  // way keep it as relays, and the rest take a shortest one without looking at each other.
  void relay_plainly() {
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

  AdjacencyTable::Toll detour_toll(std::size_t flow, bool may_fight) const {
    return [=, this](NodeId tail, Direction hop) -> std::optional<std::size_t> {
      const std::size_t rivals = rivals_toll(flows_[flow].from, tail, hop);
      if (rivals > (may_fight ? kTollForHeavyFlow : 0)) return {};
      const std::size_t fights = fights_[link_index(tail, hop)];
      return price(flow, tail, hop) + fights + rivals * (1 + fights);
    };
  }

  bool take_detour(std::size_t flow, bool may_fight) {
    const Demand::Ends& ends = flows_[flow];
    std::optional<Route> route =
        adjacency_.cheapest_route(ends.from, ends.to, detour_toll(flow, may_fight));
    if (route) seize(flow, std::move(*route), false);
    return route.has_value();
  }

  // A relay sends only over its ports' own links, so it can always have them, and keeps them. But
  // it takes one back from a borrower only if there is no other way.
  AdjacencyTable::Toll relay_toll(std::size_t flow, std::size_t most_hops = SIZE_MAX) const {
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

  void take_relay(std::size_t flow) {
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
  bool find_forwarder(std::size_t flow) {
    Demand::Ends& ends = flows_[flow];
    take_steps(flows_.size() / kFlowsLookedAtInAStep);
    const auto heavy = std::ranges::find_if(flows_, [&](const Demand::Ends& other) {
      return !other.light && other.to == ends.to && other.from != ends.from;
    });
    if (!ends.light || ways_[flow].goes_on_with || heavy == flows_.end()) return false;
    ways_.own(flow).goes_on_with = heavy - flows_.begin();
    ends.to = heavy->from;
    wait(flow);
    return true;
  }

  std::size_t price(std::size_t flow, NodeId tail, Direction hop) const {
    return congestion_.price_of_link(tail, hop, adjacency_.head(tail, hop), flows_[flow].bytes);
  }
  bool is_relayed(std::size_t flow) const { return ways_.has_own(flow) && ways_[flow].relayed; }
  NodeId port(std::size_t flow, NodeId tail) const {
    return is_relayed(flow) ? tail : flows_[flow].from;
  }
  LinkUsers::Claim claim(std::size_t flow, NodeId tail) const {
    const std::size_t unless_relayed = gives_way(flow) ? kTollForLightFlow : kTollForHeavyFlow;
    return {port(flow, tail),
            static_cast<std::uint32_t>(is_relayed(flow) ? kTollForRelay : unless_relayed)};
  }

  // For the worst of the flows that would have to leave the link to `sender`.
  std::size_t rivals_toll(NodeId sender, NodeId tail, Direction hop) const {
    std::size_t toll = 0;
    users_.for_each(link_index(tail, hop), [&](std::size_t /*flow*/, LinkUsers::Claim claim) {
      if (claim.port != sender) toll = std::max<std::size_t>(toll, claim.toll);
    });
    return toll;
  }

  void seize(std::size_t flow, Route route, bool relayed) {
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
  void take_hop(std::size_t flow, Direction hop) {
    ways_.set_hop(flow, hop);
    users_.add(link_index(flows_[flow].from, hop), flow, claim(flow, flows_[flow].from));
    congestion_.add(flows_[flow], hop);
  }

  void take(std::size_t flow, Route route, bool relayed) {
    FlowRoute& way = ways_.own(flow);
    way.relayed = relayed && route.hops() > 1;
    way.route = std::move(route);
    adjacency_.follow(flows_[flow].from, way.route, [&](NodeId tail, Direction hop) {
      users_.add(link_index(tail, hop), flow, claim(flow, tail));
    });
    congestion_.add(flows_[flow], way);
  }

  void evict(std::size_t flow) {
    lift(flow);
    wait(flow);
    has_evicted_ = true;
  }

  void lift(std::size_t flow) {
    adjacency_.follow(flows_[flow].from, ways_[flow].route, [&](NodeId tail, Direction hop) {
      users_.remove(link_index(tail, hop), flow);
    });
    congestion_.remove(flows_[flow], ways_[flow]);
    ways_.own(flow).route = {};
  }

  const CommTopology& topology_;
  AdjacencyTable adjacency_;
  const Demand& demand_;
  std::vector<Demand::Ends> flows_;  // A flow that gets a forwarder ends there.
  std::size_t most_bytes_ = 0;       // Of any one flow.
  Rules rules_;
  Ways ways_;
  LinkUsers users_;
  std::vector<std::uint32_t> fights_;  // By link.
  Congestion congestion_;
  Waiting waiting_;
  bool has_evicted_ = false;

  // While slow links are relieved.
  Ways first_ways_;                     // As they were before.
  std::map<std::size_t, Parts> parts_;  // By the whole flow.
  std::vector<std::size_t> wholes_;     // Of the parts that follow the demand's flows.
};

// A flow that takes links from others pays a toll for each, and cannot see what they will all add
// to a network together. A ring that closes over its own row may so push a whole row of light flows
// into the next machine. If a network ends up overloaded, routes without fights get a try too.
Routes negotiated(const CommTopology& topology, const Demand& demand, Rules rules) {
  Router router(topology, demand, rules);
  router.negotiate();
  if (!router.may_have_evicted_too_much()) return std::move(router).finish();
  rules.most_fights = 0;
  Router peaceful(topology, demand, rules);
  peaceful.negotiate();
  return std::move(peaceful.seconds() < router.seconds() ? peaceful : router).finish();
}

Routes route(const CommTopology& topology, const Demand& demand, Rules rules) {
  Routes routes = negotiated(topology, demand, rules);
  if (!rules.borrow && demand.splits_relays)
    routes.time_for_relays = split_relays(topology, demand, routes.ways);
  return routes;
}

// Flows between neighbours have nothing to negotiate. That is most plans, including those made
// afresh for each new root or set of block sizes. Nothing if any flow needs more.
std::optional<Ways> ways_between_neighbours(const Map& map, const Demand& demand) {
  const auto goes_far = [](const auto& chosen) { return chosen.second.hops() > 1; };
  if (!demand.laid.empty() || std::ranges::any_of(demand.chosen, goes_far)) return std::nullopt;
  const bool has_slow_links = !map.rates().slow_links().empty();
  Ways ways(demand.flows.size());
  for (std::size_t flow = 0; flow < ways.size(); ++flow) {
    const Demand::Ends& ends = demand.flows[flow];
    if (ends.from == ends.to) continue;
    const std::optional<Direction> hop = map.shape().direction(ends.from, ends.to);
    if (!hop || map.is_cut(ends.from, *hop)) return std::nullopt;
    if (has_slow_links && map.rates().of({ends.from, ends.to}) != gridcast::Share::full)
      return std::nullopt;
    ways.set_hop(flow, *hop);
  }
  return ways;
}

}  // namespace

Routing::Routing(const CommTopology& topology, const Demand& demand, bool borrow) {
  if (std::optional<Ways> ways = ways_between_neighbours(topology.map, demand)) {
    ways_ = std::move(*ways);
    return;
  }
  Routes routes = route(topology, demand, {.borrow = borrow});
  take_ways(std::move(routes.ways));
  bottlenecks_ = std::move(routes.bottlenecks);
  time_for_relays_ = routes.time_for_relays;
}

std::optional<Routing> Routing::between_neighbours(const Map& map, const Demand& demand) {
  std::optional<Ways> ways = ways_between_neighbours(map, demand);
  if (!ways) return std::nullopt;
  Routing routing;
  routing.ways_ = std::move(*ways);
  return routing;
}

Routing Routing::moved_to(const CommTopology& topology, Demand demand, bool borrow) const {
  for (std::size_t flow = 0; flow < ways_.size(); ++flow) {
    if (const auto other = ways_[flow].goes_on_with)
      demand.flows[flow].to = demand.flows[*other].from;
  }
  Routes routes = route(topology, demand, {.borrow = borrow, .may_add_forwarders = false});
  Ways& ways = routes.ways;
  for (std::size_t flow = 0; flow < ways_.size(); ++flow) {
    if (const auto other = ways_[flow].goes_on_with) ways.own(flow).goes_on_with = other;
  }
  Routing moved;
  moved.take_ways(std::move(ways));
  moved.time_for_relays_ = routes.time_for_relays;
  return moved;
}

void Routing::take_ways(Ways ways) {
  const auto borrows = [](const auto& way) { return !way.relayed && way.route.hops() > 1; };
  ways_ = std::move(ways);
  for (std::size_t flow = 0; flow < ways_.size(); ++flow) {
    if (!ways_.has_own(flow)) continue;
    const FlowRoute& way = ways_[flow];
    has_forwarders_ |= way.goes_on_with.has_value();
    relayed_flows_ += way.relayed || std::ranges::any_of(way.split, &SplitPath::relayed) ? 1 : 0;
    borrows_links_ |= borrows(way) || std::ranges::any_of(way.split, borrows);
  }
}

}  // namespace gridcast::plan
