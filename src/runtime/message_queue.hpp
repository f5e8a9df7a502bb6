// Messages from one process to another, in the writer's SharedHeap. Neither side ever waits for the
// other, so either may be stopped. The queue grows with what has not been read, a chunk at a time.
//
// A chunk is a flag, which the reader sets as it leaves, and then records of whole cache lines.
// Each begins with a word that is 0 until the record is complete. So a reader that waits watches
// the very line that will bring the message.
#pragma once

#include <deque>

#include "base/codec.hpp"
#include "runtime/shared_heap.hpp"

namespace gridcast::runtime {

// Each side is for one thread at a time.
class QueueWriter {
 public:
  explicit QueueWriter(SharedHeap& heap);
  HeapOffset start() const { return start_; }
  // Throws std::bad_alloc.
  void push(std::span<const std::byte> message);
  template <class Message>
  void encode(const Message& message) {
    constexpr std::size_t kMostKept = 4 << 10;
    base::Bytes bytes = base::encode(message, std::move(spare_));
    push(bytes);
    if (bytes.capacity() <= kMostKept) spare_ = std::move(bytes);
  }

 private:
  void add_chunk(std::size_t room);

  SharedHeap& heap_;
  std::deque<std::shared_ptr<SharedBlock>> chunks_;
  std::span<std::byte> rest_;  // Of the last chunk.
  HeapOffset start_ = 0;
  base::Bytes spare_;
};

class QueueReader {
 public:
  QueueReader(HeapView& heap, HeapOffset start) : heap_(heap) { enter(start); }

  bool has_news() const;
  // The bytes last until the next call. Throws std::bad_alloc.
  std::optional<std::span<const std::byte>> pop();

 private:
  void enter(HeapOffset chunk);

  HeapView& heap_;
  std::byte* chunk_ = nullptr;
  std::byte* next_ = nullptr;
};

}  // namespace gridcast::runtime
