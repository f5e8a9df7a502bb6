// A copy for bytes that this core will not read again soon: into a link, or into a caller's output.
//
// An ordinary store first reads its cache line from memory, and then pushes another line out of the
// cache. With dozens of nodes on a core, that is most of a packet's traffic to memory, and it
// evicts the other nodes' state. A non-temporal store does neither.
#pragma once

#include <cstddef>
#include <span>

namespace gridcast::base {

// Like memmove. The bytes are visible to other threads and processes before any later store is.
void streaming_copy(std::span<const std::byte> from, std::byte* to);

}  // namespace gridcast::base
