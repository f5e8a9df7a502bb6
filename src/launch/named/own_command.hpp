// Starts one of the subcommands that only Gridcast itself uses.
#pragma once

#include <sys/types.h>

#include <string>

namespace gridcast::launch {

// It has a session of its own, reads `input`, and holds no file or folder of this process's.
// Returns 0 if it could not be started.
pid_t start_own_command(std::string command, const std::string& input);

}  // namespace gridcast::launch
