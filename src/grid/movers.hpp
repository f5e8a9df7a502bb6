// Which nodes give up their ranks in a save, and who keeps what they held of the checkpoint
// meanwhile. checkpoint/hand_over.cpp has the steps.
#pragma once

#include <span>

#include "grid/placement.hpp"
#include "grid/rank_table.hpp"
#include "grid/second_partners.hpp"

namespace gridcast {

enum class Wish : std::uint8_t {
  stay,
  go_home,  // See may_go_home(). The node is then restarted as a spare.
  retire,   // It then stays out until somebody restarts it.
};

// What each node says in a save.
struct Petition {
  Wish wish = Wish::stay;
  std::uint8_t working_links = 0;  // A bit for each Direction.

  std::uint8_t packed() const { return static_cast<unsigned>(wish) << 4U | working_links; }
  static Petition unpacked(std::uint8_t byte) {
    return {static_cast<Wish>(byte >> 4U), static_cast<std::uint8_t>(byte & 15U)};
  }
};

// Whether the job goes on without this node: the rest are connected, a majority, and enough to hold
// all ranks.
bool can_do_without(const Map& map, NodeId node);

// Whether ranks come nearer to their homes if this node gives up another's. Either their home is
// idle, or this is a home that makes room for its own. That also ends a circle of homes that hold
// each other's ranks. It waits while any home is idle, or the ranks might only move there.
bool may_go_home(const Map& map, NodeId node);

struct ThirdCopy {
  Rank of = 0;
  Rank from = 0;  // One of the image's holders that stays.
  Rank to = 0;
};

inline constexpr std::size_t kMostStandIns = 3;  // Of one image.

struct SafeMove {
  std::vector<NodeId> movers;  // Ascending.
  // One for each image that a mover holds, or that one loss could take once the movers have gone,
  // as when they open a torus. Its stand-in is the nearest node that stays and that no loss takes
  // with the image's other holders, or else shares least. If one node moves, it may have several.
  std::vector<ThirdCopy> copies;
  // Only if those are not enough: the idle node that gets all that the one mover holds, and then
  // its ranks. The mover is a further stand-in for any other image that needs it.
  std::optional<NodeId> successor;
};

// Nothing unless every image stays on two nodes, which no more losses take than took its holders
// before. Only `listeners` can be successors.
std::optional<SafeMove> make_safe(const RankTable& ranks, const FailureDomains& domains,
                                  const Keepers& keepers, std::vector<NodeId> movers,
                                  std::span<const NodeId> listeners);

// `petitions` are by rank, and a node's wish is that of its first. Those that retire come first.
// The rest wait for a later save if they would
//
// - find no spare, or their home taken,
// - part the map, or make the movers over a quarter of it,
// - take both copies of an image away, or
// - leave any image less safe than it was.
SafeMove choose_move(const Map& map, const RankTable& ranks, const FailureDomains& domains,
                     std::vector<Petition> petitions, const Keepers& keepers,
                     std::span<const NodeId> listeners);

// While some ranks have no holder, an image that only one rank has left goes to a stand-in, chosen
// likewise. `lone` has those images with their holders.
std::vector<ThirdCopy> choose_stand_ins_for_lone(const RankTable& ranks, const Overlap& overlap,
                                                 std::span<const NodeId> dead,
                                                 std::vector<ThirdCopy> lone);

// In a restore, a newcomer's port is busy with its own images. So the copies that it should keep go
// to stand-ins instead, chosen likewise, but each for one node, and none that `is_busy`. `lacking`
// and `is_busy` go by a node's first rank. It is empty unless every stand-in is as safe as the
// partner would be.
std::vector<ThirdCopy> choose_stand_ins_for_partners(const RankTable& ranks, const Overlap& overlap,
                                                     std::span<const Rank> partners,
                                                     std::span<const Rank> lacking,
                                                     std::vector<bool> is_busy);

}  // namespace gridcast
