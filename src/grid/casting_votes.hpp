// Says which half of a map may make the next, if exactly half are members and the rest have come
// back as new processes.
//
// Neither half can tell whether the other's old processes have ended, or run on where they are cut
// off. So each map has one casting vote, and names its keeper: the launcher of its lowest member,
// or that process itself if it has none. The first process of that node to hear of a tie takes the
// vote: the member for its own half, or a successor for the half that has outlived the member.
//
// Invariants, which tests/model/recovery.pml checks:
//
// 1. A vote is taken once. So only halves with the lowest member are quorums, or only halves
//    without it. Either way, any two share a voter.
// 2. Nothing rests on the member's having ended. If the keeper is lost, no successor gets the vote.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "grid/shape.hpp"

namespace gridcast {

// One keeper's memory, which processes may share. All zeros are a valid one.
struct CastingVotes {
  enum class Taker : std::uint8_t { member = 1, successor };

  // Returns whether the map's vote is this taker's, from now on or from before. No vote is ever
  // forgotten, so a keeper that is full gives no more.
  bool take(std::uint64_t map, Taker taker) {
    const std::uint64_t wanted = map << 2U | static_cast<std::uint64_t>(taker);
    for (std::atomic<std::uint64_t>& entry : taken) {
      std::uint64_t found = 0;
      if (entry.compare_exchange_strong(found, wanted)) return true;
      if (found >> 2U == wanted >> 2U) return found == wanted;
    }
    return false;
  }

  std::uint64_t keeper = 0;  // Random.
  // The last that is known to name this keeper. It tells a launcher whether to await restarts.
  std::atomic<Epoch> latest_map{};
  std::array<std::atomic<std::uint64_t>, 16384> taken{};
};

}  // namespace gridcast
