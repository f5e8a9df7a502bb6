// What tells two calls apart when their other arguments are equal. Above all, that is the function
// of a custom operation, whose address means nothing in another process.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::client {

// For a call with a custom operation: whether nothing tells its function from another.
bool has_unknown_operation(const Call& call);

// 0 for a call that has neither a signature nor a custom operation.
std::uint64_t hash_of_signature(const Call& call);

}  // namespace gridcast::client
