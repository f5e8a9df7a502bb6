#include "plan/whole_ring.hpp"

#include <algorithm>

#include "grid/paths.hpp"
#include "plan/buckets.hpp"

namespace gridcast::plan {
namespace {

// Allows for the legs that go back along the walk.
template <class Legs>
Cost with_legs(Cost cost, const Legs& legs, const Ground& ground) {
  cost.hops *= static_cast<double>(legs.hops) / std::max(1.0, ground.members().size() - 1.0);
  if (ground.may_borrow()) cost.longest_flow = static_cast<double>(legs.longest_leg);
  cost.joins_neighbours = legs.joins_neighbours;
  cost.relays.reset();
  if (!legs.joins_neighbours && !ground.may_borrow()) {
    cost.relays = {.flow_bytes = cost.port_bytes, .flows = 1};
  }
  return cost;
}

}  // namespace

Chain::Chain(const Ground& ground, NodeId start) {
  const Walk walk(ground, start);
  const std::vector<NodeId>& order = walk.order();
  edges.reserve(order.size());
  for (std::size_t i = 1; i < order.size(); ++i) {
    Route route = walk.route(order[i - 1], order[i]);
    const bool is_far = route.hops() > 1;
    hops += route.hops();
    longest_leg = std::max(longest_leg, route.hops());
    joins_neighbours &= !is_far;
    edges.push_back({order[i - 1], order[i], is_far && ground.may_borrow() ? route : Route()});
  }
}

Cost Chain::cost(const Ground& ground, const Problem& problem) const {
  const auto length = static_cast<double>(edges.size());
  const Cost pipeline{.port_bytes = static_cast<double>(problem.bytes),
                      .depth = length,
                      .hops = length,
                      .borrows = true};
  return with_legs(pipeline, *this, ground);
}

Cost WholeRing::cost(const Ground& ground, const Problem& problem) const {
  return with_legs(bucket_cost(lattice, ground, problem), *this, ground);
}

// Routing finds the way back to the start: at worst, the rest of the walk is still free.
WholeRing::WholeRing(const Ground& ground) {
  const NodeId start = ground.members().front();
  const Chain chain(ground, start);
  Line ring{.nodes = {start}, .kind = Line::Kind::forward};
  for (const Edge& edge : chain.edges) {
    ring.nodes.push_back(edge.child);
    ring.routes.push_back(edge.route);
  }
  ring.routes.emplace_back();
  const int way_back = Paths(ground.map(), start).distance(ring.nodes.back());
  hops = chain.hops + way_back;
  longest_leg = std::max<std::size_t>(chain.longest_leg, way_back);
  joins_neighbours = chain.joins_neighbours && way_back <= 1;
  lattice = Lattice({std::move(ring)}, false);
}

}  // namespace gridcast::plan
