// An allgather or a reduce-scatter of one range of the vector, along one spanning tree.
//
// A block goes up toward the tree's origin, and down every branch that it did not come from. So it
// crosses each edge once, as a broadcast from its owner would. A reduce-scatter is the same
// backward: partial sums come from all sides, and meet on their way to the owner.
#pragma once

#include <functional>

#include "plan/patterns/tree.hpp"

namespace gridcast::plan {

// Which of the local node's children has this member in its subtree, if any.
using ChildToward = std::function<std::optional<std::size_t>(NodeId owner)>;

// `up` and `down` have the same children in the same order. It adds two lanes, and a local flow of
// `window` packets between them.
void move_blocks_along(Plan& plan, Range range, const TreeFlows& up, const TreeFlows& down,
                       const ChildToward& child_toward, std::size_t window);

}  // namespace gridcast::plan
