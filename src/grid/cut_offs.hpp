// What the loss of one row, column or machine takes with it.
//
// The nodes that it cuts off from the majority are left out too, and forget their checkpoints:
//
//     o o o o    cut off
//     x x x x    lost
//     . . . .
//     . . . .    the majority
//     . . . .
//
// On a whole torus no row or column does that, but earlier deaths and cuts can make a mesh of it.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <initializer_list>

#include "grid/map.hpp"
#include "grid/placement.hpp"

namespace gridcast {

class CutOffs {
 public:
  // Any one "machine" of any of these placements may be lost.
  CutOffs(const Map& map, std::initializer_list<Placement> placements);

  // How many losses take both nodes. One that cuts nobody off, or only a part of what another does,
  // is not counted. So a whole mesh has four at most, one for each edge.
  int that_take(NodeId one, NodeId other) const;

 private:
  std::vector<boost::dynamic_bitset<>> losses_;  // Each by node.
};

}  // namespace gridcast
