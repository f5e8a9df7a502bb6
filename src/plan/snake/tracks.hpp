// Makes a long chain shallow, without giving any port much more to do.
//
// The vector is split into equal shares. Each has a track from the chain's first place to its last,
// which rides the chain or jumps ahead. The places that a jump skips are a rib. They still pass the
// share along the chain: away from the track in a broadcast, and into it in a reduction.
#pragma once

#include <bitset>
#include <cstdint>
#include <vector>

namespace gridcast::plan {

inline constexpr std::size_t kMostShares = 32;
using ShareSet = std::bitset<kMostShares>;

// For each place in the chain, the later one that it can send to directly, or 0. No two are alike.
using Jumps = std::vector<std::uint32_t>;

struct Tracks {
  std::vector<ShareSet> leaving;  // By place.
  std::vector<ShareSet> landing;
  std::vector<std::size_t> depths;  // By share: the most places that its bytes pass.
};

// For a broadcast from the first place. No place sends more than the vector and one share, and each
// receives just the vector. A single share never jumps.
Tracks lay_tracks_outward(const Jumps& jumps, std::size_t shares);
// The mirror image, for a reduction to the last place.
Tracks lay_tracks_inward(const Jumps& jumps, std::size_t shares);

}  // namespace gridcast::plan
