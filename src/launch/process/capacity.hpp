// What this machine can hold.
#pragma once

#include <cstddef>

namespace gridcast::launch {

// It heeds the limits of this process's control group.
std::size_t available_memory();

// Raises the limit on open files as far as it goes. Throws std::invalid_argument if this many
// processes of Gridcast's, with no data of their own, would not fit.
void check_capacity(std::size_t processes);
// How many more files a launcher of this many processes may hold open.
std::size_t files_to_spare(std::size_t processes);

}  // namespace gridcast::launch
