// Buffers with no memory behind them, whose bytes are known by where they came from.
#pragma once

#include "bench/rank/store.hpp"
#include "sim/provenance.hpp"

namespace gridcast::bench {

// What all ranks' stores share. Addresses are never given back to the Provenance, so they are
// handed on from rank to rank.
struct ProvenancePool {
  sim::Provenance provenance;
  std::multimap<std::size_t, std::byte*> spare;
  std::map<std::tuple<const workload::Field*, Type, bool>, sim::Texture> textures;
};

class ProvenanceStore final : public Store {
 public:
  explicit ProvenanceStore(ProvenancePool& pool) : pool_(&pool) {}

  void fill(ByteSpan bytes, const Inputs& inputs, Rank rank) override;
  bool holds(ByteSpan bytes, const Inputs& inputs, std::span<const Rank> ranks,
             std::size_t offset) override;
  void poison(ByteSpan bytes) override;
  std::uint64_t digest(ByteSpan bytes) override { return pool_->provenance.digest(bytes); }
  std::uint64_t glance(ByteSpan bytes) override;

 private:
  std::shared_ptr<std::byte> allocate(std::size_t size) override;

  sim::Texture texture_of(const Inputs& inputs);

  ProvenancePool* pool_;
};

}  // namespace gridcast::bench
