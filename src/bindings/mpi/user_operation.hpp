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

// Where the operation's function lies in the program. If that is not known, it is a text that no
// other rank has. Empty for a predefined operation.
std::string function_of(MPI_Op op);

// For a reduction whose ranks may have given different functions. They may be one operation all the
// same, as in two executables. So each rank reduces all ranks' inputs with its own. Returns whether
// all got the same as the first, but for padding, and only then writes the first's as the output.
bool reduce_on_every_rank(Twin& twin, const Call& call, MPI_Op op, const Datatype& type);

}  // namespace gridcast::mpi
