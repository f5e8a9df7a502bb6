// Routes for flows that must be relayed, on a machine that lends no links.
#pragma once

#include <span>

#include "plan/routing.hpp"
#include "plan/wiring.hpp"

namespace gridcast::plan {

// A route for each of the `far` flows, which are indices into `flows`. Relays never conflict, so
// the only aim is to keep the busiest port's load low, by Demand::Ends::bytes and Demand::others.
std::vector<Route> spread_relays(const Wiring& wiring, std::span<const Demand::Ends> flows,
                                 std::span<const std::size_t> far,
                                 std::span<const std::size_t> others);

}  // namespace gridcast::plan
