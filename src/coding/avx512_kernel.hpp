// What PortableKernel does, with the byte permutations and compressions of AVX-512.
#pragma once

#include <immintrin.h>

#include <algorithm>

#include "coding/words.hpp"

#define GRIDCAST_AVX512 gnu::target("avx512f,avx512bw,avx512dq,avx512vbmi,bmi,bmi2,popcnt")

namespace gridcast::coding {

// Where a vector's steps lie when they are packed to one width.
template <class Word>
struct alignas(64) Packing {
  static constexpr unsigned kLanes = 64 / sizeof(Word);

  std::array<Word, kLanes> first_bits{};       // Of each step, within its first byte.
  std::array<std::uint8_t, 64> packed_byte{};  // By byte of the vector.
  // By packed byte: the vector's bytes that hold its lowest bit, and its highest.
  std::array<std::uint8_t, 64> low_byte{};
  std::array<std::uint8_t, 64> high_byte{};
};

template <class Word>
[[gnu::visibility("hidden")]] inline constexpr auto kPackings = [] {
  std::array<Packing<Word>, kBits<Word> + 1> all{};
  for (unsigned width = 8; width <= kBits<Word>; ++width) {
    for (unsigned byte = 0; byte < 64; ++byte) {
      const unsigned lane = byte / sizeof(Word);
      const auto holder = [&](unsigned bit) {
        return (bit / width * sizeof(Word) + byte - bit / width * width / 8) % 64;
      };
      all[width].first_bits[lane] = lane * width % 8;
      all[width].packed_byte[byte] = lane * width / 8 + byte % sizeof(Word);
      all[width].low_byte[byte] = holder(8 * byte);
      all[width].high_byte[byte] = holder(8 * byte + 7);
    }
  }
  return all;
}();

// NOLINTBEGIN(portability-simd-intrinsics): PortableKernel is the portable one.
template <class W>
class Avx512Kernel {
 public:
  using Word = W;

  [[GRIDCAST_AVX512]] static Marks mark(const std::byte* group, Word land) {
    Marks marks;
    for (std::size_t at = 0; at < kGroup; at += kLanes) {
      const Vector difference = read(group + at * sizeof(Word)) ^ land;
      marks.land |= zeros(difference << 1U) << at;
      marks.flipped |= signs(difference) << at;
    }
    marks.flipped &= marks.land;
    return marks;
  }

  [[GRIDCAST_AVX512]] static void take_wet(const std::byte* group, std::uint64_t land, Word* wet) {
    for (std::size_t at = 0; at < kGroup; at += kLanes) {
      const std::uint64_t is_wet = ~land >> at & kAllLanes;
      const __m512i words = _mm512_loadu_si512(group + at * sizeof(Word));
      _mm512_storeu_si512(wet, kIsWide ? _mm512_maskz_compress_epi64(is_wet, words)
                                       : _mm512_maskz_compress_epi32(is_wet, words));
      wet += std::popcount(is_wet);
    }
  }

  [[GRIDCAST_AVX512]] static void put_back(const Word* wet, Marks marks, Word land,
                                           std::byte* group) {
    for (std::size_t at = 0; at < kGroup; at += kLanes) {
      const std::uint64_t is_wet = ~marks.land >> at & kAllLanes;
      const __m512i dry = raw(sign_bits(marks.flipped >> at) ^ land);
      const __m512i words = _mm512_loadu_si512(wet);
      _mm512_storeu_si512(group + at * sizeof(Word),
                          kIsWide ? _mm512_mask_expand_epi64(dry, is_wet, words)
                                  : _mm512_mask_expand_epi32(dry, is_wet, words));
      wet += std::popcount(is_wet);
    }
  }

  [[GRIDCAST_AVX512]] static std::uint16_t signs_of(const Word* block) {
    std::uint64_t all = 0;
    for (std::size_t at = 0; at < kBlock; at += kLanes) all |= signs(read(block + at)) << at;
    return all;
  }

  [[GRIDCAST_AVX512]] static unsigned pack(const Word* block, unsigned shift, std::byte* out) {
    const Vector first = steps_at(block, shift);
    const Vector last = steps_at(block + kBlock - kLanes, shift);
    const Word spread =
        kIsWide ? _mm512_reduce_or_epi64(raw(first | last)) : _mm512_reduce_or_epi32(raw(first));
    const unsigned width = kWidthFor<Word>[std::bit_width(spread)];
    write_packed(first, width, out);
    if (kIsWide) write_packed(last, width, out + width);
    return width;
  }

