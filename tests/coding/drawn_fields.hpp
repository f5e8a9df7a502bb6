// Seeded arrays with all that a coder may meet: land, coasts, signs, NaNs and any roughness.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <random>

#include "base/codec.hpp"

namespace gridcast::coding {

using base::Bytes;

// Only integers are drawn, so that every processor makes the same bytes.
template <class Word>
void append_field(Bytes& bytes, std::size_t size, std::mt19937_64& random) {
  constexpr unsigned kBits = 8 * sizeof(Word);
  constexpr Word kSign = Word{1} << (kBits - 1);
  const auto one_in = [&](std::uint64_t many) { return random() % many == 0; };
  const Word land =
      std::array<Word, 4>{0, kSign, ~Word{0}, static_cast<Word>(random())}[random() % 4];
  const unsigned roughness = random() % kBits;
  const unsigned dropped = one_in(2) ? 0 : random() % kBits;
  const std::uint64_t coast = 1U << random() % 12;
  const std::uint64_t turn = 1U << random() % 16;
  auto water = static_cast<Word>(random());
  bool is_land = one_in(2);
  for (const std::size_t end = bytes.size() + size; bytes.size() < end;) {
    is_land = is_land != one_in(coast);
    water += static_cast<Word>(random()) >> roughness;
    if (one_in(turn)) water ^= kSign;
    const Word word = is_land ? land ^ (one_in(turn) ? kSign : 0) : water >> dropped << dropped;
    const auto* first = reinterpret_cast<const std::byte*>(&word);
    bytes.insert(bytes.end(), first, first + std::min(sizeof word, end - bytes.size()));
  }
}

// One to three fields, of any length, end to end.
inline Bytes drawn_fields(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Bytes bytes;
  for (std::uint64_t left = 1 + random() % 3; left > 0; --left) {
    const std::size_t longest = std::size_t{1} << (8 + random() % 10);
    const std::size_t size = random() % longest;
    (random() % 2 == 0 ? append_field<std::uint32_t> : append_field<std::uint64_t>)(bytes, size,
                                                                                    random);
  }
  return bytes;
}

}  // namespace gridcast::coding
