#include "client/zero.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace gridcast::client {
namespace {

TEST(Zeroing, ClearsEveryByteOfAnOutputAndNoOtherAtAnyAlignment) {
  constexpr std::size_t kGuard = 128;
  for (const std::size_t size : {0, 1, 1000, (1 << 20) - 1, 1 << 20, (1 << 20) + 77}) {
    for (const std::size_t offset : {0, 1, 16, 33, 48, 63}) {
      std::vector bytes(size + 2 * kGuard, std::byte{0xff});
      const std::span output = std::span(bytes).subspan(offset, size);
      zero_bytes(output);
      EXPECT_EQ(std::ranges::count(output, std::byte{}), size) << offset;
      EXPECT_EQ(std::ranges::count(bytes, std::byte{}), size) << offset;
    }
  }
}

}  // namespace
}  // namespace gridcast::client
