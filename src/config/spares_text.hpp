// The setting `spares` as text.
#pragma once

#include <span>
#include <string>

#include "grid/map.hpp"

namespace gridcast::config {

// "3" is the last three nodes, "column" the last of each row, and "5,77" or "5," a list.
// Throws std::invalid_argument.
Holders parse_spares(std::string_view text, const Shape& shape);
std::string spares_text(const Holders& holders, const Shape& shape);

// Throws std::invalid_argument unless a job can begin with these spares and dead nodes.
void check_spares(const Map& first_map);

}  // namespace gridcast::config