  [[GRIDCAST_AVX512]] static void unpack(const std::byte* in, unsigned width, std::size_t count,
                                         unsigned shift, std::uint16_t signs, Word* block) {
    const Packing<Word>& packing = kPackings<Word>[width];
    const Word ones = _bzhi_u64(UINT64_MAX, width);
    Vector before = Vector{} + block[-1];
    for (std::size_t at = 0; at < count; at += kLanes, in += width) {
      const std::size_t bytes = (std::min(count - at, kLanes) * width + 7) / 8;
      const __m512i packed = _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, bytes), in);
      const Vector steps =
          permuted(packed, packing.packed_byte) >> read(packing.first_bits.data()) & ones;
      const Vector sums = running_sums((steps >> 1U ^ (0 - (steps & 1U))) << shift);
      const Vector words = ((before + sums) & ~kSign<Word>) | sign_bits(signs >> at);
      _mm512_storeu_si512(block + at, raw(words));
      const __m512i last = raw(Vector{} + (kLanes - 1));
      before += typed(kIsWide ? _mm512_permutexvar_epi64(last, raw(sums))
                              : _mm512_permutexvar_epi32(last, raw(sums)));
    }
  }

 private:
  // NOLINTNEXTLINE(modernize-use-using): GCC ignores the attribute on an alias of a dependent type.
  typedef Word Vector __attribute__((vector_size(64)));
  static constexpr bool kIsWide = sizeof(Word) == 8;
  static constexpr std::size_t kLanes = Packing<Word>::kLanes;
  static constexpr std::uint64_t kAllLanes = (1U << kLanes) - 1;

  [[GRIDCAST_AVX512]] static __m512i raw(Vector words) { return reinterpret_cast<__m512i>(words); }
  [[GRIDCAST_AVX512]] static Vector typed(__m512i bits) { return reinterpret_cast<Vector>(bits); }
  [[GRIDCAST_AVX512]] static Vector read(const void* from) {
    return typed(_mm512_loadu_si512(from));
  }
  [[GRIDCAST_AVX512]] static std::uint64_t zeros(Vector words) {
    return kIsWide ? _mm512_testn_epi64_mask(raw(words), raw(words))
                   : _mm512_testn_epi32_mask(raw(words), raw(words));
  }
  [[GRIDCAST_AVX512]] static std::uint64_t signs(Vector words) {
    return kIsWide ? _mm512_movepi64_mask(raw(words)) : _mm512_movepi32_mask(raw(words));
  }
  [[GRIDCAST_AVX512]] static Vector sign_bits(std::uint64_t signs) {
    return typed(kIsWide ? _mm512_movm_epi64(signs) : _mm512_movm_epi32(signs)) & kSign<Word>;
  }
  [[GRIDCAST_AVX512]] static Vector permuted(__m512i bytes,
                                             const std::array<std::uint8_t, 64>& sources) {
    return typed(_mm512_permutexvar_epi8(_mm512_loadu_si512(sources.data()), bytes));
  }

  [[GRIDCAST_AVX512]] static Vector steps_at(const Word* words, unsigned shift) {
    const Vector difference =
        ((read(words) & ~kSign<Word>) >> shift) - ((read(words - 1) & ~kSign<Word>) >> shift);
    return difference << 1U ^ (0 - (difference >> (kBits<Word> - 1)));
  }

  [[GRIDCAST_AVX512]] static void write_packed(Vector steps, unsigned width, std::byte* out) {
    const Packing<Word>& packing = kPackings<Word>[width];
    const __m512i placed = raw(steps << read(packing.first_bits.data()));
    _mm512_storeu_si512(
        out, raw(permuted(placed, packing.low_byte) | permuted(placed, packing.high_byte)));
  }

  [[GRIDCAST_AVX512]] static Vector running_sums(Vector words) {
    const __m512i zero = _mm512_setzero_si512();
    if (!kIsWide) words += typed(_mm512_alignr_epi32(raw(words), zero, 15));
    words += typed(_mm512_alignr_epi32(raw(words), zero, 14));
    words += typed(_mm512_alignr_epi32(raw(words), zero, 12));
    return words + typed(_mm512_alignr_epi32(raw(words), zero, 8));
  }
};
// NOLINTEND(portability-simd-intrinsics)

}  // namespace gridcast::coding
