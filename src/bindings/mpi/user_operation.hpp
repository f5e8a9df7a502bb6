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

// Where the operation's function lies in the program, or "?". Empty for a predefined operation.
std::string function_of(MPI_Op op);

// For a reduction whose ranks gave different functions. They may be one operation all the same, as
// in two executables. So all try theirs on the same elements, of every rank's input.
bool functions_agree(Twin& twin, const Call& call, MPI_Op op, const Datatype& type);

}  // namespace gridcast::mpi
