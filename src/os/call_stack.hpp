#pragma once

#include <cstdint>

namespace gridcast::os {

// Of all the places to which the calling thread will return. It is the same in every process of one
// build, wherever its code was loaded.
std::uint64_t portable_checksum_of_call_stack();

}  // namespace gridcast::os
