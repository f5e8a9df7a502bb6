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
// Takes the place of make_twin() on a rank where the host failed with `code`, and has said so.
void refuse_twin(MPI_Comm parent, int code);

// Runs a collective over all ranks of `twin`, or throws Failed.
void complete(Communicator& twin, const Call& call);

// Stands in for a collective that this rank cannot make, so that it fails on all ranks. Throws
// Failed.
void refuse(Communicator& twin, Collective collective, const std::string& reason);
// Returns only if all ranks leave the same function to the host, for the same reason. Otherwise the
// host's call could end on this rank alone, whose next collective would meet the others' present
// one.
void agree_to_pass_on(Communicator& twin, std::string_view function, std::string_view reason);

}  // namespace gridcast::mpi
