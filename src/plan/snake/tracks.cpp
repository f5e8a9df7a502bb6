#include "plan/snake/tracks.hpp"

#include <algorithm>
#include <bit>

namespace gridcast::plan {
namespace {

std::size_t furthest_behind(ShareSet riding, const std::vector<std::size_t>& skipped) {
  std::size_t last = std::countr_zero(riding.to_ulong());
  for (auto rest = riding.to_ulong(); rest != 0; rest &= rest - 1) {
    const std::size_t share = std::countr_zero(rest);
    if (skipped[share] < skipped[last]) last = share;
  }
  return last;
}

}  // namespace

// One pass along the chain. Where jumps are scarce the shares just ride on, so a hostile map costs
// depth and nothing else.
Tracks lay_tracks_outward(const Jumps& jumps, std::size_t shares) {
  const std::size_t places = jumps.size();
  Tracks tracks{std::vector<ShareSet>(places), std::vector<ShareSet>(places),
                std::vector<std::size_t>(shares)};
  std::vector<std::size_t> skipped(shares);
  ShareSet riding = ShareSet().set() >> (kMostShares - shares);
  for (std::size_t place = 0; shares > 1 && place < places; ++place) {
    riding |= tracks.landing[place];
    const std::size_t target = jumps[place];
    if (target == 0) continue;
    // The port is spared whatever lands at the next place.
    for (std::size_t room = tracks.landing[place + 1].count() + 1; room > 0 && riding.any();
         --room) {
      const std::size_t share = furthest_behind(riding, skipped);
      tracks.depths[share] = std::max(tracks.depths[share], target - skipped[share]);
      skipped[share] += target - place - 1;
      riding.reset(share);
      tracks.leaving[place].set(share);
    }
    tracks.landing[target] = tracks.leaving[place];
  }
  for (std::size_t share = 0; share < shares; ++share) {
    tracks.depths[share] = std::max(tracks.depths[share], places - skipped[share]);
  }
  return tracks;
}

Tracks lay_tracks_inward(const Jumps& jumps, std::size_t shares) {
  const std::size_t last = jumps.size() - 1;
  Jumps mirrored(jumps.size());
  for (std::size_t place = 0; place <= last; ++place) {
    if (jumps[place] != 0) mirrored[last - jumps[place]] = last - place;
  }
  Tracks tracks = lay_tracks_outward(mirrored, shares);
  std::swap(tracks.leaving, tracks.landing);
  std::ranges::reverse(tracks.leaving);
  std::ranges::reverse(tracks.landing);
  return tracks;
}

}  // namespace gridcast::plan
