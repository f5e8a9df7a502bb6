// Routes for an all-to-all round damage, with four ports. They follow from the map alone, so a node
// that knows only its own trades can find them.
//
// Plain routes would all pass a hole by the few links beside it. Here the members take turns to lay
// a tree of cheapest routes to all others, and a link costs more the more routes it already has.
#pragma once

#include "plan/adjacency_table.hpp"

namespace gridcast::plan {

class SpreadRoutes {
 public:
  // The work grows with the square of the nodes.
  static bool suit(const Map& map) { return !map.is_whole() && map.shape().size() <= 400; }

  SpreadRoutes(const Map& map, const std::vector<NodeId>& members);
  const Map& map() const { return map_; }
  Route route(NodeId from, NodeId to) const;

 private:
  struct Tree {
    std::vector<Direction> way_back;  // These two by node.
    std::vector<int> routes;          // That come in by that link.
  };

  Tree cheapest_tree(NodeId source, const std::vector<NodeId>& members, double full) const;
  void add(const Tree& tree, int times);

  Map map_;
  AdjacencyTable adjacency_;
  std::vector<Tree> trees_;  // By source.
  std::vector<int> load_;    // By link.
};

}  // namespace gridcast::plan
