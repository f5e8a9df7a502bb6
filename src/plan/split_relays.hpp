// Deals each heavy relayed flow out among many paths.
//
// On one path, a moved rank's flow would double the load of ports that are already full. Spread
// over all the ways that lead away from its sender, it adds a third of its bytes to each of the
// three ports next to that, and less to those further on.
#pragma once

#include "plan/routing.hpp"

namespace gridcast::plan {

// For ways that borrow no link. They stay as they are unless splitting saves enough time to be
// worth the search. Returns Routing::time_for_relays().
Duration split_relays(const CommTopology& topology, const Demand& demand, Ways& ways);

}  // namespace gridcast::plan
