// It is there for the libfabric provider alone, and is no part of the API.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast {

struct ComparedBuilds {
  Outcome outcome;
  std::optional<std::pair<Rank, Rank>> odd_pair;  // Two whose builds differ.
};

// Collective. It compares what join() compares between neighbours, but between all ranks. That is
// for a job whose spares run another program, and so cannot pass the comparison on.
GRIDCAST_API ComparedBuilds compare_builds(Communicator& world);

}  // namespace gridcast
