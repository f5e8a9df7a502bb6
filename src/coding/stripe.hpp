// The coding of a stripe: some whole groups of floats or doubles, few enough to stay in the cache.
//
//   1. A bitmap for each group takes out the land: one magnitude, which may be 0, a fill value or a
//      NaN, with either sign.
//   2. Low bits that are zero in all the wet words are dropped, as in doubles that once were
//   floats.
//   3. Each wet magnitude becomes its step from the last, and a block of steps has one width.
//
//   stripe = land (a word), groups, low bits dropped (1 byte), blocks
//   group  = Coast (1), then for a coast Marks::land (8), then if it says so Marks::flipped (8)
//   block  = width and kHasSigns (1), then if so the signs (2), then the steps from the lowest bit
//
// A block without signs has the sign of the word before it. The last block may be short.
#pragma once

#include <algorithm>
#include <span>

#include "coding/words.hpp"

namespace gridcast::coding {

inline constexpr std::size_t kStripeBytes = 32 << 10;

// The bytes of a packet that are still to be read. 8 more may be loaded after their end.
struct Reader {
  const std::byte* next;
  const std::byte* end;

  // Null if there are not so many.
  const std::byte* take(std::size_t size) {
    if (size > static_cast<std::size_t>(end - next)) return nullptr;
    next += size;
    return next - size;
  }
  template <class Number>
  bool read(Number& number) {
    const std::byte* bytes = take(sizeof number);
    if (bytes != nullptr) number = load<Number>(bytes);
    return bytes != nullptr;
  }
};

template <class Kernel>
class StripeCoder {
 public:
  using Word = typename Kernel::Word;
  static constexpr std::size_t kGroupBytes = kGroup * sizeof(Word);

  // Returns the end of what it wrote.
  static std::byte* encode(std::span<const std::byte> plain, Word land, std::byte* out) {
    Room room;
    Word* const wet = room.words();
    std::size_t count = 0;
    out = store(out, land);
    for (std::size_t at = 0; at < plain.size(); at += kGroupBytes) {
      const Marks marks = Kernel::mark(&plain[at], land);
      out = write_marks(marks, out);
      if (marks.land != UINT64_MAX) Kernel::take_wet(&plain[at], marks.land, wet + count);
      count += std::popcount(~marks.land);
    }
    Word any = kSign<Word> >> 1U;
    for (std::size_t i = 0; i < count; ++i) any |= wet[i];
    const unsigned shift = std::countr_zero(any);
    out = store<std::uint8_t>(out, shift);
    std::fill_n(wet + count, kBlock, *(wet + count - 1));
    for (std::size_t at = 0; at < count; at += kBlock) {
      std::byte* const head = out++;
      const std::uint16_t signs = Kernel::signs_of(wet + at);
      const bool has_signs = signs != usual_signs(wet + at);
      store(out, signs);
      out += has_signs ? sizeof signs : 0;
      const unsigned width = Kernel::pack(wet + at, shift, out);
      store<std::uint8_t>(head, width | (has_signs ? kHasSigns : 0));
      out += (std::min(count - at, kBlock) * width + 7) / 8;
    }
    return out;
  }

  static bool decode(Reader& in, std::span<std::byte> plain) {
    Word land = 0;
    if (!in.read(land)) return false;
    std::array<Marks, kStripeBytes / kGroupBytes> groups;
    std::size_t count = 0;
    for (Marks& marks : std::span(groups).first(plain.size() / kGroupBytes)) {
      if (!read_marks(in, marks)) return false;
      count += std::popcount(~marks.land);
    }
    Room room;
    const Word* wet = room.words();
    if (!read_blocks(in, {room.words(), count})) return false;
    for (std::size_t at = 0; at < plain.size(); at += kGroupBytes) {
      const Marks marks = groups[at / kGroupBytes];
      Kernel::put_back(wet, marks, land, &plain[at]);
      wet += std::popcount(~marks.land);
    }
    return true;
  }

 private:
  enum Coast : std::uint8_t { all_wet, all_land, coast, coast_with_flipped };
  static constexpr unsigned kHasSigns = 0x80;

  // For the wet words, with a zero before the first, and what kernels may touch after the last.
  class Room {
   public:
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): clearing it would cost as much as
    // coding.
    Room() { all_[kBlock - 1] = 0; }
    Word* words() { return &all_[kBlock]; }

   private:
    alignas(64) std::array<Word, kBlock + kStripeBytes / sizeof(Word) + kGroup> all_;
  };

  static std::uint16_t usual_signs(const Word* block) {
    return block[-1] >= kSign<Word> ? UINT16_MAX : 0;
  }

  static std::byte* write_marks(Marks marks, std::byte* out) {
    if (marks.flipped != 0)
      return store(store(store(out, coast_with_flipped), marks.land), marks.flipped);
    if (marks.land == 0) return store(out, all_wet);
    return marks.land == UINT64_MAX ? store(out, all_land) : store(store(out, coast), marks.land);
  }

  static bool read_marks(Reader& in, Marks& marks) {
    std::uint8_t kind = 0;
    if (!in.read(kind) || kind > coast_with_flipped) return false;
    if (kind == all_land) marks.land = UINT64_MAX;
    if (kind >= coast && !in.read(marks.land)) return false;
    return kind != coast_with_flipped || in.read(marks.flipped);
  }

  static bool read_blocks(Reader& in, std::span<Word> wet) {
    std::uint8_t shift = 0;
    if (!in.read(shift) || shift >= kBits<Word>) return false;
    for (std::size_t at = 0; at < wet.size(); at += kBlock) {
      std::uint8_t head = 0;
      std::uint16_t signs = usual_signs(&wet[at]);
      if (!in.read(head) || (head >= kHasSigns && !in.read(signs))) return false;
      const unsigned width = head % kHasSigns;
      if (width > kBits<Word> || kWidthFor<Word>[width] != width) return false;
      const std::size_t count = std::min(wet.size() - at, kBlock);
      const std::byte* steps = in.take((count * width + 7) / 8);
      if (steps == nullptr) return false;
      Kernel::unpack(steps, width, count, shift, signs, &wet[at]);
    }
    return true;
  }
};

}  // namespace gridcast::coding
