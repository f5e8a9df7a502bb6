// Each MPI communicator that the drop-in serves has a twin in Gridcast, with the same ranks.
#pragma once

#include "gridcast/gridcast.hpp"
#include "host.hpp"

namespace gridcast::mpi {

void open_twins(Communicator world);
// Leaves the job. Later calls go to the host.
void close_twins();

// Null if `comm` has none, which is then so on all its ranks.
Communicator* twin_of(MPI_Comm comm);
// Collective over `parent`. `child` may be MPI_COMM_NULL, or differ from rank to rank.
void make_twin(MPI_Comm parent, MPI_Comm child);

// Runs a collective over all ranks of `twin`, or throws.
void complete(Communicator& twin, const Call& call);

}  // namespace gridcast::mpi
