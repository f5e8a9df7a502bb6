// A program of replayable timesteps in the simulator, once with faults and once without.
#pragma once

#include <ostream>

#include "verdict.hpp"

namespace gridcast::faults {

Verdict run_replays(std::uint64_t seed, std::ostream* story, bool has_messages = false,
                    bool may_batch = true);

}  // namespace gridcast::faults
