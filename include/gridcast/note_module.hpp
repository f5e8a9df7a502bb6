// For a binding whose language loads code by itself. It is there for Python's alone, and is no part
// of the API.
#pragma once

#include <string_view>

#include "gridcast/types.hpp"

namespace gridcast {

// All ranks that load a module of this name must have this source. Call it at each load.
GRIDCAST_API void note_module(std::string_view name, std::string_view source);

}  // namespace gridcast
