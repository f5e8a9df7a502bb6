#include "bench/rank/provenance_store.hpp"

#include <bit>

#include "workload/call_params.hpp"

namespace gridcast::bench {

void ProvenanceStore::fill(ByteSpan bytes, const Inputs& inputs, Rank rank) {
  if (!bytes.empty()) pool_->provenance.fill(bytes, workload::mix(inputs.key, rank));
}

bool ProvenanceStore::holds(ByteSpan bytes, const Inputs& inputs, std::span<const Rank> ranks,
                            std::size_t offset) {
  std::uint64_t marks = 0;
  for (const Rank rank : ranks) marks += sim::mark(workload::mix(inputs.key, rank));
  return bytes.empty() || pool_->provenance.holds(bytes, marks, offset);
}

void ProvenanceStore::poison(ByteSpan bytes) { fill(bytes, {}, -1); }

std::uint64_t ProvenanceStore::glance(ByteSpan bytes) {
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
