// The coder's inner loops in plain C++, which define what any other kernel must do.
#pragma once

#include "coding/words.hpp"

namespace gridcast::coding {

template <class W>
struct PortableKernel {
  using Word = W;

  static Marks mark(const std::byte* group, Word land) {
    Word hits = 0;
    Word differences = 0;
    for (std::size_t i = 0; i < kGroup; ++i) {
      const Word difference = load<Word>(group + i * sizeof(Word)) ^ land;
      hits += magnitude(difference) == 0 ? 1 : 0;
      differences |= difference;
    }
    if (hits == 0 || differences == 0) return {.land = hits == 0 ? 0 : UINT64_MAX};
    Marks marks;
    for (std::size_t i = kGroup; i-- > 0;) {
      const Word difference = load<Word>(group + i * sizeof(Word)) ^ land;
      marks.land = 2 * marks.land + (magnitude(difference) == 0 ? 1 : 0);
      marks.flipped = 2 * marks.flipped + (difference == kSign<Word> ? 1 : 0);
    }
    return marks;
  }

  // Copies the words that are not land. It may write over a whole group's room.
  static void take_wet(const std::byte* group, std::uint64_t land, Word* wet) {
    if (land == 0) return void(std::memcpy(wet, group, kGroup * sizeof(Word)));
    for (std::uint64_t left = ~land; left != 0; left &= left - 1)
      *wet++ = load<Word>(group + std::countr_zero(left) * sizeof(Word));
  }

  // The reverse of those two. It may read a whole group of `wet`.
  static void put_back(const Word* wet, Marks marks, Word land, std::byte* group) {
    if (marks.land == 0) return void(std::memcpy(group, wet, kGroup * sizeof(Word)));
    for (std::size_t i = 0; i < kGroup; ++i) store(group + i * sizeof(Word), land);
    for (std::uint64_t left = marks.flipped; left != 0; left &= left - 1)
      store<Word>(group + std::countr_zero(left) * sizeof(Word), land ^ kSign<Word>);
    for (std::uint64_t left = ~marks.land; left != 0; left &= left - 1)
      store(group + std::countr_zero(left) * sizeof(Word), *wet++);
  }

  static std::uint16_t signs_of(const Word* block) {
    Word signs = 0;
#pragma GCC unroll 1
    for (Word i = 0; i < kBlock; ++i) signs |= block[i] >> (kBits<Word> - 1) << i;
    return signs;
  }

  // Writes the steps from block[-1] on, and returns their width. It may write 64 bytes too many.
  static unsigned pack(const Word* block, unsigned shift, std::byte* out) {
    std::array<Word, kBlock> steps{};
    Word spread = 0;
    const Word* before = block - 1;
#pragma GCC unroll 1
    for (std::size_t i = 0; i < kBlock; ++i) {
      steps[i] = zigzag<Word>((magnitude(block[i]) >> shift) - (magnitude(before[i]) >> shift));
      spread |= steps[i];
    }
    const unsigned width = kWidthFor<Word>[std::bit_width(spread)];
    std::uint64_t held = 0;
    for (unsigned i = 0, bit = 0; i < kBlock; ++i, bit += width) {
      held |= std::uint64_t{steps[i]} << bit % 8;
      store(out + bit / 8, held);
      const unsigned half_of_written = (bit % 8 + width) / 8 * 4;  // No shift may be by 64.
      held = held >> half_of_written >> half_of_written;
    }
    return width;
  }

  // Makes `count` words, and may write over the whole block. It may read 8 bytes too many.
  static void unpack(const std::byte* in, unsigned width, std::size_t count, unsigned shift,
                     std::uint16_t signs, Word* block) {
    const Word ones = width == 0 ? 0 : ~Word{0} >> (kBits<Word> - width);
    Word last = block[-1];
    for (unsigned i = 0, bit = 0; i < count; ++i, bit += width) {
      last += unzigzag<Word>(load<Word>(in + bit / 8) >> bit % 8 & ones) << shift;
      block[i] = magnitude(last) | static_cast<Word>(signs >> i) << (kBits<Word> - 1);
    }
  }
};

}  // namespace gridcast::coding
