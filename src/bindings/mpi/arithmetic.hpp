// MPI's predefined operations on its predefined types, as Gridcast's reductions.
#pragma once

#include "datatype.hpp"
#include "gridcast/gridcast.hpp"

namespace gridcast::mpi {

// A Call for `count` of `type`, lacking only its buffers, root and counts. It depends on the type's
// signature alone, and so is the same on every rank. Throws Declined.
Call reduction(Collective collective, MPI_Op op, const Datatype& type, MPI_Count count);

}  // namespace gridcast::mpi
