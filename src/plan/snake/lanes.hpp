// Turns an itinerary into flows and lanes.
#pragma once

#include "plan/plan.hpp"
#include "plan/snake/itinerary.hpp"

namespace gridcast::plan {

// Every share has lanes of its own, so that none waits for another. Each has one origin. A sum is
// made there and copied from there. Blocks are gathered there, or dealt out from there.
void write_lanes(Plan& plan, const Itinerary& itinerary);

}  // namespace gridcast::plan
