// Exchanges through MPICH's launcher, and not through MPICH.
//
// In MPI_Finalize, MPICH 4.0 over UCX's TCP asks each rank that it has ever sent to for an answer,
// which a rank that is already in the launcher's last barrier never gives. So any message of ours
// could hang a program that ends well without it. (MPICH's pull request 6596 mends that.)
// For other launchers, see ucx_answerer.cpp.
#pragma once

#include <string>
#include <vector>

namespace gridcast::mpi {

// Whether the host has that flaw, and its launcher speaks PMI-1. It is the same on all ranks.
bool should_exchange_through_launcher();

// These are only for MPI_Init and MPI_Finalize, while the host is not using the launcher's socket.
// They throw std::runtime_error.

// Every rank's string, in rank order. Unless all want them, only rank 0 gets any.
std::vector<std::string> launcher_allgather(const std::string& mine, bool all_want_them = true);
// Serves the host until all ranks are here. Once it returns anywhere, no rank does so any more: one
// that polled while another was finalizing would bring about that same hang.
void meet_through_launcher();

}  // namespace gridcast::mpi
