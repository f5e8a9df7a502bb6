#include "base/streaming_copy.hpp"

#include <algorithm>
#include <cstdint>
#include <cstring>

// The sanitizers do not see non-temporal stores.
#if defined(__SSE2__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
#define GRIDCAST_STREAMING_STORES
#include <emmintrin.h>
#endif

namespace gridcast::base {
namespace {

// `to` is the start of a cache line, and `from` is as long as some whole ones.
void stream_lines(std::span<const std::byte> from, std::byte* to) {
#ifdef GRIDCAST_STREAMING_STORES
#pragma GCC unroll 4
  for (std::size_t at = 0; at < from.size(); at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(&from[at])));
  }
#else
  std::copy(from.begin(), from.end(), to);
#endif
}

void end_streaming() {
#ifdef GRIDCAST_STREAMING_STORES
  _mm_sfence();
#endif
}

std::size_t bytes_before_line(const std::byte* to) {
  return -reinterpret_cast<std::uintptr_t>(to) % kCacheLine;
}

}  // namespace

void streaming_copy(std::span<const std::byte> from, std::byte* to) {
  // A shorter one belongs to a collective that is over while its bytes are still in the cache.
  constexpr std::size_t kShortest = 16 << 10;
  const auto source = reinterpret_cast<std::uintptr_t>(from.data());
  const auto target = reinterpret_cast<std::uintptr_t>(to);
  const bool overlap = source < target + from.size() && target < source + from.size();
  if (from.size() >= kShortest && !overlap) {
    const std::size_t begin = bytes_before_line(to);
    const std::size_t end = from.size() - (from.size() - begin) % kCacheLine;
    // The partial lines go first, so that their reads from memory overlap the rest.
    std::memcpy(to, from.data(), begin);
    std::memcpy(to + end, from.data() + end, from.size() - end);
    stream_lines(from.subspan(begin, end - begin), to + begin);
    return end_streaming();
  }
  if (!from.empty()) std::memmove(to, from.data(), from.size());
}

void StreamingWriter::write(std::span<const std::byte> piece) {
  const auto take = [&](std::size_t most) {
    const std::span<const std::byte> taken = piece.first(std::min(most, piece.size()));
    piece = piece.subspan(taken.size());
    return taken;
  };
  const auto stream = [this](std::span<const std::byte> lines) {
    stream_lines(lines, next_);
    next_ += lines.size();
  };
  const auto hold = [this](std::span<const std::byte> bytes) {
    std::copy(bytes.begin(), bytes.end(), line_.begin() + held_);
    held_ += bytes.size();
  };
  const std::span<const std::byte> before_first_line = take(bytes_before_line(next_));
  next_ = std::copy(before_first_line.begin(), before_first_line.end(), next_);
  if (held_ > 0) hold(take(kCacheLine - held_));
  if (held_ == kCacheLine) {
    stream(line_);
    held_ = 0;
  }
  stream(take(piece.size() - piece.size() % kCacheLine));
  hold(piece);
}

StreamingWriter::~StreamingWriter() {
  std::copy_n(line_.begin(), held_, next_);
  end_streaming();
}

}  // namespace gridcast::base
