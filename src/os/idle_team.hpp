// OpenMP's threads outlive its parallel regions, but run none of the program's code between them.
#pragma once

namespace gridcast::os {

// Whether the program has no other threads than the idle ones of the calling thread's team. To be
// sure of that, it may run an empty parallel region.
bool other_threads_are_an_idle_team();

}  // namespace gridcast::os
