// The inputs of an exact sum, which have a closed form that shares no code with the library's.
//
// A rank's first element is a 53-bit integer of its own, times a power of two. The rest are pairs
// that cancel, from all over the range of doubles, so that any rounding on the way would show.
#pragma once

#include "bench/rank/inputs.hpp"

namespace gridcast::bench {

void fill_for_exact_sum(std::span<std::byte> bytes, std::uint64_t key, Rank rank);
bool is_exact_sum(std::span<const std::byte> bytes, std::uint64_t key, std::span<const Rank> ranks);

}  // namespace gridcast::bench
