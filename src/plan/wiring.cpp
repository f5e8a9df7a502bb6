#include "plan/wiring.hpp"

#include <queue>

namespace gridcast::plan {

Wiring::Wiring(const Map& map) : shape_(map.shape()), heads_(shape_.size() * kDirections.size()) {
  for (std::size_t i = 0; i < heads_.size(); ++i) heads_[i] = node_id(i / kDirections.size());
  for (std::size_t i = 0; i < shape_.size(); ++i) {
    for (const Direction direction : {Direction::east, Direction::south}) {
      const std::optional<NodeId> head = map.across(node_id(i), direction);
      if (!head) continue;
      heads_[link_index(node_id(i), direction)] = *head;
      heads_[link_index(*head, opposite(direction))] = node_id(i);
    }
  }
}

std::optional<Direction> Wiring::direction(NodeId from, NodeId to) const {
  for (const Direction hop : kDirections) {
    if (across(from, hop) == to) return hop;
  }
  return std::nullopt;
}

std::optional<Route> Wiring::cheapest_route(NodeId from, NodeId to, const Toll& toll) const {
  using Reached = std::pair<std::size_t, NodeId>;
  std::vector<std::size_t> costs(shape_.size(), SIZE_MAX);
  std::vector<Direction> way_back(shape_.size());
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> frontier;
  costs[index(from)] = 0;
  frontier.emplace(0, from);
  while (!frontier.empty() && frontier.top().second != to) {
    const auto [cost, node] = frontier.top();
    frontier.pop();
    if (cost > costs[index(node)]) continue;
    for (const Direction hop : kDirections) {
      const std::optional<NodeId> next = across(node, hop);
      if (!next || costs[index(*next)] <= cost) continue;
      const std::optional<std::size_t> price = toll(node, hop);
      if (!price || costs[index(*next)] <= cost + *price) continue;
      costs[index(*next)] = cost + *price;
      way_back[index(*next)] = opposite(hop);
      frontier.emplace(cost + *price, *next);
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
