// What the seed decides about one call. It depends on nothing but the cue and the members, so a
// rank that rejoins, and whoever works out the bound, arrive at the same.
#pragma once

#include <span>

#include "engine/commands.hpp"
#include "workload/rank_group.hpp"
#include "workload/script.hpp"

namespace gridcast::workload {

// The finaliser of SplitMix64 (Steele, Lea and Flood, 2014).
constexpr std::uint64_t mix(std::uint64_t key, std::uint64_t more) {
  std::uint64_t bits = key + (more + 1) * 0x9e3779b97f4a7c15U;
  bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9U;
  bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111ebU;
  return bits ^ (bits >> 31U);
}

// 1, 1/2^exponent, 1/3^exponent, ..., in an order that the key decides.
std::vector<double> shuffled_zipf(std::size_t count, double exponent, std::uint64_t key);

struct CallParams {
  const Script& script;
  CallIndex call_index;
  RankGroup group;
  std::span<const Rank> members;  // Ascending.

  const WorkloadStep& step() const { return script.steps[call_index.step]; }
  // Of the inputs, and new for every collective.
  std::uint64_t key() const;
  Rank root() const;
  // The elements of each rank's block. The members share the whole vector, and others get none.
  std::vector<std::size_t> counts() const;
  // The call as the engine sees it, without its buffers.
  engine::CollectiveArgs issue() const;
  Duration compute_time(Rank rank) const;
  // The member that a halo's side goes to and comes from.
  std::optional<Rank> partner(Rank rank, Direction side) const;
};

}  // namespace gridcast::workload
