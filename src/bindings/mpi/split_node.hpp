// If a node's ranks are on two machines, no node can start. The host then carries the messages of
// Gridcast's plan, so that a sum still has the bits that it has on any other machines.
#pragma once

#include "comparisons.hpp"
#include "gridcast/gridcast.hpp"
#include "host.hpp"

namespace gridcast::mpi {

// In MPI_Init.
void prepare_for_split_node(const JoinOptions& options);

// The first thing that the ranks differ in, of these.
enum class Difference : std::uint8_t { steps, call, function, none };

// Collective over `comm`. Runs the call only if there is no difference, and no rank refuses it.
// `steps` counts the calls that were left to the host.
Difference run_on_split_node(MPI_Comm comm, Comparisons& comparisons, const Call& call,
                             std::uint64_t steps, const std::string& function);

}  // namespace gridcast::mpi
