#include "bench/rank/provenance_store.hpp"

#include <bit>

#include "workload/call_params.hpp"

namespace gridcast::bench {

sim::Texture ProvenanceStore::texture_of(const Inputs& inputs) {
  constexpr std::size_t kSampleBytes = 32 << 20;
  if (inputs.field == nullptr) return sim::Texture::random;
  const bool has_factors = inputs.is_summed && inputs.own_part_of == 0;
  const auto [known, is_new] =
      pool_->textures.try_emplace({inputs.field, inputs.type, has_factors});
  if (!is_new) return known->second;
  std::vector<std::byte> sample(kSampleBytes);
  Inputs{.type = inputs.type, .field = inputs.field, .is_summed = has_factors}.fill(sample, 0);
  return known->second = pool_->provenance.add_texture(sample);
}

void ProvenanceStore::fill(ByteSpan bytes, const Inputs& inputs, Rank rank) {
  const std::uint64_t name = workload::mix(inputs.key, rank);
  if (inputs.own_part_of == 0) return pool_->provenance.fill(bytes, name, 0, texture_of(inputs));
  const std::size_t element = bytes.size() / inputs.own_part_of;
  const auto [first, end] = inputs.own_part(rank);
  pool_->provenance.fill(bytes, name, 0, sim::Texture::zeros);
  pool_->provenance.fill(bytes.first(end * element).subspan(first * element), name, first * element,
                         texture_of(inputs));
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
