#pragma once

#include <cstdint>

namespace gridcast::os {

// Of all the places to which the calling thread will return. It means nothing in another process.
std::uint64_t checksum_of_call_stack();

}  // namespace gridcast::os
