// What PortableKernel does, with AVX2. Its byte shuffles stay within each half of a vector, so each
// half of the packed steps is loaded or stored by itself.
#pragma once

#include <immintrin.h>

#include <algorithm>

#include "coding/portable_kernel.hpp"

#define GRIDCAST_AVX2 gnu::target("avx2,bmi,bmi2,popcnt")

namespace gridcast::coding {

// Eight steps of one width fill that many bytes. This says where one vector of them lies in those.
template <class Word>
struct alignas(32) HalvesPacking {
  static constexpr unsigned kLanes = 32 / sizeof(Word);

  std::array<Word, kLanes> first_bits{};       // Of each step, within its first byte.
  std::array<std::uint8_t, 32> packed_byte{};  // By byte of the vector, from its half's load.
  std::array<std::uint8_t, 32> vector_byte{};  // By packed byte, from its half's store.
  std::array<std::uint8_t, 2> loads{};
  std::array<std::uint8_t, 2> stores{};

  static constexpr HalvesPacking of(unsigned width, unsigned first_step) {
    HalvesPacking packing;
    const auto first_bit = [=](unsigned lane) { return (first_step + lane) * width; };
    for (unsigned byte = 0; byte < 32; ++byte) {
      const unsigned lane = byte / sizeof(Word);
      const unsigned start = first_bit(byte / 16 * kLanes / 2) / 8;
      const unsigned load = std::min(start, width - 8);  // It may end 8 bytes after the steps.
      packing.loads[byte / 16] = load;
      packing.stores[byte / 16] = start;
      packing.first_bits[lane] = first_bit(lane) % 8;
      packing.packed_byte[byte] = (first_bit(lane) / 8 + byte % sizeof(Word) - load) % 16;
      const unsigned stored = start + byte % 16;
      const unsigned holder = (8 * stored + 7) / width - first_step;  // Of its highest bit.
      packing.vector_byte[byte] = (holder * sizeof(Word) + stored - first_bit(holder) / 8) % 16;
    }
    return packing;
  }
};

template <class Word>
[[gnu::visibility("hidden")]] inline constexpr auto kHalvesPackings = [] {
  using Packing = HalvesPacking<Word>;
  std::array<std::array<Packing, 8 / Packing::kLanes>, kBits<Word> + 1> all{};
  for (unsigned width = 8; width <= kBits<Word>; ++width) {
    for (unsigned step = 0; step < 8; step += Packing::kLanes)
      all[width][step / Packing::kLanes] = Packing::of(width, step);
  }
  return all;
}();

// For one bitmap of a vector's land, where each of its eight parts of 32 bits comes from.
struct LandPermutations {
  std::array<std::int8_t, 8> to_wet{};
  std::array<std::int8_t, 8> from_wet{};  // Negative for land.
};

template <class Word>
[[gnu::visibility("hidden")]] inline constexpr auto kLandPermutations = [] {
  std::array<LandPermutations, 1U << HalvesPacking<Word>::kLanes> all{};
  for (unsigned land = 0; land < all.size(); ++land) {
    for (std::int8_t part = 0, wet = 0; part < 8; ++part) {
      const bool is_land = (land >> (part * 4 / sizeof(Word)) & 1U) != 0;
      all[land].from_wet[part] = is_land ? std::int8_t{-1} : wet;
      if (!is_land) all[land].to_wet[wet++] = part;
    }
  }
  return all;
}();

// NOLINTBEGIN(portability-simd-intrinsics): PortableKernel is the portable one.
template <class W>
class Avx2Kernel {
 public:
  using Word = W;

  [[GRIDCAST_AVX2]] static Marks mark(const std::byte* group, Word land) {
    Marks marks;
    Vector flipped{};
#pragma GCC unroll 16
    for (std::size_t at = 0; at < kGroup; at += kLanes) {
      const Vector difference = read(group + at * sizeof(Word)) ^ land;
      const Vector is_land = difference << 1U == 0;
      marks.land |= signs(is_land) << at;
      flipped |= is_land & difference;
    }
    if (signs(flipped) == 0) return marks;
    for (std::size_t at = 0; at < kGroup; at += kLanes)
      marks.flipped |= signs(read(group + at * sizeof(Word)) ^ land) << at & marks.land;
    return marks;
  }

  [[GRIDCAST_AVX2]] static void take_wet(const std::byte* group, std::uint64_t land, Word* wet) {
#pragma GCC unroll 16
    for (std::size_t at = 0; at < kGroup; at += kLanes, land >>= kLanes) {
      const __m256i parts = widened(kLandPermutations<Word>[land & kAllLanes].to_wet);
      write(wet, permuted(read(group + at * sizeof(Word)), parts));
      wet += std::popcount(~land & kAllLanes);
    }
  }

