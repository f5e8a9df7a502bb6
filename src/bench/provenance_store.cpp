#include "bench/provenance_store.hpp"

#include <bit>

#include "bench/casting.hpp"

namespace gridcast::bench {

void ProvenanceStore::fill(Buffer bytes, const Inputs& inputs, Rank rank) {
  if (!bytes.empty()) pool_->provenance.fill(bytes, mix(inputs.key, rank));
}

bool ProvenanceStore::holds(Buffer bytes, const Inputs& inputs, std::span<const Rank> ranks,
                            std::size_t offset) {
  std::uint64_t marks = 0;
  for (const Rank rank : ranks) marks += sim::mark(mix(inputs.key, rank));
  return bytes.empty() || pool_->provenance.holds(bytes, marks, offset);
}

void ProvenanceStore::poison(Buffer bytes) { fill(bytes, {}, -1); }

std::uint64_t ProvenanceStore::glance(Buffer bytes) {
  if (bytes.empty() || pool_->provenance.runs(bytes).front().inputs == 0) return 0;
  return digest(bytes);
}

std::shared_ptr<std::byte> ProvenanceStore::allocate(std::size_t size) {
  constexpr std::size_t kLeast = 1 << 24;
  const std::size_t room = std::bit_ceil(std::max(size, kLeast));
  const auto spare = pool_->spare.extract(room);
  return {spare ? spare.mapped() : pool_->provenance.reserve(room).data(),
          [pool = pool_, room](std::byte* start) { pool->spare.emplace(room, start); }};
}

}  // namespace gridcast::bench
