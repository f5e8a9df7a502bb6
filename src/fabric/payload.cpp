#include "fabric/payload.hpp"

#include <mutex>
#include <vector>

namespace gridcast::fabric {
namespace {

struct Buffer {
  std::unique_ptr<std::byte[]> bytes;
  std::size_t size = 0;
};

// Packets are freed a batch of credit at a time. malloc would hand such a stretch back to the
// kernel, and the next packets would fault its pages in again.
class SpareBuffers {
 public:
  Buffer take(std::size_t size) {
    if (size >= kShortest) {
      const std::lock_guard lock(mutex_);
      const auto fits = [&](const Buffer& spare) {
        return spare.size >= size && spare.size / 2 < size;
      };
      if (const auto found = std::find_if(spares_.rbegin(), spares_.rend(), fits);
          found != spares_.rend()) {
        Buffer buffer = std::move(*found);
        spares_.erase(std::next(found).base());
        bytes_ -= buffer.size;
        return buffer;
      }
    }
    return {std::make_unique_for_overwrite<std::byte[]>(size), size};
  }

  void give(Buffer buffer) {
    if (buffer.size < kShortest) return;
    const std::lock_guard lock(mutex_);
    bytes_ += buffer.size;
    spares_.push_back(std::move(buffer));
    while (bytes_ > kMostBytes || spares_.size() > kMostBuffers) {
      bytes_ -= spares_.front().size;
      spares_.erase(spares_.begin());
    }
  }

 private:
  static constexpr std::size_t kShortest = 4 << 10;
  static constexpr std::size_t kMostBytes = 24 << 20;
  static constexpr std::size_t kMostBuffers = 128;

  std::mutex mutex_;            // A driver may let go of a payload on any of its threads.
  std::vector<Buffer> spares_;  // The last is the likeliest to be in the cache.
  std::size_t bytes_ = 0;
};

// Never destroyed, since a node may run on while its process exits.
SpareBuffers& spare_buffers() {
  static auto* const spares = new SpareBuffers;
  return *spares;
}

struct HeapBlock final : Block {
  explicit HeapBlock(std::size_t size) : buffer(spare_buffers().take(size)) {}
  ~HeapBlock() override { spare_buffers().give(std::move(buffer)); }
  Buffer buffer;
};

}  // namespace

Payload Payload::view(std::span<const std::byte> bytes) {
  return {nullptr, bytes.data(), 0, bytes.size()};
}

Payload Payload::copy(std::span<const std::byte> bytes) {
  std::span<std::byte> writable;
  Payload payload = allocate(bytes.size(), writable);
  copy_bytes(bytes, writable.data());
  return payload;
}

// Never destroyed, like the spare buffers.
Payload Payload::zeros(std::size_t size) {
  static const auto* const all = new Payload(copy(std::vector<std::byte>(kMostZeros)));
  return all->slice(0, std::min(size, kMostZeros));
}

Payload Payload::allocate(std::size_t size, std::span<std::byte>& writable) {
  auto block = std::make_shared<HeapBlock>(size);
  writable = {block->buffer.bytes.get(), size};
  return {std::move(block), writable.data(), 0, size};
}

}  // namespace gridcast::fabric
