#include "base/block_checksum.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace gridcast::base {
namespace {

constexpr std::size_t kBlock = BlockChecksum::kBlock;

std::vector<std::byte> uneven_buffer() {
  std::vector<std::byte> buffer(3 * kBlock + 5);
  for (std::size_t at = 0; at < buffer.size(); ++at) buffer[at] = static_cast<std::byte>(at % 251);
  return buffer;
}

TEST(BlockChecksum, IsTheSameWhateverPartsCoverTheBufferAndInWhateverOrder) {
  const std::vector<std::byte> buffer = uneven_buffer();
  const std::span all(buffer);
  BlockChecksum checksum(all);
  checksum.cover(all.last(6));
  checksum.cover(all.subspan(2 * kBlock, 100));
  checksum.cover(all.first(kBlock));
  EXPECT_EQ(checksum.value(), std::nullopt);
  checksum.cover(all.subspan(kBlock - 1, 2));
  EXPECT_EQ(checksum.value(), BlockChecksum::of(all));
}

TEST(BlockChecksum, ChangesWithTheLastByteAndWithTheOrderOfBlocks) {
  const std::vector<std::byte> buffer = uneven_buffer();
  std::vector<std::byte> changed = buffer;
  changed.back() ^= std::byte{1};
  EXPECT_NE(BlockChecksum::of(changed), BlockChecksum::of(buffer));
  std::vector<std::byte> swapped = buffer;
  std::swap_ranges(swapped.data(), &swapped[kBlock], &swapped[kBlock]);
  EXPECT_NE(BlockChecksum::of(swapped), BlockChecksum::of(buffer));
}

}  // namespace
}  // namespace gridcast::base
