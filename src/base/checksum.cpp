#include "base/checksum.hpp"

#include <xxhash.h>

namespace gridcast::base {

#ifdef __x86_64__
std::uint64_t checksum_avx2(const void* bytes, std::size_t size);
std::uint64_t checksum_avx512(const void* bytes, std::size_t size);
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

}  // namespace gridcast::base
