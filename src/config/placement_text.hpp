// A placement as people write it, and as it goes into a variable or a result.
//
//   rows, columns, nodes   one of those on each machine
//   32                     so many machines, with the shares that the launcher would give them
//   4x8                    a block of 4 rows and 8 columns on each machine
//   0,0,1,1,0,2            each node's machine, in node order. In such a list
//     2:16                   is machine 2 for 16 nodes,
//     0-31                   is 0,1,2 and so on, and 0-31:16 gives each of them 16 nodes,
//     ...                    at the end repeats the list until every node has a machine.
//   found:32               any of those, as a launcher passes it on. It decides no sum's order.
#pragma once

#include <string>
#include <string_view>

#include "grid/placement.hpp"

namespace gridcast::config {

// Throws std::invalid_argument. The machines have the default rate.
Placement parse_placement(std::string_view text, const Shape& shape);

// Reads back as the same machines, and is the same however they were written.
std::string placement_text(const Placement& placement, const Shape& shape);

}  // namespace gridcast::config
