// Turns a call into the problem that the planner is given. `gridcast plan` uses this too, so that
// the plan which it proves is the one that runs.
#pragma once

#include "engine/rank_map.hpp"

namespace gridcast::engine {

// Whether idle spares listen to it, if there are any (listening.hpp).
bool is_heard(const CollectiveArgs& call);
// Of a batch (batch_run.hpp). What a custom operation refers to may be gone before a redo.
bool is_always_a_fence(const CollectiveArgs& call);

// Blocks lie in the order of RankMap::by_node, so a node's ranks share one, and absent ranks have
// none. The call's root is live.
plan::Problem problem_of(const CollectiveArgs& call, const RankMap& rank_map);

// The problem of a call that has blocks, and where each rank's block lies.
struct CallLayout {
  CollectiveArgs call;  // Only what the rest follows from.
  bool is_heard = false;
  std::shared_ptr<const plan::Problem> problem;  // Its plan keeps it for longer.
  std::vector<std::size_t> offsets;  // In a caller's whole vector, by rank. Then where it ends.
  std::vector<std::size_t> places;   // In the plan's vector, by rank.
};
// These take time and memory for every rank. So the latest few are kept with the RankMap, where a
// call that is repeated finds its own, as do all the nodes of a simulation.
std::shared_ptr<const CallLayout> layout_of(const CollectiveArgs& call, const RankMap& rank_map);

// For a call that has trades, on a node with so many of its ranks.
plan::Problem problem_of(const CollectiveArgs& call, std::shared_ptr<const plan::Trades> trades,
                         std::size_t local_ranks);

inline std::size_t block_bytes(const CollectiveArgs& call, Rank rank) {
  return (call.counts.empty() ? call.count : call.counts[rank]) * call.element;
}

}  // namespace gridcast::engine
