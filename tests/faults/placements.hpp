#pragma once

#include "grid/placement.hpp"

namespace gridcast::faults {

// One machine for six seeds in ten. The others get blocks, a launcher's shares, round robin or
// nodes at random, on machines of various rates. It has a random stream of its own, so a seed's
// other draws do not depend on it.
Placement draw_placement(std::uint64_t seed, const Shape& shape, const LinkSpeed& speed);

}  // namespace gridcast::faults
