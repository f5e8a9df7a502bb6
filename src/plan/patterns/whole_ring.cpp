#include "plan/patterns/whole_ring.hpp"

#include <algorithm>

#include "grid/paths.hpp"
#include "plan/patterns/buckets.hpp"

namespace gridcast::plan {

Chain::Chain(const PlanContext& context, NodeId start) {
  const Walk walk(context, start);
  const std::vector<NodeId>& order = walk.order();
  edges.reserve(order.size());
  for (std::size_t i = 1; i < order.size(); ++i) {
    Route route = walk.route(order[i - 1], order[i]);
    const bool is_far = route.hops() > 1;
    hops += route.hops();
    edges.push_back({order[i - 1], order[i], is_far && context.may_borrow() ? route : Route()});
  }
}

Cost Chain::cost(const Problem& problem) const {
  return {.port_bytes = static_cast<double>(problem.bytes),
          .depth = static_cast<double>(edges.size()),
          .hops = static_cast<double>(hops),
          .borrows = true};
}

// A leg that goes back along the walk crosses routers, which add only their latencies.
Cost WholeRing::cost(const PlanContext& context, const Problem& problem) const {
  Cost cost = bucket_cost(lattice, context, problem);
  const auto legs = static_cast<double>(context.members().size());
  cost.hops += cost.hidden_hops * std::max(static_cast<double>(hops) / legs - 1, 0.0);
  return cost;
}

// Routing finds the way back to the start: at worst, the rest of the walk is still free.
WholeRing::WholeRing(const PlanContext& context) {
  const NodeId start = context.members().front();
  const Chain chain(context, start);
  Line ring{.nodes = {start}, .kind = Line::Kind::forward};
  for (const Edge& edge : chain.edges) {
    ring.nodes.push_back(edge.child);
    ring.routes.push_back(edge.route);
  }
  ring.routes.emplace_back();
  const int way_back = Paths(context.map(), start).distance(ring.nodes.back());
  hops = chain.hops + way_back;
  lattice = Lattice({std::move(ring)}, false);
}

}  // namespace gridcast::plan
