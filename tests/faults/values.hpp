// The inputs of a recipe, and what must come of them. Nothing here uses the library's arithmetic.
#pragma once

#include "script.hpp"

namespace gridcast::faults {

// Whether SHRINKING_DATA is set. Inputs then have land and smooth water, and simulated nodes
// compress.
bool data_shrinks();
// Whether SHARED_BUFFERS is set. Most buffers and results are then the library's.
bool shares_buffers();

std::size_t element_size(const Recipe& recipe);

// Part of a rank's input, from `offset` bytes on.
void make_input(const Recipe& recipe, Rank rank, std::size_t offset, std::span<std::byte> into);
// Whether `result` is the members' inputs, each combined once, from `offset` bytes on. Floats may
// be off by their rounding, which is far less than a lost or doubled input.
bool is_reduction(const Recipe& recipe, const std::vector<Rank>& members, std::size_t offset,
                  std::span<const std::byte> result);
// The operation of a recipe with Op::custom.
Combine own_operation();

}  // namespace gridcast::faults
