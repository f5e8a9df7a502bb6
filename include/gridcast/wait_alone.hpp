// For a binding that waits in slices, so that signal handlers can run between them. It is there for
// Python's alone, and is no part of the API.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast {

// Request::wait_for(), with the binding's word that the rank makes no other call until this request
// is over. So a receive from any rank gives `mismatch` once all the others have left.
GRIDCAST_API std::optional<Outcome> wait_alone_for(Request& request,
                                                   std::chrono::nanoseconds slice);

}  // namespace gridcast
