// Routes that need no search: along the row and then the column, or the other way about.
#pragma once

#include <array>

#include "plan/adjacency_table.hpp"

namespace gridcast::plan {

// The shorter way along one row or one column.
struct Leg {
  Direction direction{};
  std::size_t hops = 0;
};

// The row's leg, and the column's.
std::array<Leg, 2> legs_between(const Shape& shape, NodeId from, NodeId to);

// With the row first, and with the column first. Either may cross damage. If all nodes have the
// same pattern of peers and all take the first, every port relays the same number of bytes.
std::array<Route, 2> plain_routes(const Shape& shape, NodeId from, NodeId to);

// With four ports, a trade of so many packets takes both, if they differ and both work.
inline constexpr std::size_t kPacketsToSplit = 4;
std::optional<std::array<Route, 2>> both_plain_routes(const AdjacencyTable& adjacency, NodeId from,
                                                      NodeId to);

}  // namespace gridcast::plan
