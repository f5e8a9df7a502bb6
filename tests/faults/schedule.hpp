// A seed stands for a grid, its settings, a program, and faults with the moments that they strike.
#pragma once

#include "trial.hpp"

namespace gridcast::faults {

// From this seed on, collectives are longer, and most faults trouble links in the middle of them.
inline constexpr std::uint64_t kFirstLinkSchedule = 1'000'000'000;

Verdict run_schedule(std::uint64_t seed, std::ostream* story = nullptr);

}  // namespace gridcast::faults
