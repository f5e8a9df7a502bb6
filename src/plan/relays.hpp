// Routes for flows that must be relayed, on a machine that lends no links.
#pragma once

#include <span>

#include "plan/adjacency_table.hpp"
#include "plan/congestion.hpp"
#include "plan/steps.hpp"

namespace gridcast::plan {

// A cut link has two ways round of 3 hops each, and a third, outside those, that is 6 hops
// longer. Looking no further keeps a search from flooding the grid when every way is dear.
inline constexpr std::size_t kMostExtraHops = 6;

// A route for each of the `far` flows, which are indices into Demand::flows. Relays never conflict,
// so the only aim is to keep the fullest resource's load low. `congestion` knows the other flows.
// The flows for which the budget does not last get an empty one.
std::vector<Route> spread_relays(const AdjacencyTable& adjacency, const Demand& demand,
                                 std::span<const std::size_t> far, Congestion congestion,
                                 const StepBudget& budget);

}  // namespace gridcast::plan
