// Turns a layout into flows and lanes.
#pragma once

#include "plan/patterns/snake/snake_layout.hpp"
#include "plan/plan.hpp"

namespace gridcast::plan {

// Every share has lanes of its own, so that none waits for another. Each has one origin. A sum is
// made there and copied from there. Blocks are gathered there, or dealt out from there.
void write_lanes(Plan& plan, const SnakeLayout& snake_layout);

}  // namespace gridcast::plan
