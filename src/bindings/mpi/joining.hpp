// Turning an MPI job into a Gridcast job, with nothing but the host MPI to pass the word.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::mpi {

// Collective over the world. Gives nothing if no rank was told a grid, and ends the job with a
// message if the settings are wrong.
std::optional<Communicator> join_through_host();

}  // namespace gridcast::mpi
