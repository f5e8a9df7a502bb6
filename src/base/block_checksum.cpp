#include "base/block_checksum.hpp"

#include <algorithm>

#include "base/checksum.hpp"

namespace gridcast::base {
namespace {

constexpr std::size_t kBlock = BlockChecksum::kBlock;

std::size_t blocks_in(std::size_t bytes) { return (bytes + kBlock - 1) / kBlock; }

// It depends on the block's place, so blocks that change places change the sum.
std::uint64_t term_of(std::span<const std::byte> buffer, std::size_t block) {
  const std::span<const std::byte> rest = buffer.subspan(block * kBlock);
  return checksum_of_numbers(block, checksum(rest.first(std::min(rest.size(), kBlock))));
}

}  // namespace

std::uint64_t BlockChecksum::of(std::span<const std::byte> buffer) {
  std::uint64_t sum = 0;
  for (std::size_t block = 0; block < blocks_in(buffer.size()); ++block)
    sum += term_of(buffer, block);
  return sum;
}

BlockChecksum::BlockChecksum(std::span<const std::byte> buffer)
    : buffer_(buffer), blocks_left_(blocks_in(buffer.size())), is_covered_(blocks_left_) {}

void BlockChecksum::cover(std::span<const std::byte> part) {
  const auto offset = static_cast<std::size_t>(part.data() - buffer_.data());
  for (std::size_t block = offset / kBlock; block < blocks_in(offset + part.size()); ++block) {
    if (is_covered_[block]) continue;
    is_covered_[block] = true;
    --blocks_left_;
    sum_ += term_of(buffer_, block);
  }
}

}  // namespace gridcast::base
