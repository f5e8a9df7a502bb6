#include "plan/snake/tracks.hpp"

#include <algorithm>
#include <optional>

namespace gridcast::plan {
namespace {

class Track {
 public:
  std::ptrdiff_t skipped() const { return skipped_; }

  void jump(std::ptrdiff_t from, std::ptrdiff_t to) {
    const std::ptrdiff_t passed = from - skipped_ + 1;
    const std::ptrdiff_t rib = to - from - 1;
    deepest_rib_ = std::max(deepest_rib_, passed + rib);
    head_start_ = std::max(head_start_, rib - passed);
    skipped_ += rib;
  }

  std::size_t depth_outward(std::ptrdiff_t places) const {
    return std::max(deepest_rib_, places - skipped_);
  }
  std::size_t depth_inward(std::ptrdiff_t places) const { return places - skipped_ + head_start_; }

 private:
  std::ptrdiff_t skipped_ = 0;
  std::ptrdiff_t deepest_rib_ = 0;
  std::ptrdiff_t head_start_ = 0;  // By which the longest way in outlasts the track itself.
};

}  // namespace

// One pass along the chain. Each jump goes to the share that has fallen furthest behind, of those
// that are riding the chain there. Where jumps are scarce the shares just ride on, so a hostile map
// costs depth and nothing else.
Tracks lay_tracks(const Jumps& jumps, std::size_t shares) {
  std::vector<Track> tracks(shares);
  std::vector<std::uint32_t> riding;
  for (std::uint32_t share = 0; share < shares; ++share) riding.push_back(share);
  std::vector<std::optional<std::uint32_t>> landing(jumps.size());

  Tracks laid;
  laid.shortcuts.reserve(jumps.size());
  for (std::uint32_t place = 0; shares > 1 && place < jumps.size(); ++place) {
    if (const auto landed = landing[place]) riding.push_back(*landed);
    if (jumps[place] == 0 || riding.empty()) continue;
    const auto last = std::ranges::min_element(
        riding, {}, [&](std::uint32_t share) { return tracks[share].skipped(); });
    tracks[*last].jump(place, jumps[place]);
    landing[jumps[place]] = *last;
    laid.shortcuts.push_back({place, jumps[place], *last});
    riding.erase(last);
  }
  for (const Track& track : tracks) {
    laid.depths.push_back(track.depth_outward(std::ssize(jumps)));
    laid.depth_inward = std::max(laid.depth_inward, track.depth_inward(std::ssize(jumps)));
  }
  return laid;
}

}  // namespace gridcast::plan
