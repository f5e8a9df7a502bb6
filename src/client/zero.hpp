// Clears the output of a call that failed. Every rank does that at the same moment, and the retry
// waits for the slowest, so it is the memory's bandwidth that a failure costs.
#pragma once

#include <cstddef>
#include <span>

namespace gridcast::client {

void zero_bytes(std::span<std::byte> bytes);

}  // namespace gridcast::client
