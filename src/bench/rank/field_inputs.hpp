// Any amount of new, realistic values from a user's array, which is never simply repeated.
//
// A vector is made of stretches, each longer than a packet, which begin at drawn places in the
// array. Land keeps its bits. Water is scaled by its stretch's drawn factor, and gets new low bits.
// So it is as smooth as the array and no smoother, and no two stretches have a value in common.
//
// A rank's term of a sum is a common vector times a smooth factor of its own, from 1 to 2. So all
// have one coast, and a lost or doubled term shows at every wet element. With `own_part`, the
// factor is 1 in the rank's own slice and 0 elsewhere.
#pragma once

#include "bench/rank/inputs.hpp"

namespace gridcast::bench {

// As Inputs::fill() and Inputs::held_by().
void fill_from_field(const Inputs& inputs, std::span<std::byte> bytes, Rank rank,
                     std::size_t offset);
bool is_held_from_field(const Inputs& inputs, std::span<const std::byte> bytes,
                        std::span<const Rank> ranks, std::size_t offset);

}  // namespace gridcast::bench
