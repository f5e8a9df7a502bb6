#include "os/shelf.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <span>
#include <thread>

namespace gridcast::os {
namespace {

constexpr std::size_t kSize = (17 << 20) + 5;

bool lies_in_a_file(const Shelf::Bytes& bytes) {
  const auto last = reinterpret_cast<std::uintptr_t>(bytes.get() + kSize - 1);
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (last < std::stoull(line.substr(line.find('-') + 1), nullptr, 16))
      return line.ends_with("(deleted)");
  }
  return false;
}

Shelf::Bytes shelved(Shelf& shelf, int value) {
  Shelf::Bytes bytes = shelf.allocate(kSize);
  std::memset(bytes.get(), value, kSize);
  shelf.shelve(bytes);
  while (!shelf.idle()) std::this_thread::yield();
  EXPECT_EQ(std::ranges::count(std::span(bytes.get(), kSize), std::byte(value)), kSize);
  return bytes;
}

TEST(AShelf, MovesWhatExceedsItsMemoryToAFileAndKeepsTheBytes) {
  Shelf shelf(kSize, {}, testing::TempDir());
  Shelf::Bytes first = shelved(shelf, 1);
  EXPECT_FALSE(lies_in_a_file(first));
  EXPECT_TRUE(lies_in_a_file(shelved(shelf, 2)));
  first = {};
  EXPECT_FALSE(lies_in_a_file(shelved(shelf, 3)));
}

TEST(AShelf, GivesBackNoBytesThatItsFileHasDamaged) {
  Shelf shelf(0, {}, testing::TempDir());
  const Shelf::Bytes bytes = shelved(shelf, 1);
  std::vector<std::byte> copy(100'001);
  ASSERT_TRUE(Shelf::copy_out(bytes, kSize - copy.size(), copy));
  EXPECT_EQ(std::ranges::count(copy, std::byte{1}), copy.size());
  for (const std::size_t damaged : {std::size_t{7}, std::size_t{60'000}, kSize - 1}) {
    bytes[static_cast<std::ptrdiff_t>(damaged)] = std::byte{0};
    EXPECT_FALSE(Shelf::copy_out(bytes, damaged < copy.size() ? 7 : kSize - copy.size(), copy));
    bytes[static_cast<std::ptrdiff_t>(damaged)] = std::byte{1};
  }
}

TEST(AShelf, KeepsTheBytesInMemoryIfItCanMakeNoFile) {
  int warnings = 0;
  Shelf shelf(
      0, [&](const std::string& /*why*/) { ++warnings; }, testing::TempDir() + "no-such-folder");
  EXPECT_FALSE(lies_in_a_file(shelved(shelf, 1)));
  EXPECT_FALSE(lies_in_a_file(shelved(shelf, 2)));
  EXPECT_EQ(warnings, 1);
  EXPECT_EQ(shelf.room(2 * kSize, 1000), 1000);
}

TEST(AShelf, HasRoomBeyondMemoryOnlyOnADiskAndOnlyForWhatIsShelved) {
  Shelf on_disk(0, {}, std::filesystem::current_path());
  EXPECT_EQ(on_disk.room(0, 1000), 1000);
  const Shelf::Bytes bytes = shelved(on_disk, 1);
  EXPECT_GT(on_disk.room(kSize, 1000), kSize + 1000);
  EXPECT_EQ(on_disk.room(2 * kSize, 1000), kSize + 1000);
  Shelf in_memory(0, {}, "/dev/shm");
  const Shelf::Bytes more = shelved(in_memory, 1);
  EXPECT_EQ(in_memory.room(kSize, 1000), 1000);
}

}  // namespace
}  // namespace gridcast::os
