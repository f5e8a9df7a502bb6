#include "plan/routing.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "grid/invariant.hpp"

namespace gridcast::plan {
namespace {

// Which port sends over each link.
class Links {
 public:
  explicit Links(const Map& map)
      : map_(map), ports_(4 * map.shape().size(), kFree), visits_(map.shape().size()) {}

  bool is_open(NodeId tail, Direction hop, NodeId port) const {
    const NodeId owner = ports_[4 * index(tail) + index(hop)];
    return owner == kFree || owner == port;
  }
  void claim(NodeId tail, Direction hop, NodeId port) {
    ports_[4 * index(tail) + index(hop)] = port;
  }

  // Whether `holds(tail, hop)` for every link of the route, all of which must work.
  template <class Holds>
  bool all_of(NodeId from, const Route& route, Holds holds) const {
    for (const Direction hop : route.directions()) {
      const auto next = map_.across(from, hop);
      if (!next || !holds(from, hop)) return false;
      from = *next;
    }
    return true;
  }

  void claim(NodeId from, const Way& way) {
    all_of(from, way.route, [&](NodeId tail, Direction hop) {
      claim(tail, hop, way.relayed ? tail : from);
      return true;
    });
  }

  // The shortest route over links that are `usable(tail, hop)`.
  template <class Usable>
  std::optional<Route> search(Demand::Ends ends, Usable usable) {
    ++search_;
    visits_[index(ends.from)].search = search_;
    queue_.assign(1, ends.from);
    for (std::size_t next = 0; next < queue_.size(); ++next) {
      const NodeId tail = queue_[next];
      for (const Direction hop : kDirections) {
        const auto head = usable(tail, hop) ? map_.across(tail, hop) : std::nullopt;
        if (!head || visits_[index(*head)].search == search_) continue;
        visits_[index(*head)] = {search_, tail, hop};
        if (*head == ends.to) return trace(ends);
        queue_.push_back(*head);
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr NodeId kFree{UINT32_MAX};

  struct Visit {
    std::uint32_t search = 0;
    NodeId tail{};
    Direction hop{};
  };

  Route trace(Demand::Ends ends) const {
    Route back;
    for (NodeId node = ends.to; node != ends.from; node = visits_[index(node)].tail) {
      back.append(opposite(visits_[index(node)].hop));
    }
    return back.reversed();
  }

  const Map& map_;
  std::vector<NodeId> ports_;
  std::vector<Visit> visits_;
  std::vector<NodeId> queue_;
  std::uint32_t search_ = 0;
};

class Router {
 public:
  Router(const Map& map, const Demand& demand, bool borrow)
      : map_(map), demand_(demand), borrow_(borrow), links_(map) {}

  std::map<std::size_t, Way> route() && {
    take_chosen_routes();
    std::vector<std::size_t> waiting;
    for (std::size_t flow = 0; flow < demand_.flows.size(); ++flow) {
      if (!far_.contains(flow) && !take_own_link(flow)) waiting.push_back(flow);
    }
    std::erase_if(waiting, [&](std::size_t flow) { return borrow_ && take_detour(flow); });
    for (const std::size_t flow : waiting) take_relay(flow);
    if (borrow_ && !waiting.empty()) relay_whatever_meets_a_relay();
    return std::move(far_);
  }

 private:
  void take(std::size_t flow, Route route, bool relayed) {
    const bool is_far = route.hops() > 1;
    const Way& way = far_[flow] = {std::move(route), relayed && is_far};
    links_.claim(demand_.flows[flow].from, way);
  }

  void take_chosen_routes() {
    for (const auto& [flow, route] : demand_.chosen) {
      const auto any = [](NodeId, Direction) { return true; };
      if (links_.all_of(demand_.flows[flow].from, route, any)) take(flow, route, !borrow_);
    }
  }

  bool take_own_link(std::size_t flow) {
    const auto [from, to] = demand_.flows[flow];
    if (from == to) return true;
    const auto hop = map_.shape().direction(from, to);
    if (!hop || map_.is_cut(from, *hop) || !links_.is_open(from, *hop, from)) return false;
    links_.claim(from, *hop, from);
    return true;
  }

  bool take_detour(std::size_t flow) {
    const Demand::Ends ends = demand_.flows[flow];
    auto route = links_.search(
        ends, [&](NodeId tail, Direction hop) { return links_.is_open(tail, hop, ends.from); });
    if (route) take(flow, std::move(*route), false);
    return route.has_value();
  }

  // A relay needs links that nobody has borrowed. If there are none, it takes some back.
  void take_relay(std::size_t flow) {
    const Demand::Ends ends = demand_.flows[flow];
    auto route = links_.search(
        ends, [&](NodeId tail, Direction hop) { return links_.is_open(tail, hop, tail); });
    if (!route) route = links_.search(ends, [](NodeId, Direction) { return true; });
    GRIDCAST_ASSERT(route);
    take(flow, std::move(*route), true);
  }

  void relay_whatever_meets_a_relay() {
    Links relays(map_);
    for (const auto& [flow, way] : far_) {
      if (way.relayed || way.route.hops() == 1) relays.claim(demand_.flows[flow].from, way);
    }
    for (bool changed = true; std::exchange(changed, false);) {
      for (auto& [flow, way] : far_) {
        const NodeId from = demand_.flows[flow].from;
        const auto open = [&](NodeId tail, Direction hop) {
          return relays.is_open(tail, hop, from);
        };
        if (way.relayed || relays.all_of(from, way.route, open)) continue;
        way.relayed = changed = true;
        relays.claim(from, way);
      }
    }
  }

  const Map& map_;
  const Demand& demand_;
  bool borrow_;
  Links links_;
  std::map<std::size_t, Way> far_;
};

}  // namespace

Routing::Routing(const Map& map, const Demand& demand, bool borrow) : shape_(map.shape()) {
  for (auto& [flow, way] : Router(map, demand, borrow).route()) {
    relayed_flows_ += way.relayed ? 1 : 0;
    borrows_links_ |= !way.relayed && way.route.hops() > 1;
    far_.emplace(flow, std::move(way));
  }
}

Way Routing::way(NodeId from, NodeId to, std::size_t flow) const {
  if (const auto found = far_.find(flow); found != far_.end()) return found->second;
  if (from == to) return {};
  const auto hop = shape_.direction(from, to);
  GRIDCAST_ASSERT(hop);
  return {Route(*hop)};
}

}  // namespace gridcast::plan
