// Placing a model's Cartesian grid on the machine's, so that its halos cross as few links as can
// be.
#pragma once

#include <optional>

#include "host.hpp"

namespace gridcast::mpi {

// This rank's number in MPI_Cart_create's communicator. Nothing, on all ranks alike, if the present
// order is as good as any that is found.
std::optional<int> cartesian_rank(MPI_Comm parent, int dimensions, const int* lengths,
                                  const int* wraps) noexcept;

}  // namespace gridcast::mpi