  [[GRIDCAST_AVX2]] static void put_back(const Word* wet, Marks marks, Word land,
                                         std::byte* group) {
    const std::uint64_t flipped = marks.flipped & marks.land;
    const Vector dry = Vector{} + land;
    if (marks.land == UINT64_MAX) {
#pragma GCC unroll 16
      for (std::size_t at = 0; at < kGroup; at += kLanes) write(group + at * sizeof(Word), dry);
    } else if (marks.land == 0) {
#pragma GCC unroll 16
      for (std::size_t at = 0; at < kGroup; at += kLanes)
        write(group + at * sizeof(Word), read(wet + at));
    } else {
#pragma GCC unroll 16
      for (std::size_t at = 0; at < kGroup; at += kLanes, marks.land >>= kLanes) {
        const __m256i parts = widened(kLandPermutations<Word>[marks.land & kAllLanes].from_wet);
        write(group + at * sizeof(Word),
              typed(_mm256_blendv_epi8(raw(permuted(read(wet), parts)), raw(dry), parts)));
        wet += std::popcount(~marks.land & kAllLanes);
      }
    }
    if (flipped == 0) return;
    for (std::size_t at = 0; at < kGroup; at += kLanes) {
      std::byte* const words = group + at * sizeof(Word);
      write(words, read(words) ^ sign_bits(flipped >> at));
    }
  }

  [[GRIDCAST_AVX2]] static std::uint16_t signs_of(const Word* block) {
    std::uint64_t all = 0;
    for (std::size_t at = 0; at < kBlock; at += kLanes) all |= signs(read(block + at)) << at;
    return all;
  }

  // A byte that two steps share is written with the later one, which so takes in the other's top.
  [[GRIDCAST_AVX2]] static unsigned pack(const Word* block, unsigned shift, std::byte* out) {
    std::array<Steps, kBlock / kLanes> all;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    Vector spread{};
    for (std::size_t i = 0; i < all.size(); ++i)
      spread |= all[i].steps = steps_at(block + i * kLanes, shift);
    const unsigned width = kWidthFor<Word>[std::bit_width(any_bits(spread))];
    Vector last{};
    for (std::size_t i = 0; i < all.size(); ++i) {
      const Packing& packing = kHalvesPackings<Word>[width][i % kVectorsOfEight];
      const Vector first_bits = read(packing.first_bits.data());
      const Vector turned = one_lane_on(all[i].steps);
      const Vector before =
          kIsWide ? typed(_mm256_blend_epi32(raw(turned), raw(last), 0x03)) : turned;
      const Vector placed = all[i].steps << first_bits | shifted_out(before, width - first_bits);
      const __m256i packed = shuffled(raw(placed), packing.vector_byte);
      std::byte* const eight = out + i / kVectorsOfEight * width;
      _mm_storeu_si128(reinterpret_cast<__m128i*>(eight + packing.stores[0]),
                       _mm256_castsi256_si128(packed));
      _mm_storeu_si128(reinterpret_cast<__m128i*>(eight + packing.stores[1]),
                       _mm256_extracti128_si256(packed, 1));
      last = turned;
    }
    return width;
  }

