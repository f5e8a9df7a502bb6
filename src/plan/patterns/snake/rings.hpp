// Closed walks that run along the rows, meet every member once, and take no link twice.
#pragma once

#include <vector>

#include "plan/adjacency_table.hpp"
#include "plan/patterns/oriented_grid.hpp"

namespace gridcast::plan {

struct Stop {
  NodeId node{};
  Route leg;  // To the next stop.
};
using Ring = std::vector<Stop>;

// Even rows run east and odd rows west, so a leg can step around a hole, or later a cut, against
// the traffic of the next row.
enum class RowRings : std::uint8_t {
  // A ring for each row of a torus, or for each pair of rows where they cannot wrap round.
  stacked,
  // One ring that snakes through all the rows, and comes back up the first column.
  single,
};

// From north to south. The wiring must join the members, and no others.
std::vector<Ring> trace_rings(const AdjacencyTable& adjacency, const std::vector<NodeId>& members,
                              const OrientedGrid& frame, RowRings coil);

}  // namespace gridcast::plan
