// Which machine runs which node.
#pragma once

#include <vector>

#include "grid/shape.hpp"

namespace gridcast::launch {

// The machine of each node, by NodeId. Long collectives move nearly all their bytes along rows, so
// a machine gets whole rows where the numbers allow. journal/placement.md has the figures.
std::vector<std::size_t> place(const Shape& shape, std::size_t machines);

}  // namespace gridcast::launch
