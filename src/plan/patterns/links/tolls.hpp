// Counts trees on the links of the real map, and prices routes as congestion.hpp does with bytes.
#pragma once

#include "plan/adjacency_table.hpp"

namespace gridcast::plan::links {

class Tolls {
 public:
  // So many trees fill a link. `totals` are those that are still to come into every member by
  // trees of their own. With `both_ways`, they come back along the same routes instead.
  Tolls(const Map& map, double full, bool both_ways, double totals);

  const AdjacencyTable& adjacency() const { return adjacency_; }
  int on_link(NodeId tail, Direction hop) const { return on_link_[link_index(tail, hop)]; }
  void add(NodeId from, const Route& route, int trees);

  // The edge's own links, if they still lead straight to the parent, at the full rate, and past no
  // spare that has its own bytes to move now.
  std::optional<Route> straight(NodeId from, Direction way, NodeId to) const;
  // These three are for one tree more. Prices are in hops.
  Route cheapest(NodeId from, NodeId to) const;
  std::size_t price(NodeId from, const Route& route) const;
  std::size_t price_of_entering(NodeId node) const;

 private:
  std::size_t toll(NodeId tail, Direction hop, bool enters) const;
  double share(NodeId tail, Direction hop) const;
  double added_strain(double trees, double share) const;
  double strain_of_entering(NodeId node) const;

  const Map& map_;
  AdjacencyTable adjacency_;
  double full_;
  bool both_ways_;
  double totals_;
  std::vector<int> on_link_;
  std::vector<int> into_node_;
};

}  // namespace gridcast::plan::links
