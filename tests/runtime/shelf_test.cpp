#include "os/shelf.hpp"

#include <gtest/gtest.h>

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <thread>

namespace gridcast::os {
namespace {

constexpr std::size_t kSize = (17 << 20) + 5;

// The descriptors of those that are open.
std::vector<int> nameless_files() {
  std::vector<int> files;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const std::filesystem::path file = std::filesystem::read_symlink(entry);
    if (file.filename().string().starts_with('#') && std::stoi(entry.path().filename()) > 2)
      files.push_back(std::stoi(entry.path().filename()));
  }
  return files;
}

Shelf::Bytes shelved(Shelf& shelf, int value) {
  Shelf::Bytes bytes = shelf.allocate(kSize);
  std::memset(bytes.get(), value, kSize);
  shelf.shelve(bytes);
  while (!shelf.idle()) std::this_thread::yield();
  std::vector<std::byte> copy(kSize);
  EXPECT_TRUE(Shelf::copy_out(bytes, 0, copy));
  EXPECT_EQ(std::ranges::count(copy, std::byte(value)), kSize);
  return bytes;
}

// No other bytes may be in one.
bool goes_to_a_file(Shelf& shelf, int value) {
  const Shelf::Bytes bytes = shelved(shelf, value);
  return !nameless_files().empty();
}

TEST(AShelf, MovesWhatExceedsItsMemoryToAFileAndKeepsTheBytes) {
  Shelf shelf(kSize, {}, testing::TempDir());
  Shelf::Bytes first = shelved(shelf, 1);
  EXPECT_TRUE(nameless_files().empty());
  EXPECT_TRUE(goes_to_a_file(shelf, 2));
  first = {};
  EXPECT_FALSE(goes_to_a_file(shelf, 3));
}

TEST(AShelf, LetsSeveralShareAFile) {
  Shelf shelf(0, {}, testing::TempDir());
  const std::array all = {shelved(shelf, 1), shelved(shelf, 2), shelved(shelf, 3)};
  EXPECT_EQ(nameless_files().size(), 1);
  std::array<std::byte, 1> last{};
  EXPECT_TRUE(Shelf::copy_out(all[1], kSize - 1, last));
  EXPECT_EQ(last[0], std::byte{2});
}

TEST(AShelf, SaysSoIfItsFileCannotBeRead) {
  Shelf shelf(0, {}, testing::TempDir());
  const Shelf::Bytes bytes = shelved(shelf, 1);
  ASSERT_EQ(ftruncate(nameless_files().at(0), 0), 0);
  std::array<std::byte, 1> copy{};
  EXPECT_FALSE(Shelf::copy_out(bytes, 0, copy));
}

TEST(AShelf, GivesBackNoBytesThatItsFileHasDamaged) {
  Shelf shelf(0, {}, testing::TempDir());
  const Shelf::Bytes bytes = shelved(shelf, 1);
  std::vector<std::byte> copy(100'001);
  ASSERT_TRUE(Shelf::copy_out(bytes, kSize - copy.size(), copy));
  EXPECT_EQ(std::ranges::count(copy, std::byte{1}), copy.size());
  for (const std::size_t damaged : {std::size_t{7}, std::size_t{60'000}, kSize - 1}) {
    ASSERT_EQ(pwrite(nameless_files().at(0), "\0", 1, static_cast<off_t>(damaged)), 1);
    EXPECT_FALSE(Shelf::copy_out(bytes, damaged < copy.size() ? 7 : kSize - copy.size(), copy));
    ASSERT_EQ(pwrite(nameless_files().at(0), "\1", 1, static_cast<off_t>(damaged)), 1);
  }
}

TEST(AShelf, KeepsTheBytesInMemoryIfItCanMakeNoFile) {
  int warnings = 0;
  Shelf shelf(
      0, [&](const std::string& /*why*/) { ++warnings; }, testing::TempDir() + "no-such-folder");
  EXPECT_FALSE(goes_to_a_file(shelf, 1));
  EXPECT_FALSE(goes_to_a_file(shelf, 2));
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
