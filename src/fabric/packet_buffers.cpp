#include "fabric/packet_buffers.hpp"

#include <sys/mman.h>

#include <array>
#include <boost/interprocess/managed_external_buffer.hpp>
#include <mutex>
#include <optional>
#include <vector>

namespace gridcast::fabric {
namespace {

constexpr std::size_t kShortest = 4 << 10;  // Shorter ones are left to malloc.

// malloc gives each thread an arena, which keeps the most that this thread has ever held. With one
// heap for all, a process keeps only the most that they have held together.
class CommonHeap {
 public:
  // Null if it has no room.
  std::byte* take(std::size_t size) {
    const std::lock_guard lock(mutex_);
    for (;;) {
      void* const bytes = heap_ ? heap_->allocate(size, std::nothrow) : nullptr;
      if (bytes != nullptr || !grow()) return static_cast<std::byte*>(bytes);
    }
  }
  void give_back(std::byte* bytes) {
    const std::lock_guard lock(mutex_);
    if (heap_) heap_->deallocate(bytes);
  }

 private:
  static constexpr std::size_t kBytes = 64 << 20;
  static constexpr std::size_t kStep = 4 << 20;

  // `ulimit -d` counts every page that may be written, used or not.
  bool grow() {
    if (memory_ == MAP_FAILED || size_ == kBytes ||
        ::mprotect(memory_, size_ + kStep, PROT_READ | PROT_WRITE) != 0) {
      return false;
    }
    size_ += kStep;
    if (heap_) {
      heap_->grow(kStep);
    } else {
      heap_.emplace(boost::interprocess::create_only, memory_, kStep);
    }
    return true;
  }

  void* const memory_ = ::mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::size_t size_ = 0;
  std::mutex mutex_;
  std::optional<boost::interprocess::managed_external_buffer> heap_;
};

// This and the spares are never destroyed, since a node may run on while its process exits.
CommonHeap& common_heap() {
  static auto* const heap = new CommonHeap;
  return *heap;
}

std::atomic<bool> has_link_threads = false;

// Packets are freed a batch of credit at a time. malloc would hand such a stretch back to the
// kernel, and the next packets would fault its pages in again.
class alignas(128) SpareBuffers {
 public:
  std::optional<PacketBuffer> take(std::size_t size) {
    const std::lock_guard lock(mutex_);
    const auto fits = [&](const PacketBuffer& spare) {
      return spare.size >= size && spare.size / 2 < size;
    };
    const auto found = std::find_if(spares_.rbegin(), spares_.rend(), fits);
    if (found == spares_.rend()) return std::nullopt;
    PacketBuffer buffer = std::move(*found);
    spares_.erase(std::next(found).base());
    bytes_ -= buffer.size;
    return buffer;
  }

  void give(PacketBuffer buffer, std::size_t most_bytes) {
    const std::lock_guard lock(mutex_);
    bytes_ += buffer.size;
    spares_.push_back(std::move(buffer));
    while (bytes_ > most_bytes || spares_.size() > kMostBuffers) {
      bytes_ -= spares_.front().size;
      spares_.erase(spares_.begin());
    }
  }

 private:
  static constexpr std::size_t kMostBuffers = 128;

  std::mutex mutex_;                  // A driver may let go of a payload on any of its threads.
  std::vector<PacketBuffer> spares_;  // The last is the likeliest to be in the cache.
  std::size_t bytes_ = 0;
};

// Each thread has its own, since writing to what another core has cached is slow.
SpareBuffers& spare_buffers(ThreadNumber thread) {
  static auto* const spares = new std::array<SpareBuffers, kNoThread + 1>;
  return spares->at(thread);
}

}  // namespace

void PacketBuffer::Free::operator()(std::byte* bytes) const {
  is_of_common_heap ? common_heap().give_back(bytes) : delete[] bytes;
}

PacketBuffer take_buffer(std::size_t size, ThreadNumber thread) {
  if (size >= kShortest) {
    if (auto spare = spare_buffers(thread).take(size)) return std::move(*spare);
    if (thread != kNoThread && !has_link_threads) has_link_threads = true;
    if (std::byte* const bytes = has_link_threads ? common_heap().take(size) : nullptr)
      return {{bytes, {.is_of_common_heap = true}}, size};
  }
  return {{new std::byte[size], {.is_of_common_heap = false}}, size};
}

void give_back(PacketBuffer buffer, ThreadNumber thread) {
  if (buffer.size < kShortest) return;
  spare_buffers(thread).give(std::move(buffer), has_link_threads ? 1 << 20 : 8 << 20);
}

}  // namespace gridcast::fabric
