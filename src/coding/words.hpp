// A float or a double as the unsigned Word that has its bits, and the units in which those are
// coded.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <numeric>

namespace gridcast::coding {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t kGroup = 64;  // Words that share a bitmap of land.
inline constexpr std::size_t kBlock = 16;  // Wet words that share a width.

template <class Word>
inline constexpr unsigned kBits = 8 * sizeof(Word);
template <class Word>
inline constexpr Word kSign = Word{1} << (kBits<Word> - 1);

template <class Word>
Word load(const std::byte* from) {
  Word word;
  std::memcpy(&word, from, sizeof word);
  return word;
}

template <class Word>
std::byte* store(std::byte* to, Word word) {
  std::memcpy(to, &word, sizeof word);
  return to + sizeof word;
}

template <class Word>
Word magnitude(Word word) {
  return word & ~kSign<Word>;
}

// 0, -1, 1, -2 become 0, 1, 2, 3.
template <class Word>
Word zigzag(Word difference) {
  return difference << 1U ^ (0 - (difference >> (kBits<Word> - 1)));
}
template <class Word>
Word unzigzag(Word step) {
  return step >> 1U ^ (0 - (step & 1U));
}

// The widths of a block's steps. With these, no byte holds parts of three steps, and one word's
// load holds a whole step wherever it begins, so that a vector's bytes need only be permuted.
// This gives the least of them that holds so many bits.
template <class Word>
[[gnu::visibility("hidden")]] inline constexpr auto kWidthFor = [] {
  std::array<std::uint8_t, kBits<Word> + 1> widths{};
  for (unsigned bits = kBits<Word>; bits > 0; --bits) {
    const bool fits = bits >= 8 && bits + 8 - std::gcd(bits, 8U) <= kBits<Word>;
    widths[bits] = fits ? bits : widths[bits + 1];
  }
  return widths;
}();

// A bit for each word of a group.
struct Marks {
  std::uint64_t land = 0;     // It has the magnitude of the stripe's land.
  std::uint64_t flipped = 0;  // It is land, with the other sign.
};

}  // namespace gridcast::coding
