// A copy for bytes that this core will not read again soon: into a link, or into a caller's output.
//
// An ordinary store first reads its cache line from memory, and then pushes another line out of the
// cache. With dozens of nodes on a core, that is most of a packet's traffic to memory, and it
// evicts the other nodes' state. A non-temporal store does neither.
#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "base/working_set.hpp"

namespace gridcast::base {

// Like memmove. The bytes are visible to other threads and processes before any later store is.
void streaming_copy(std::span<const std::byte> from, std::byte* to);

// The same for bytes that come in pieces, none of which overlaps the target. They are all there
// once this is destroyed.
class StreamingWriter {
 public:
  explicit StreamingWriter(std::byte* to) : next_(to) {}
  StreamingWriter(const StreamingWriter&) = delete;
  StreamingWriter& operator=(const StreamingWriter&) = delete;
  ~StreamingWriter();

  void write(std::span<const std::byte> piece);

 private:
  std::byte* next_;
  std::array<std::byte, kCacheLine> line_{};  // The start of the one at `next_`.
  std::size_t held_ = 0;
};

}  // namespace gridcast::base
