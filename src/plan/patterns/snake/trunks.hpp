// Spreads a vector over a course in few stages, without giving any port much more to do.
//
// The vector is split into equal shares. Each has a track from its origin to the end of each arm,
// which rides the rings or jumps. The places that the track misses are ribs. They get the share
// along their ring, from wherever the track last left it.
#pragma once

#include <bitset>
#include <span>

#include "plan/patterns/snake/ring_order.hpp"

namespace gridcast::plan {

inline constexpr std::size_t kMostShares = 32;
using ChunkSet = std::bitset<kMostShares>;

// A node passes every share to the one ahead, but for those that land there.
struct Trunks {
  std::vector<ChunkSet> leaving;  // By node.
  std::vector<ChunkSet> landing;  // A share also lands at its origin.
  // The most places that the last bytes pass, if one origin sends its shares from last to first.
  std::size_t depth = 0;
  std::size_t longest = 0;       // The most places that any share passes, whenever it was sent.
  std::size_t fullest_jump = 0;  // In shares.
};

// `origins` holds a node of the first ring for each share. No node then sends more than the vector
// and one share. Nothing if too few jumps lead to some ring.
std::optional<Trunks> lay_trunks(const RingOrder& course, std::span<const NodeId> origins);

}  // namespace gridcast::plan
