// Shortest paths over a map from one node: a breadth-first spanning tree.
#pragma once

#include <vector>

#include "grid/map.hpp"
#include "grid/route.hpp"

namespace gridcast {

// Ties break the same way on every node. On a healthy grid, paths take the source's column and then
// a row.
class Paths {
 public:
  Paths(const Map& map, NodeId source);

  NodeId source() const { return order_.front(); }
  // The nodes in reach, nearest first.
  const std::vector<NodeId>& order() const { return order_; }
  bool reaches(NodeId node) const { return entries_[index(node)].distance >= 0; }
  int distance(NodeId node) const { return entries_[index(node)].distance; }
  // The next node toward the source, and the direction of the hop from there to `node`.
  NodeId parent(NodeId node) const { return entries_[index(node)].parent; }
  Direction last_hop(NodeId node) const { return entries_[index(node)].last_hop; }
  // From an ancestor of `to`, or from the source.
  Route route(NodeId from, NodeId to) const;
  Route route(NodeId to) const { return route(source(), to); }

 private:
  struct Entry {
    int distance = -1;
    NodeId parent{};
    Direction last_hop{};
  };

  std::vector<Entry> entries_;
  std::vector<NodeId> order_;
};

}  // namespace gridcast
