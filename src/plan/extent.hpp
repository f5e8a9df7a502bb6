// How far the members reach across the grid, which says how deep a layout must be without laying
// it.
#pragma once

#include <vector>

#include "grid/shape.hpp"

namespace gridcast::plan {

// Holes and cuts make a layout deeper, and hardly ever shallower. So what an algorithm would need
// on a whole grid of the same extent serves as its `least_cost`.
class Extent {
 public:
  Extent(const Shape& shape, const std::vector<NodeId>& members);

  // Whether the members are all but an eighth of a grid that is at least 4 wide.
  bool fills_grid() const { return fills_grid_; }
  // From any member, some other is at least this many hops away.
  double least_radius() const { return least_radius_; }
  // The same from this one, along the row and the column, were nothing damaged.
  double least_reach(NodeId member) const;

 private:
  Shape shape_;
  bool fills_grid_ = false;
  double hops_saved_by_holes_ = 0;
  double least_radius_ = 0;
};

}  // namespace gridcast::plan
