// A map's working links as a table, for searches that ask about each link many times.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "grid/map.hpp"
#include "grid/route.hpp"

namespace gridcast::plan {

// Numbers the directed links.
constexpr std::size_t link_index(NodeId tail, Direction direction) {
  return index(tail) * kDirections.size() + index(direction);
}
constexpr NodeId tail_of(std::size_t link) { return node_id(link / kDirections.size()); }
constexpr Direction direction_of(std::size_t link) {
  return kDirections[link % kDirections.size()];
}

std::size_t fewest_hops(const Shape& shape, NodeId from, NodeId to);  // Were nothing damaged.

// It stops at a ceiling, far above any one price. A sum that wrapped round would look cheap, and
// could lead a search in circles.
constexpr std::size_t add_prices(std::size_t one, std::size_t other) {
  return std::min(one + other, std::size_t{1} << 62U);
}

class AdjacencyTable {
 public:
  explicit AdjacencyTable(const Map& map);

  const Shape& shape() const { return shape_; }
  std::size_t links() const { return heads_.size(); }
  // The node itself, if the link does not work.
  NodeId head(NodeId node, Direction direction) const {
    return heads_[link_index(node, direction)];
  }
  std::optional<NodeId> across(NodeId node, Direction direction) const {
    const NodeId neighbour = head(node, direction);
    return neighbour == node ? std::nullopt : std::optional(neighbour);
  }
  std::optional<Direction> direction(NodeId from, NodeId to) const {
    for (const Direction hop : kDirections) {
      if (head(from, hop) == to && to != from) return hop;
    }
    return std::nullopt;
  }
  std::size_t fewest_hops(NodeId from, NodeId to) const {
    return plan::fewest_hops(shape_, from, to);
  }
  std::size_t fewest_hops(NodeId from, NodeId through, NodeId to) const {
    return fewest_hops(from, through) + fewest_hops(through, to);
  }

  // Lets a layout treat two nodes as neighbours, where a flow between them can cross routers.
  void bridge(NodeId tail, Direction direction, NodeId head) {
    heads_[link_index(tail, direction)] = head;
    heads_[link_index(head, opposite(direction))] = tail;
  }

  // Calls visit(tail, direction) for each hop. False, and stops, at a link that does not work.
  template <class Visit>
  bool follow(NodeId node, const Route& route, Visit visit) const {
    return route.all_hops([&](Direction hop) {
      const NodeId tail = std::exchange(node, head(node, hop));
      if (node != tail) visit(tail, hop);
      return node != tail;
    });
  }

  bool leads(NodeId from, const Route& route, NodeId to) const {
    return follow(from, route, [](NodeId, Direction) {}) && route.end(shape_, from) == to;
  }

  // What a hop costs, which is at least 1, or nothing if it is forbidden.
  using Toll = std::function<std::optional<std::size_t>(NodeId tail, Direction)>;
  // Nothing if there is none that costs `most` or less.
  std::optional<Route> cheapest_route(NodeId from, NodeId to, const Toll& toll,
                                      std::size_t most = SIZE_MAX) const;

 private:
  Shape shape_;
  std::vector<NodeId> heads_;
};

}  // namespace gridcast::plan
