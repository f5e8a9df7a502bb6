// The buffers that this process lends to calls, so that their size is known and an exit can spoil
// them.
#pragma once

#include <algorithm>
#include <list>
#include <mutex>
#include <span>

namespace audit {

class HeldBuffer {
 public:
  explicit HeldBuffer(std::span<std::byte> bytes) {
    const std::lock_guard lock(all().mutex);
    place_ = all().buffers.insert(all().buffers.end(), bytes);
    all().most = std::max(all().most, all().now += bytes.size());
  }
  HeldBuffer(const HeldBuffer&) = delete;
  ~HeldBuffer() {
    const std::lock_guard lock(all().mutex);
    all().now -= place_->size();
    all().buffers.erase(place_);
  }

  static std::size_t most_bytes_at_once() {
    const std::lock_guard lock(all().mutex);
    return all().most;
  }

  // What a program's destructors might do as it exits.
  static void spoil_all() {
    const std::lock_guard lock(all().mutex);
    for (const auto buffer : all().buffers) std::ranges::fill(buffer, std::byte{0x5a});
  }

 private:
  struct All {
    std::mutex mutex;
    std::list<std::span<std::byte>> buffers;
    std::size_t now = 0;
    std::size_t most = 0;
  };
  static All& all() {
    static All& outlives_exit = *new All;
    return outlives_exit;
  }

  std::list<std::span<std::byte>>::iterator place_;
};

}  // namespace audit
