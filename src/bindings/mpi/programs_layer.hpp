// Finds the profiling layer that a program's MPI call would reach if the drop-in were not loaded.
#pragma once

namespace gridcast::mpi {

// Given "PMPI_X": the MPI_X that the drop-in hides, or null if that is only the host's.
void* programs_layer(const char* profiling_name);

}  // namespace gridcast::mpi
