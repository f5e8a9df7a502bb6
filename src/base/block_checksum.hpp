// A checksum of a buffer whose blocks may be taken in any order. So a pass that reads the buffer
// anyway can make it, while each block is in the cache.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace gridcast::base {

class BlockChecksum {
 public:
  static constexpr std::size_t kBlock = 16 << 10;

  static std::uint64_t of(std::span<const std::byte> buffer);

  explicit BlockChecksum(std::span<const std::byte> buffer);
  // Reads each block that this part of the buffer touches, unless it has done so before.
  void cover(std::span<const std::byte> part);
  // Nothing until all are covered.
  std::optional<std::uint64_t> value() const {
    return blocks_left_ == 0 ? std::optional(sum_) : std::nullopt;
  }

 private:
  std::span<const std::byte> buffer_;
  std::size_t blocks_left_;
  std::vector<bool> is_covered_;
  std::uint64_t sum_ = 0;
};

}  // namespace gridcast::base
