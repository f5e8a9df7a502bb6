#include "runtime/message_queue.hpp"

#include <algorithm>

#include "base/working_set.hpp"

namespace gridcast::runtime {
namespace {

using base::kCacheLine;
using Word = std::atomic_ref<std::uint64_t>;

constexpr std::size_t kUsualChunk = 8 << 10;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
// A record's word has one of these, and a size or an offset in its other bits.
constexpr std::uint64_t kMessage = 1UL << 62U;
constexpr std::uint64_t kNextChunk = 1UL << 63U;

Word word_at(std::byte* place) { return Word(*reinterpret_cast<std::uint64_t*>(place)); }

std::size_t record_bytes(std::size_t message) {
  return (kWordBytes + message + kCacheLine - 1) / kCacheLine * kCacheLine;
}

}  // namespace

QueueWriter::QueueWriter(SharedHeap& heap) : heap_(heap) {
  add_chunk(0);
  start_ = chunks_.front()->offset;
}

void QueueWriter::add_chunk(std::size_t room) {
  const auto& chunk =
      chunks_.emplace_back(heap_.allocate(std::max(kUsualChunk, room + 2 * kCacheLine)));
  word_at(chunk->bytes.data()).store(0, std::memory_order_relaxed);
  rest_ = chunk->bytes.subspan(kCacheLine);
  word_at(rest_.data()).store(0, std::memory_order_relaxed);
}

void QueueWriter::push(std::span<const std::byte> message) {
  const std::size_t size = record_bytes(message.size());
  if (rest_.size() < size + kCacheLine) {
    while (word_at(chunks_.front()->bytes.data()).load(std::memory_order_acquire) != 0)
      chunks_.pop_front();
    std::byte* const link = rest_.data();
    add_chunk(size);
    word_at(link).store(kNextChunk | chunks_.back()->offset, std::memory_order_release);
  }
  word_at(&rest_[size]).store(0, std::memory_order_relaxed);
  fabric::copy_bytes(message, &rest_[kWordBytes]);
  word_at(rest_.data()).store(kMessage | message.size(), std::memory_order_release);
  rest_ = rest_.subspan(size);
}

void QueueReader::enter(HeapOffset chunk) {
  chunk_ = heap_.at(chunk);
  next_ = chunk_ + kCacheLine;
}

bool QueueReader::has_news() const { return word_at(next_).load(std::memory_order_relaxed) != 0; }

std::optional<std::span<const std::byte>> QueueReader::pop() {
  std::uint64_t word = word_at(next_).load(std::memory_order_acquire);
  for (; (word & kNextChunk) != 0; word = word_at(next_).load(std::memory_order_acquire)) {
    std::byte* const left = chunk_;
    enter(word - kNextChunk);
    word_at(left).store(1, std::memory_order_release);
  }
  if (word == 0) return std::nullopt;
  const std::span message(next_ + kWordBytes, word - kMessage);
  next_ += record_bytes(message.size());
  return message;
}

}  // namespace gridcast::runtime
