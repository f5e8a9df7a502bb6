// For a binding whose language loads code by itself. It is there for Python's alone, and is no part
// of the API.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast {

// The run within which a newcomer must have the code of the rank that it replaces. It is 0 for a
// founder that was started by hand, and empty if programs may differ. Throws JoinError.
GRIDCAST_API std::optional<std::uint64_t> compared_run(const JoinOptions& options);

// All ranks that load this absolute path for the first time must have this source. Call it at each
// load.
GRIDCAST_API void note_module(std::string_view path, std::string_view name,
                              std::string_view source);

}  // namespace gridcast
