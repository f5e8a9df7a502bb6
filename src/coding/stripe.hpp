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
#include <utility>

#include "coding/plain_writer.hpp"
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
    Room<kStripeBytes / sizeof(Word)> room;
    Word* const wet = room.words();
    std::size_t count = 0;
    out = store(out, land);
    for (std::size_t at = 0; at < plain.size(); at += kGroupBytes) {
      const Marks marks = Kernel::mark(&plain[at], land);
      out = write_marks(marks, out);
      if (marks.land != UINT64_MAX) Kernel::take_wet(&plain[at], marks.land, wet + count);
      count += std::popcount(~marks.land);
    }
    std::fill_n(wet + count, kBlock, *(wet + count - 1));
    Word any = kSign<Word> >> 1U;
    for (std::size_t at = 0; at < count && any % 2 == 0; at += kBlock) {
      for (std::size_t i = 0; i < kBlock; ++i) any |= wet[at + i];
    }
    const unsigned shift = std::countr_zero(any);
    out = store<std::uint8_t>(out, shift);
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

  // A few groups at a time, so that their wet words take little of the cache, and the output
  // comes into it meanwhile.
  static bool decode(Reader& in, std::size_t size, PlainWriter& output) {
    Word land = 0;
    if (!in.read(land)) return false;
    std::array<Marks, kStripeBytes / kGroupBytes> all_groups;
    std::span<Marks> groups = std::span(all_groups).first(size / kGroupBytes);
    std::size_t unread = 0;  // Wet words.
    for (Marks& marks : groups) {
      if (!read_marks(in, marks)) return false;
      unread += std::popcount(~marks.land);
    }
    std::uint8_t shift = 0;
    if (!in.read(shift) || shift >= kBits<Word>) return false;

    Room<kGroupsAtOnce * kGroup + kBlock> room;
    const Word* wet = room.words();
    while (!groups.empty()) {
      std::byte* out = output.next_piece();
      const std::span<Marks> some = groups.first(std::min(groups.size(), kGroupsAtOnce));
      groups = groups.subspan(some.size());
      const Word* wanted = wet;
      Word* end = room.words();
      for (std::size_t group = 0; group < some.size(); ++group) {
        prefetch_group(out + group * kGroupBytes);
        for (wanted += std::popcount(~some[group].land); end < wanted; end += kBlock) {
          const std::size_t count = std::min(unread, kBlock);
          if (!read_block(in, count, shift, end)) return false;
          unread -= count;
        }
      }
      for (const Marks marks : some) {
        Kernel::put_back(wet, marks, land, std::exchange(out, out + kGroupBytes));
        wet += std::popcount(~marks.land);
      }
      output.add_piece(some.size() * kGroupBytes);
      std::memmove(room.words() - kBlock, end - kBlock, kBlock * sizeof(Word));
      wet -= end - room.words();
    }
    return true;
  }

 private:
  enum Coast : std::uint8_t { all_wet, all_land, coast, coast_with_flipped };
  static constexpr unsigned kHasSigns = 0x80;
  static constexpr std::size_t kGroupsAtOnce = PlainWriter::kPieceBytes / kGroupBytes;

  // For wet words, with a block of zeros before them, and what kernels may touch after the last.
  template <std::size_t Words>
  class Room {
   public:
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): clearing it would cost as much as
    // coding.
    Room() { std::fill_n(all_.begin(), kBlock, 0); }
    Word* words() { return &all_[kBlock]; }

   private:
    alignas(64) std::array<Word, kBlock + Words + kGroup> all_;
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

  static bool read_block(Reader& in, std::size_t count, unsigned shift, Word* block) {
    std::uint8_t head = 0;
    std::uint16_t signs = usual_signs(block);
    if (!in.read(head) || (head >= kHasSigns && !in.read(signs))) return false;
    const unsigned width = head % kHasSigns;
    if (width > kBits<Word> || kWidthFor<Word>[width] != width) return false;
    const std::byte* steps = in.take((count * width + 7) / 8);
    if (steps == nullptr) return false;
    if (count == kBlock && shift == 0) {  // The usual case, which is so compiled by itself.
      Kernel::unpack(steps, width, kBlock, 0, signs, block);
    } else {
      Kernel::unpack(steps, width, count, shift, signs, block);
    }
    return true;
  }

  static void prefetch_group(const std::byte* group) {
    for (std::size_t at = 0; at < kGroupBytes; at += 64) __builtin_prefetch(group + at, 1);
  }
};

}  // namespace gridcast::coding
