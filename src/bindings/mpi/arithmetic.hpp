// MPI's operations, as Gridcast's reductions.
#pragma once

#include "datatype.hpp"
#include "twins.hpp"

namespace gridcast::mpi {

bool is_predefined(MPI_Op op);
// Whether this is a predefined type on which MPI defines this predefined operation.
bool has_operation(MPI_Datatype type, MPI_Op op);
// Whether a reduction has the same bits in any order, and in either library.
bool is_exact(MPI_Op op, const Datatype& type);
// Names a predefined type, alike for those that C++ does not tell apart, such as MPI_INT and
// MPI_INTEGER. Of a rare type it gives only the size.
std::string arithmetic_of(const Datatype& predefined);

// A Call for `count` of `type`, lacking only its buffers, root and counts. It depends on the type's
// signature alone, and so is the same on every rank. Throws Declined.
Call reduction(Twin& twin, Collective collective, MPI_Op op, const Datatype& type, MPI_Count count);

}  // namespace gridcast::mpi
