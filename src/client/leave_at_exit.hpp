// A program that ends well without destroying its communicators, as C and Fortran ones often do,
// would otherwise look like a death, and could strand ranks that still wait for its last commit.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::client {

// If the process exits with status 0 while still in the job, it leaves first.
void leave_at_exit(const Communicator& world);

}  // namespace gridcast::client
