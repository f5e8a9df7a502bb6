// The buffers and results that a C program holds by their addresses.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::c {

// Throws std::invalid_argument unless the call's output is empty or begins a shared result.
void require_shared_result(const Call& call);

}  // namespace gridcast::c
