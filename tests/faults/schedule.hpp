// A seed stands for a grid, its settings, a program, and faults with the moments that they strike.
#pragma once

#include "trial.hpp"

namespace gridcast::faults {

Verdict run_schedule(std::uint64_t seed, std::ostream* story = nullptr);

}  // namespace gridcast::faults
