#include "plan/patterns/blocks_along_tree.hpp"

#include <algorithm>

#include "plan/patterns/pieces.hpp"

namespace gridcast::plan {
namespace {

// The local node's part in moving one piece.
struct Turn {
  Plan::LaneWriter inward;
  Plan::LaneWriter outward;
  Flow local;  // From the first of those lanes to the second.
  const TreeFlows& up;
  const TreeFlows& down;
  Range range;
  bool is_below = false;  // The owner is this node, or in its subtree.
  // The flows of the child whose subtree holds the owner.
  std::optional<Flow> from_owner;
  std::optional<Flow> to_owner;
};

Flows without(Flows flows, std::optional<Flow> unwanted) {
  flows.erase(std::remove(flows.begin(), flows.end(), unwanted), flows.end());
  return flows;
}

void spread(Turn& turn) {
  FlowStep spread{.range = turn.range, .from = {turn.local}, .keep = true};
  spread.to = without(turn.down.children, turn.to_owner);
  if (turn.is_below) {
    Flows to{turn.local};
    if (turn.up.parent) to.push_back(*turn.up.parent);
    turn.inward.add(
        {.range = turn.range, .from = {turn.from_owner.value_or(Flow::input)}, .to = to});
  } else {
    spread.from = {turn.down.parent.value()};
  }
  turn.outward.add(spread);
}

void sum(Turn& turn) {
  FlowStep sum = reduce_move({turn.is_below ? turn.local : turn.up.parent.value(),
                              without(turn.up.children, turn.from_owner)});
  turn.inward.add({turn.range}, std::move(sum));
  if (!turn.is_below) return;
  FlowStep deliver{.range = turn.range, .from = {turn.local}, .keep = !turn.to_owner};
  if (turn.down.parent) deliver.from.push_back(*turn.down.parent);
  if (turn.to_owner) deliver.to = {*turn.to_owner};
  turn.outward.add(deliver);
}

}  // namespace

// All lanes take the pieces in the same order, so the earliest piece can always move.
void move_blocks_along(Plan& plan, Range range, const TreeFlows& up, const TreeFlows& down,
                       const ChildToward& child_toward, std::size_t window) {
  const NodeId self = plan.self();
  Turn turn{plan.lane(self), plan.lane(self), plan.local(window), up, down};
  // One lane has only the pieces of the node's subtree, so its progress says nothing of how urgent
  // they are, and the whole tree waits for each.
  const bool gathers = plan.problem().collective == Collective::allgather;
  if (plan.context().topology().has_four_ports())
    (gathers ? turn.inward : turn.outward).with_priority(1);
  for (const auto& [owner, piece] : pieces_of(plan, range)) {
    const std::optional<std::size_t> child = child_toward(owner);
    turn.range = piece;
    turn.is_below = child || owner == self;
    turn.from_owner = child ? std::optional(up.children[*child]) : std::nullopt;
    turn.to_owner = child ? std::optional(down.children[*child]) : std::nullopt;
    gathers ? spread(turn) : sum(turn);
  }
}

}  // namespace gridcast::plan
