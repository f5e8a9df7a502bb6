// The setting `spares` as text.
#pragma once

#include <functional>
#include <string>

#include "grid/map.hpp"
#include "grid/placement.hpp"

namespace gridcast::config {

// "3" is the last three nodes, "row" the last row, "column" the last of each row, "row+column"
// both, and "5,77" or "5," a list. Throws std::invalid_argument.
Holders parse_spares(std::string_view text, const Shape& shape);
std::string spares_text(const Holders& holders, const Shape& shape);

// Throws std::invalid_argument unless a job can begin with these spares and dead nodes.
void check_spares(const Map& first_map);

// Empty, unless the job has spares and several machines, and one of those holds the ranks of more
// nodes than the others have spares. `name_of` takes that machine's first node.
std::string warning_of_few_spares(const Map& first_map, const Placement& machines,
                                  const std::function<std::string(NodeId)>& name_of);

}  // namespace gridcast::config
