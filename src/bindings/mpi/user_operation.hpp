// A program's own MPI operation, as a reduction of Gridcast's.
#pragma once

#include "datatype.hpp"
#include "twins.hpp"

namespace gridcast::mpi {

// Gridcast combines in an order of its own. Throws Declined.
void require_commutative(MPI_Op op);

// As reduction() in arithmetic.hpp. The operation runs on the calling thread, as it would in the
// host: it may use that thread's variables, or call MPI.
Call user_reduction(Twin& twin, Collective collective, MPI_Op op, const Datatype& type);

}  // namespace gridcast::mpi