  [[GRIDCAST_AVX2]] static void unpack(const std::byte* in, unsigned width, std::size_t count,
                                       unsigned shift, std::uint16_t signs, Word* block) {
    if (count < kBlock || width == 0)
      return PortableKernel<Word>::unpack(in, width, count, shift, signs, block);
    const Word ones = _bzhi_u64(UINT64_MAX, width);
    Vector before = Vector{} + block[-1];
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kBlock / kLanes; ++i) {
      const Packing& packing = kHalvesPackings<Word>[width][i % kVectorsOfEight];
      const std::byte* const eight = in + i / kVectorsOfEight * width;
      const __m256i packed =
          _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(eight + packing.loads[1]),
                              reinterpret_cast<const __m128i*>(eight + packing.loads[0]));
      const Vector steps =
          typed(shuffled(packed, packing.packed_byte)) >> read(packing.first_bits.data()) & ones;
      const Vector sums = running_sums((steps >> 1U ^ (0 - (steps & 1U))) << shift);
      write(block + i * kLanes, ((before + sums) & ~kSign<Word>) | sign_bits(signs, i * kLanes));
      before += permuted(sums, kIsWide ? _mm256_set1_epi64x(7LL << 32U | 6) : _mm256_set1_epi32(7));
    }
  }

 private:
  using Packing = HalvesPacking<Word>;
  // NOLINTNEXTLINE(modernize-use-using): GCC ignores the attribute on an alias of a dependent type.
  typedef Word Vector __attribute__((vector_size(32)));
  struct Steps {
    Vector steps;
  };
  static constexpr bool kIsWide = sizeof(Word) == 8;
  static constexpr std::size_t kLanes = Packing::kLanes;
  static constexpr std::size_t kVectorsOfEight = 8 / kLanes;
  static constexpr std::uint64_t kAllLanes = (1U << kLanes) - 1;

  [[GRIDCAST_AVX2]] static __m256i raw(Vector words) { return reinterpret_cast<__m256i>(words); }
  [[GRIDCAST_AVX2]] static Vector typed(__m256i bits) { return reinterpret_cast<Vector>(bits); }
  [[GRIDCAST_AVX2]] static Vector read(const void* from) {
    return typed(_mm256_loadu_si256(static_cast<const __m256i*>(from)));
  }
  [[GRIDCAST_AVX2]] static void write(void* to, Vector words) {
    _mm256_storeu_si256(static_cast<__m256i*>(to), raw(words));
  }
  [[GRIDCAST_AVX2]] static __m256i widened(const std::array<std::int8_t, 8>& parts) {
    return _mm256_cvtepi8_epi32(_mm_loadu_si64(parts.data()));
  }
  [[GRIDCAST_AVX2]] static Vector permuted(Vector words, __m256i parts) {
    return typed(_mm256_permutevar8x32_epi32(raw(words), parts));
  }
  [[GRIDCAST_AVX2]] static __m256i shuffled(__m256i bytes,
                                            const std::array<std::uint8_t, 32>& sources) {
    return _mm256_shuffle_epi8(bytes, raw(read(sources.data())));
  }
  [[GRIDCAST_AVX2]] static Vector one_lane_on(Vector words) {
    return kIsWide ? typed(_mm256_permute4x64_epi64(raw(words), 0x93))
                   : permuted(words, _mm256_setr_epi32(7, 0, 1, 2, 3, 4, 5, 6));
  }
  // To the right, by as much as a whole word.
  [[GRIDCAST_AVX2]] static Vector shifted_out(Vector words, Vector bits) {
    return typed(kIsWide ? _mm256_srlv_epi64(raw(words), raw(bits))
                         : _mm256_srlv_epi32(raw(words), raw(bits)));
  }
  [[GRIDCAST_AVX2]] static std::uint64_t signs(Vector words) {
    return static_cast<unsigned>(kIsWide ? _mm256_movemask_pd(_mm256_castsi256_pd(raw(words)))
                                         : _mm256_movemask_ps(_mm256_castsi256_ps(raw(words))));
  }
  // From bit `first` of the signs on.
  [[GRIDCAST_AVX2]] static Vector sign_bits(Word signs, Word first = 0) {
    const Vector lanes =
        typed(kIsWide ? _mm256_setr_epi64x(0, 1, 2, 3) : _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
    return (Vector{} + signs) << (kBits<Word> - 1 - first - lanes) & kSign<Word>;
  }
  [[GRIDCAST_AVX2]] static Word any_bits(Vector words) {
    const __m128i half =
        _mm256_castsi256_si128(raw(words)) | _mm256_extracti128_si256(raw(words), 1);
    const std::uint64_t bits = _mm_cvtsi128_si64(half | _mm_unpackhi_epi64(half, half));
    return kIsWide ? bits : bits | bits >> 32U;
  }

  [[GRIDCAST_AVX2]] static Vector steps_at(const Word* words, unsigned shift) {
    const Vector difference =
        ((read(words) & ~kSign<Word>) >> shift) - ((read(words - 1) & ~kSign<Word>) >> shift);
    return difference << 1U ^ (0 - (difference >> (kBits<Word> - 1)));
  }

  [[GRIDCAST_AVX2]] static Vector running_sums(Vector words) {
    if (!kIsWide) words += typed(_mm256_slli_si256(raw(words), 4));
    words += typed(_mm256_slli_si256(raw(words), 8));
    const __m256i lasts = _mm256_shuffle_epi32(raw(words), kIsWide ? 0xee : 0xff);
    return words + typed(_mm256_permute2x128_si256(lasts, lasts, 0x08));
  }
};
// NOLINTEND(portability-simd-intrinsics)

}  // namespace gridcast::coding
