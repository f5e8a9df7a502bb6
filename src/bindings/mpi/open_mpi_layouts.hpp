// Where a datatype's bytes lie, as Open MPI 4 itself works it out. MPI has no call for that.
#pragma once

#include <functional>

#include "host.hpp"

namespace gridcast::mpi {

// Visits each stretch of memory in `count` of `type`, in the order in which they are sent, until
// `visit` returns false. Stretches that touch may come as several.
void for_each_stretch(std::size_t count, MPI_Datatype type,
                      const std::function<bool(MPI_Aint offset, std::size_t bytes)>& visit);

}  // namespace gridcast::mpi
