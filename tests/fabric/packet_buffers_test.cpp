#include "fabric/packet_buffers.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>

namespace gridcast::fabric {
namespace {

constexpr std::size_t kPacket = 256 << 10;
constexpr ThreadNumber kLinkThread = 0;

// What `ulimit -d` limits.
std::int64_t data_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status && word != "VmData:") status >> word;
  std::int64_t kilobytes = 0;
  status >> kilobytes;
  return kilobytes * 1024;
}

TEST(PacketBuffers, OfLinkThreadsTakeNoRoomFromTheProgramBeforeTheyNeedIt) {
  const std::int64_t before = data_bytes();
  ASSERT_GT(before, 0);
  const PacketBuffer buffer = take_buffer(kPacket, kLinkThread);
  EXPECT_TRUE(buffer.bytes.get_deleter().is_of_common_heap);
  EXPECT_LT(data_bytes() - before, 16 << 20);
}

TEST(PacketBuffers, StayApartWhileTheirHeapGrowsAndOnceItIsFull) {
  std::vector<PacketBuffer> buffers(320);
  for (std::uint8_t mark = 0; PacketBuffer & buffer : buffers) {
    buffer = take_buffer(kPacket, kLinkThread);
    std::fill_n(buffer.bytes.get(), kPacket, std::byte{mark++});
  }
  EXPECT_TRUE(buffers[240].bytes.get_deleter().is_of_common_heap);
  EXPECT_FALSE(buffers.back().bytes.get_deleter().is_of_common_heap);
  for (std::uint8_t mark = 0; const PacketBuffer& buffer : buffers) {
    const std::span bytes(buffer.bytes.get(), kPacket);
    ASSERT_EQ(std::ranges::count(bytes, std::byte{mark++}), std::ssize(bytes));
  }
}

}  // namespace
}  // namespace gridcast::fabric
