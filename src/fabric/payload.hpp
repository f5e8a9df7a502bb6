// Bytes in flight. Copying or slicing a Payload copies no bytes.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

namespace gridcast::fabric {

// Of the threads to which a driver may leave the work on long payloads.
using ThreadNumber = std::uint8_t;
inline constexpr ThreadNumber kMostThreads = 8;
inline constexpr ThreadNumber kNoThread = kMostThreads;

// Keeps a payload's bytes alive. A driver derives from it to lend out its own memory, which must
// be writable.
class Block {
 public:
  explicit Block(ThreadNumber thread = kNoThread) : thread_(thread) {}
  virtual ~Block() = default;
  // A driver may put off the check of data for this node until the router lets it in and asks this.
  virtual bool is_intact() const { return true; }

  // Its only holder is about to write over its bytes.
  virtual void before_reuse() const {}
  using Pieces = std::span<const std::span<const std::byte>>;
  // If its bytes are only these, one after another.
  virtual Pieces pieces() const { return {}; }

  ThreadNumber thread() const { return thread_; }  // In whose cache the bytes are.
  // A driver may hand out bytes that one of those threads has yet to make.
  void begin_making() const { is_being_made_ = 1; }
  void end_making() const;
  bool is_being_made() const { return is_being_made_ != 0; }
  virtual void await_making() const;  // A LazyBlock makes them only then.

 private:
  ThreadNumber thread_;
  mutable std::atomic<int> is_being_made_ = 0;  // The size on which the kernel can wait.
};

// Returns the end of the copy. GCC 12's std::ranges::copy would move one byte at a time.
inline std::byte* copy_bytes(std::span<const std::byte> from, std::byte* to) {
  return std::copy(from.begin(), from.end(), to);
}

struct Payload {
  // Null for a view of a caller's buffer, which lasts only as long as its call is running. A driver
  // that keeps a payload beyond Wire::transmit must keep owned().
  std::shared_ptr<const Block> block;
  // Null in a simulation that carries provenance, which is then in `block`.
  const std::byte* base = nullptr;
  std::size_t offset = 0;
  std::size_t size = 0;
  // Of these very bytes, as the last link checked them, so that the next need not work it out
  // again. Otherwise 0.
  std::uint64_t checksum = 0;

  static Payload view(std::span<const std::byte> bytes);
  static Payload copy(std::span<const std::byte> bytes);
  // For padding. All share the same bytes, so that any number of them take no memory.
  static constexpr std::size_t kMostZeros = 16 << 10;
  static Payload zeros(std::size_t size);
  // New bytes, for the caller to fill through `writable` before anyone reads them.
  static Payload allocate(std::size_t size, std::span<std::byte>& writable,
                          ThreadNumber thread = kNoThread);

  std::span<const std::byte> bytes() const {
    if (block && block->is_being_made()) block->await_making();
    return {base + offset, size};
  }
  // If there are any, a copy is quicker from them than from bytes().
  Block::Pieces pieces() const {
    if (!block || !block->is_being_made()) return {};
    std::size_t whole = 0;
    for (const std::span<const std::byte> piece : block->pieces()) whole += piece.size();
    return whole == size ? block->pieces() : Block::Pieces();
  }
  ThreadNumber thread() const { return block ? block->thread() : kNoThread; }
  Payload slice(std::size_t from, std::size_t count) const {
    return {block, base, offset + from, count};
  }
  // If so, all that earlier holders did with the bytes, on any thread, is over.
  bool is_only_holder() const {
    // Reading the count orders nothing, but letting go of a copy does.
    return block.use_count() == 1 && std::shared_ptr(block) != nullptr;
  }
  // The bytes, for their only holder to write over. Empty if anything else can see them.
  std::span<std::byte> reuse() {
    if (!is_only_holder()) return {};
    block->before_reuse();
    checksum = 0;
    return {const_cast<std::byte*>(base) + offset, size};
  }
  Payload owned() const { return block || size == 0 ? *this : copy(bytes()); }
};

}  // namespace gridcast::fabric
