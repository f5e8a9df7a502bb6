#include "client/zero.hpp"

#include <algorithm>
#include <cstdint>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace gridcast::client {
namespace {

// An ordinary store first reads its cache line from memory, and a non-temporal one does not.
// Returns the bytes before and after the whole lines, which are still to be cleared.
std::pair<std::span<std::byte>, std::span<std::byte>> zero_past_the_cache(
    std::span<std::byte> bytes) {
#ifdef __SSE2__
  constexpr std::size_t kCacheLine = 64;
  constexpr std::size_t kTooLongForTheCache = 1 << 20;
  if (bytes.size() >= kTooLongForTheCache) {
    const std::size_t begin = -reinterpret_cast<std::uintptr_t>(bytes.data()) % kCacheLine;
    const std::size_t end = bytes.size() - (bytes.size() - begin) % kCacheLine;
    for (std::size_t at = begin; at < end; at += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(&bytes[at]), _mm_setzero_si128());
    }
    _mm_sfence();  // Such stores could otherwise land after the caller's own.
    return {bytes.first(begin), bytes.subspan(end)};
  }
#endif
  return {bytes, {}};
}

}  // namespace

void zero_bytes(std::span<std::byte> bytes) {
  const auto [before, after] = zero_past_the_cache(bytes);
  std::fill(before.begin(), before.end(), std::byte{});
  std::fill(after.begin(), after.end(), std::byte{});
}

}  // namespace gridcast::client
