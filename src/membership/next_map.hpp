// How a leader turns what its survey found into the next map.
#pragma once

#include "membership/messages.hpp"

namespace gridcast::membership {

struct Assessment {
  // See agreement.hpp. The first map needs every node.
  bool has_quorum = false;
  bool is_tied = false;  // Exactly half of the last map are members, and all the rest are back.
  // Nodes of the last map that did not answer, and may yet: nobody saw them end, and not all their
  // links have been silent for the whole timeout.
  std::vector<NodeId> missing;
  std::vector<NodeId> unreached;  // All of the grid that did not answer.
  bool has_held_links = false;    // To any of those.
  // A missing node may be well, and lie behind one that is not. Its links to the nodes that did
  // answer are cut in the map, or have fallen by no known fault of its own.
  bool some_are_behind_others = false;
  // Those who answered are needed, but too few for the ranks, and the rest may only be cut off. So
  // they have no quorum, and no timeout (grid/needed_nodes.hpp).
  bool awaits_repair = false;
};

// A node that was left out within the timeout may have been the way to its neighbours until then.
Assessment assess(const Map& last, Epoch last_epoch, const Findings& findings,
                  const std::map<NodeId, Time>& lately_left_out, bool evicts_silent_nodes,
                  bool keeps_needed_nodes = false);

// Whether some nodes did not answer, and every link to them is said to be gone. While one is only
// silent, a paused node may lie beyond it, and be the way to all the others.
bool rest_is_out_of_reach_for_good(const Map& last, const Findings& findings);

// A node answers twice if it restarts in mid-survey, or if its old process runs beside a new one.
std::vector<NodeId> those_who_answered_twice(const Shape& shape, const Findings& findings);

// Everything of a decision but its origin, its holders and its verdicts.
Decision next_map(const Map& last, Epoch last_epoch, const Findings& findings);

// The share that a map gives a link. One that carries at least half as much as a slow port at
// either end is only as slow as that port makes it, and is not blamed too.
Share own_share(Link link, Share measured, const Rates& rates);

}  // namespace gridcast::membership
