// The faults of one careless job. Unlike launch::RandomFaults, these may outlast every timeout and
// take the majority away, for a while or for good.
#pragma once

#include "launch/faults/fault.hpp"
#include "sim/random.hpp"

namespace gridcast::careless {

// Short, so that a fault can outlast them in a job of a few seconds.
inline constexpr Duration kSuspicionTimeout = std::chrono::milliseconds(600);
inline constexpr Duration kIsolationTimeout = std::chrono::milliseconds(1500);

// Each one's time counts from when all ranks have joined.
std::vector<launch::TimedFault> draw_faults(const Shape& shape, sim::Random& random);

}  // namespace gridcast::careless
