#include "runtime/record_shelf.hpp"

#include <gtest/gtest.h>

#include <cstring>
#include <fstream>
#include <thread>

namespace gridcast::runtime {
namespace {

constexpr std::size_t kSize = (17 << 20) + 5;

bool lies_in_a_file(const fabric::Payload& bytes) {
  const auto last = reinterpret_cast<std::uintptr_t>(&bytes.bytes().back());
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (last < std::stoull(line.substr(line.find('-') + 1), nullptr, 16))
      return line.ends_with("(deleted)");
  }
  return false;
}

fabric::Payload shelved(RecordShelf& shelf, int value) {
  const fabric::Payload bytes = shelf.allocate(kSize);
  std::memset(const_cast<std::byte*>(bytes.base), value, kSize);
  shelf.shelve(bytes);
  while (!shelf.idle()) std::this_thread::yield();
  EXPECT_EQ(std::ranges::count(bytes.bytes(), std::byte(value)), kSize);
  return bytes;
}

RecordShelf shelf_in(const std::string& folder) {
  return {config::Log(config::Settings{.shape = {1, 1}}), folder, kSize};
}

TEST(ARecordShelf, MovesWhatExceedsItsMemoryToAFileAndKeepsTheBytes) {
  RecordShelf shelf = shelf_in(testing::TempDir());
  fabric::Payload first = shelved(shelf, 1);
  EXPECT_FALSE(lies_in_a_file(first));
  EXPECT_TRUE(lies_in_a_file(shelved(shelf, 2)));
  first = {};
  EXPECT_FALSE(lies_in_a_file(shelved(shelf, 3)));
}

TEST(ARecordShelf, KeepsTheBytesInMemoryIfItCanMakeNoFile) {
  RecordShelf shelf = shelf_in(testing::TempDir() + "no-such-folder");
  const fabric::Payload first = shelved(shelf, 1);
  EXPECT_FALSE(lies_in_a_file(shelved(shelf, 2)));
}

}  // namespace
}  // namespace gridcast::runtime
