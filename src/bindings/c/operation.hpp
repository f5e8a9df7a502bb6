// A C program's custom operation, and who owns its context.
#pragma once

#include "gridcast/gridcast.h"
#include "gridcast/gridcast.hpp"

namespace gridcast::c {

// It uses the context where that lies.
Combine operation_of(const gridcast_call& call);

// As gridcast_start_with() describes. Throws std::invalid_argument for an operation
// that borrows without the program's word.
Combine owning_operation(const gridcast_call& call, std::size_t context_bytes, bool borrows);

}  // namespace gridcast::c
