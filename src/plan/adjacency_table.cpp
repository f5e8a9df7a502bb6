#include "plan/adjacency_table.hpp"

#include <algorithm>
#include <queue>
#include <tuple>

#include "plan/steps.hpp"

namespace gridcast::plan {

AdjacencyTable::AdjacencyTable(const Map& map)
    : shape_(map.shape()), heads_(shape_.size() * kDirections.size()) {
  for (std::size_t i = 0; i < shape_.size(); ++i) {
    std::ranges::copy(map.around(node_id(i)), &heads_[link_index(node_id(i), kDirections[0])]);
  }
}

std::size_t fewest_hops(const Shape& shape, NodeId from, NodeId to) {
  const auto along = [&](int offset, int size) {
    return shape.wrap ? std::min(std::abs(offset), size - std::abs(offset)) : std::abs(offset);
  };
  return along(shape.row(from) - shape.row(to), shape.rows) +
         along(shape.column(from) - shape.column(to), shape.columns);
}

// A* (Hart, Nilsson and Raphael, 1968). Of equal prospects, the one that has come furthest goes
// first. The prospect includes the cheapest last hop. Otherwise a search for a node whose links are
// all dear or taken would go through the whole grid first.
std::optional<Route> AdjacencyTable::cheapest_route(NodeId from, NodeId to, const Toll& toll,
                                                    std::size_t most) const {
  using Reached = std::tuple<std::size_t, std::size_t, NodeId>;  // The prospect, and what is left.
  constexpr std::size_t kNodesClearedInAStep = 64;
  if (from == to) return Route();
  std::size_t last_hop = SIZE_MAX;
  for (const Direction back : kDirections) {
    if (const std::optional<NodeId> tail = across(to, back))
      last_hop = std::min(last_hop, toll(*tail, opposite(back)).value_or(SIZE_MAX));
  }
  if (last_hop == SIZE_MAX) return std::nullopt;

  take_steps(1 + shape_.size() / kNodesClearedInAStep);
  std::vector<std::size_t> costs(shape_.size(), SIZE_MAX);
  std::vector<Direction> way_back(shape_.size());
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> frontier;
  costs[index(from)] = 0;
  const auto reach = [&](NodeId node) {
    const std::size_t left = node == to ? 0 : add_prices(fewest_hops(node, to) - 1, last_hop);
    if (costs[index(node)] + left <= most) frontier.emplace(costs[index(node)] + left, left, node);
  };
  reach(from);
  while (!frontier.empty() && std::get<NodeId>(frontier.top()) != to) {
    const auto [prospect, left, node] = frontier.top();
    const std::size_t cost = prospect - left;
    frontier.pop();
    if (cost > costs[index(node)]) continue;
    take_steps(kDirections.size());
    for (const Direction hop : kDirections) {
      const std::optional<NodeId> next = across(node, hop);
      if (!next || costs[index(*next)] <= cost) continue;
      const std::optional<std::size_t> price = toll(node, hop);
      if (!price || costs[index(*next)] <= add_prices(cost, *price)) continue;
      costs[index(*next)] = add_prices(cost, *price);
      way_back[index(*next)] = opposite(hop);
      reach(*next);
    }
  }
  if (frontier.empty()) return std::nullopt;

  Route back;
  for (NodeId node = to; node != from; node = heads_[link_index(node, way_back[index(node)])]) {
    back.append(way_back[index(node)]);
  }
  return back.reversed();
}

}  // namespace gridcast::plan
