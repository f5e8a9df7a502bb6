// Makes a long chain shallow, without giving any port much more to do.
//
// The vector is split into equal shares. Each has a track from the chain's first place to its last,
// which rides the chain or takes shortcuts. The places that a shortcut skips are a rib. They still
// pass the share along the chain: away from the track in a broadcast, and into it in a reduction.
// No place starts or ends two shortcuts, so no port carries more than the vector and one share.
#pragma once

#include <cstdint>
#include <vector>

namespace gridcast::plan {

// For each place in the chain, the later one that it could send to directly, or 0. No two are
// alike.
using Jumps = std::vector<std::uint32_t>;

struct Shortcut {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  std::uint32_t share = 0;
};

struct Tracks {
  std::vector<Shortcut> shortcuts;
  // For each share, the most places that its bytes pass on the way out from the first place.
  std::vector<std::size_t> depths;
  std::size_t depth_inward = 0;  // The same on the way to the last place, for the deepest share.

  std::size_t shares() const { return depths.size(); }
};

// A single share takes no shortcut, since that would double a port's work.
Tracks lay_tracks(const Jumps& jumps, std::size_t shares);

}  // namespace gridcast::plan
