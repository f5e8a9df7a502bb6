// Compiled for AVX-512, so it includes nothing whose inline functions another file might share.
#include <xxhash.h>

namespace gridcast::base {

XXH64_hash_t checksum_avx512(const void* bytes, size_t size) { return XXH3_64bits(bytes, size); }

void add_to_checksum_avx512(void* state, const void* bytes, size_t size) {
  XXH3_64bits_update(static_cast<XXH3_state_t*>(state), bytes, size);
}

}  // namespace gridcast::base
