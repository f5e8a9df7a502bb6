#include "plan/whole_ring.hpp"

#include <algorithm>

#include "grid/paths.hpp"

namespace gridcast::plan {

Chain::Chain(const Ground& ground, NodeId start) {
  const Walk walk(ground, start);
  const std::vector<NodeId>& order = walk.order();
  edges.reserve(order.size());
  for (std::size_t i = 1; i < order.size(); ++i) {
    Route route = walk.route(order[i - 1], order[i]);
    const bool is_far = route.hops() > 1;
    hops += route.hops();
    joins_neighbours &= !is_far;
    edges.push_back({order[i - 1], order[i], is_far && ground.may_borrow() ? route : Route()});
  }
}

// Routing finds the way back to the start: at worst, the rest of the walk is still free.
WholeRing::WholeRing(const Ground& ground) {
  const NodeId start = ground.members().front();
  const Chain chain(ground, start);
  Line ring{.nodes = {start}, .kind = Line::Kind::forward};
  for (const Edge& edge : chain.edges) {
    ring.nodes.push_back(edge.child);
    ring.routes.push_back(edge.route);
    longest_leg = std::max(longest_leg, edge.route.hops());
  }
  ring.routes.emplace_back();
  const int way_back = Paths(ground.map(), start).distance(ring.nodes.back());
  hops = chain.hops + way_back;
  joins_neighbours = chain.joins_neighbours && way_back <= 1;
  lattice = Lattice({std::move(ring)}, false);
}

}  // namespace gridcast::plan
