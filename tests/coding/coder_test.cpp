#include "coding/coder.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <limits>

#include "drawn_fields.hpp"

namespace gridcast::coding {
namespace {

std::vector<Instructions> all_instructions() {
  std::vector<Instructions> all{Instructions::portable, Instructions::avx2, Instructions::avx512};
  std::erase_if(all, [](Instructions some) { return some > best_instructions(); });
  return all;
}

// With no spare capacity, so that the sanitizers see a read beyond it.
Bytes encoded(std::span<const std::byte> plain, Instructions instructions = best_instructions()) {
  Bytes room(room_to_encode(plain.size()), std::byte(instructions));
  return {room.data(), room.data() + encode(plain, room, instructions)};
}

double share_sent(std::span<const std::byte> plain) {
  const Bytes coded = encoded(plain);
  Bytes back(plain.size());
  EXPECT_TRUE(decode(coded, back));
  EXPECT_TRUE(std::ranges::equal(back, plain));
  return static_cast<double>(coded.size()) / static_cast<double>(plain.size());
}

// Smooth water with full mantissas, and land in every second stretch of 100.
template <class T>
std::vector<T> half_land(T land) {
  std::vector<T> field(20'000, land);
  for (std::size_t i = 0; i < field.size(); ++i) {
    if (i / 100 % 2 == 0) field[i] = static_cast<T>(10 + std::sin(static_cast<double>(i) / 500));
  }
  return field;
}

template <class T>
std::span<const std::byte> bytes_of(const std::vector<T>& field) {
  return std::as_bytes(std::span(field));
}

TEST(Coder, GivesEveryBitBackAndWritesTheSameBytesWithAnyInstructions) {
  std::size_t shrunk = 0;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    const Bytes plain = drawn_fields(seed);
    const Bytes coded = encoded(plain, Instructions::portable);
    shrunk += coded.size() < plain.size() * 3 / 4 ? 1 : 0;
    for (const Instructions instructions : all_instructions()) {
      Bytes back(plain.size());
      ASSERT_TRUE(encoded(plain, instructions) == coded) << "seed " << seed;
      ASSERT_TRUE(decode(coded, back, instructions) && back == plain) << "seed " << seed;
    }
  }
  EXPECT_GT(shrunk, 300);
}

TEST(Coder, StreamsTheSameBytesToAnyAddressAndNoneBesideThem) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Bytes plain = drawn_fields(seed);
    const std::size_t before = seed % 67;
    Bytes expected(before + plain.size() + 64, std::byte{7});
    std::ranges::copy(plain, &expected[before]);
    for (const Instructions instructions : all_instructions()) {
      Bytes back(expected.size(), std::byte{7});
      ASSERT_TRUE(decode(encoded(plain), std::span(back).subspan(before, plain.size()),
                         instructions, Stores::streaming) &&
                  back == expected)
          << "seed " << seed;
    }
  }
}

TEST(Coder, TakesOutLandOfAnyFillValue) {
  for (const double land : {0.0, -0.0, 1e20, -9999.0, std::numeric_limits<double>::quiet_NaN()}) {
    EXPECT_LT(share_sent(bytes_of(half_land(land))), 0.42) << land;
    EXPECT_LT(share_sent(bytes_of(half_land(static_cast<float>(land)))), 0.42) << land;
  }
}

TEST(Coder, FindsDoublesThatBeginAtAnyByte) {
  const std::vector<double> field = half_land(0.0);
  for (std::size_t cut = 1; cut < 8; ++cut)
    EXPECT_LT(share_sent(bytes_of(field).subspan(cut)), 0.42) << cut;
}

TEST(Coder, ShrinksZerosOfEitherSignToAlmostNothing) {
  std::vector<double> zeros(20'000);
  EXPECT_LT(share_sent(bytes_of(zeros)), 0.005);
  for (std::size_t i = 0; i < zeros.size(); i += 3) zeros[i] = -0.0;
  EXPECT_LT(share_sent(bytes_of(zeros)), 0.04);
}

TEST(Coder, SeesNothingToSaveInRandomBytes) {
  std::vector<std::uint64_t> words(4096);
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::ranges::generate(words, std::mt19937_64(seed));
    EXPECT_FALSE(looks_codable(bytes_of(words))) << "seed " << seed;
  }
  EXPECT_LT(share_sent(bytes_of(words)), 1.001);
}

TEST(Coder, RefusesADamagedPacketOrGivesTheRightBytes) {
  std::size_t refused = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const Bytes plain = drawn_fields(seed);
    const Bytes coded = encoded(plain);
    std::mt19937_64 random(seed);
    for (std::size_t trial = 0; trial < 10; ++trial) {
      Bytes damaged(coded.data(),
                    coded.data() + (trial < 2 ? random() % coded.size() : coded.size()));
      if (trial >= 2)
        damaged[(random() >> 8U) % (trial < 6 ? 20 : coded.size())] ^= std::byte(random() | 1U);
      for (const Instructions instructions : all_instructions()) {
        Bytes back(plain.size());
        const bool is_taken = decode(damaged, back, instructions);
        ASSERT_TRUE(!is_taken || back == plain) << "seed " << seed;
        ASSERT_EQ(decode(damaged, back, instructions, Stores::streaming), is_taken);
        refused += is_taken ? 0 : 1;
      }
    }
  }
  EXPECT_GT(refused, 900 * all_instructions().size());
}

TEST(Coder, MakesTheSameOfADamagedBitmapWithAnyInstructions) {
  std::vector<double> field = half_land(0.0);
  field.resize(512);
  field[110] = -0.0;
  const Bytes coded = encoded(bytes_of(field));
  for (std::size_t at = 0; at < 100; ++at) {
    Bytes damaged = coded;
    damaged[at] ^= std::byte{1};
    Bytes portably(bytes_of(field).size());
    const bool is_taken = decode(damaged, portably, Instructions::portable);
    for (const Instructions instructions : all_instructions()) {
      Bytes back(portably.size());
      ASSERT_TRUE(decode(damaged, back, instructions) == is_taken && back == portably) << at;
    }
  }
}

}  // namespace
}  // namespace gridcast::coding
