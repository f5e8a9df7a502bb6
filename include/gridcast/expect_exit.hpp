// For a binding whose interpreter takes its time to end, and only then calls exit(). It is there
// for Python's alone, and is no part of the API.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast {

// The process has begun to end. So a rank whose last communicator has gone waits longer for the
// exit status, which decides whether it leaves or dies.
GRIDCAST_API void expect_exit();

}  // namespace gridcast
