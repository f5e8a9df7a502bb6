#include "base/codec.hpp"

#include <gtest/gtest.h>

namespace gridcast::base {
namespace {

struct Sample {
  int number = 0;
  std::map<std::string, std::vector<std::uint64_t>> table;
  std::variant<bool, std::optional<std::string>> choice;

  bool operator==(const Sample&) const = default;
  auto fields() { return std::tie(number, table, choice); }
};

const Sample kSample{-7, {{"a", {1, UINT64_MAX}}, {"b", {}}}, std::optional<std::string>("text")};

TEST(Codec, GivesBackWhatItWasGiven) { EXPECT_EQ(decode<Sample>(encode(kSample)), kSample); }

TEST(Codec, RejectsEveryTruncationAndAnyExcess) {
  Bytes bytes = encode(kSample);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(std::span(bytes).first(size))) << size;
  }
  bytes.emplace_back();
  EXPECT_FALSE(decode<Sample>(bytes));
}

TEST(Codec, WritesCountsAsItDoesAnyOtherVector) {
  std::vector<std::size_t> counts(1000, SIZE_MAX);
  for (std::size_t at = 500; at < counts.size(); ++at) counts[at] >>= at % 64;
  const Bytes bytes = encode(counts);
  EXPECT_EQ(bytes, encode(std::vector<std::int64_t>(counts.begin(), counts.end())));
  EXPECT_EQ(decode<std::vector<std::size_t>>(bytes), counts);
}

TEST(Codec, BelievesNoLengthBeyondItsInput) {
  EXPECT_FALSE(decode<std::vector<Sample>>(encode(std::uint64_t{1} << 60U)));
}

}  // namespace
}  // namespace gridcast::base
