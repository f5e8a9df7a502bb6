// The files and variables by which an MPI library sends all its messages through Gridcast.
#pragma once

#include "launch/job_spec.hpp"

namespace gridcast::launch {

// These two throw std::invalid_argument if this installation lacks a file.
std::map<std::string, std::string> mpi_variables(MpiHost host);
std::string pmix_program();
// After an upgrade it is the new one, whose version is that of the library which ranks load.
std::string own_command();

// How the names begin of what srun or mpirun may have told the launcher. A rank must not find
// those.
std::vector<std::string> variables_of_other_starters();

}  // namespace gridcast::launch
