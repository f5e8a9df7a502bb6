#include "plan/whole_ring.hpp"

#include <algorithm>

#include "grid/paths.hpp"
#include "plan/buckets.hpp"

namespace gridcast::plan {

Chain::Chain(const Ground& ground, NodeId start) {
  const Walk walk(ground, start);
  const std::vector<NodeId>& order = walk.order();
  edges.reserve(order.size());
  for (std::size_t i = 1; i < order.size(); ++i) {
    Route route = walk.route(order[i - 1], order[i]);
    const bool is_far = route.hops() > 1;
    hops += route.hops();
    edges.push_back({order[i - 1], order[i], is_far && ground.may_borrow() ? route : Route()});
  }
}

Cost Chain::cost(const Problem& problem) const {
  return {.port_bytes = static_cast<double>(problem.bytes),
          .depth = static_cast<double>(edges.size()),
          .hops = static_cast<double>(hops),
          .borrows = true};
}

// A leg that goes back along the walk crosses routers, which add only their latencies.
Cost WholeRing::cost(const Ground& ground, const Problem& problem) const {
  Cost cost = bucket_cost(lattice, ground, problem);
  const auto legs = static_cast<double>(ground.members().size());
  cost.hops += cost.hidden_hops * std::max(static_cast<double>(hops) / legs - 1, 0.0);
  return cost;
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
  lattice = Lattice({std::move(ring)}, false);
}

}  // namespace gridcast::plan
