// Exchanges through MPICH's launcher, and not through MPICH.
//
// In MPI_Finalize, MPICH 4.0 over UCX's TCP asks each rank that it has ever sent to for an answer,
// which a rank that is already in the launcher's last barrier never gives. So any message of ours
// could hang a program that ends well without it. (MPICH's pull request 6596 mends that.)
#pragma once

#include <string>
#include <vector>

namespace gridcast::mpi {

// Whether the host has that flaw, and its launcher speaks PMI-1. It is the same on all ranks.
bool should_exchange_through_launcher();

// Every rank's string, in rank order. Only for MPI_Init, while the host is not using the launcher's
// socket. Throws std::runtime_error.
std::vector<std::string> launcher_allgather(const std::string& mine);

}  // namespace gridcast::mpi
