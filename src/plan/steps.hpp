// The measure of planning's work. A step is about what a search spends on one link. Members must
// all plan alike, so whatever limits their work counts steps, and never time.
#pragma once

#include <cstdint>

namespace gridcast::plan {

// All that this thread has ever taken. Only a difference means anything, and a plan may depend only
// on a difference across work that uses no cache, since each member's caches have their own past.
std::uint64_t steps_taken();
void take_steps(std::uint64_t steps);

}  // namespace gridcast::plan
