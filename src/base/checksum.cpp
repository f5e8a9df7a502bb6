#include "base/checksum.hpp"

#include <xxhash.h>

#include <new>

namespace gridcast::base {

#ifdef __x86_64__
std::uint64_t checksum_avx2(const void* bytes, std::size_t size);
std::uint64_t checksum_avx512(const void* bytes, std::size_t size);
void add_to_checksum_avx2(void* state, const void* bytes, std::size_t size);
void add_to_checksum_avx512(void* state, const void* bytes, std::size_t size);
#endif

std::uint64_t checksum(std::span<const std::byte> bytes) {
#ifdef __x86_64__
  if (bytes.size() > XXH3_MIDSIZE_MAX) {
    if (__builtin_cpu_supports("avx512f")) return checksum_avx512(bytes.data(), bytes.size());
    if (__builtin_cpu_supports("avx2")) return checksum_avx2(bytes.data(), bytes.size());
  }
#endif
  return XXH3_64bits(bytes.data(), bytes.size());
}

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): the library does that.
RunningChecksum::RunningChecksum() {
  static_assert(sizeof(XXH3_state_t) <= sizeof state_ && alignof(XXH3_state_t) <= 64);
  XXH3_64bits_reset(new (state_.data()) XXH3_state_t);
}

void RunningChecksum::add(std::span<const std::byte> bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f"))
    return add_to_checksum_avx512(state_.data(), bytes.data(), bytes.size());
  if (__builtin_cpu_supports("avx2"))
    return add_to_checksum_avx2(state_.data(), bytes.data(), bytes.size());
#endif
  XXH3_64bits_update(reinterpret_cast<XXH3_state_t*>(state_.data()), bytes.data(), bytes.size());
}

std::uint64_t RunningChecksum::value() const {
  return XXH3_64bits_digest(reinterpret_cast<const XXH3_state_t*>(state_.data()));
}

}  // namespace gridcast::base
