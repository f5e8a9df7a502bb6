// The breadth-first tree of the members, and how blocks stream through it.
#pragma once

#include "plan/patterns/tree.hpp"

namespace gridcast::plan {

// Each member's parent is the next member on its shortest path to the root. Where the members are
// connected, that is a neighbour.
struct NearestTree {
  NearestTree(const PlanContext& context, NodeId root);

  // For a flow along each edge, so that the node with the most children stays within its memory.
  std::size_t window() const;
  std::size_t largest_packet() const;

  NodeId root;
  Edges edges;                // Nearest child first.
  std::vector<NodeId> order;  // The root, and then each edge's child.
  std::size_t height = 0;     // In hops.
  std::size_t widest = 0;     // The most children of any member.
};

// Many senders cannot share a link, so each node passes on its subtree's blocks. All nodes follow
// one `order` of the members, which is why none waits for ever. `blocks` go by PlanContext::place.
void gather_along(Plan& plan, Plan::LaneWriter& lane, const NearestTree& tree,
                  std::optional<std::size_t> window = {});
// The root combines `sources` to make each block.
void scatter_along(Plan& plan, Plan::LaneWriter& lane, const NearestTree& tree,
                   const std::vector<NodeId>& order, const std::vector<Range>& blocks,
                   const Flows& sources = {Flow::input});
// Far blocks leave first, so that all arrive at about the time that the last one leaves.
std::vector<NodeId> farthest_first(const NearestTree& tree);

}  // namespace gridcast::plan
