#include "plan/patterns/walk.hpp"

#include "grid/paths.hpp"

namespace gridcast::plan {

// Among connected members the walk takes any link, rows first, and so seldom has to turn back.
// Members that lie apart would be joined by endless windings, so there it keeps to shortest paths.
Walk::Walk(const PlanContext& context, NodeId start)
    : visits_(context.shape().size()), order_{start} {
  const Map& map = context.own_map();
  std::optional<Paths> shortest;
  if (!context.members_are_connected()) shortest.emplace(map, start);
  const auto step_from = [&](NodeId node) -> std::optional<NodeId> {
    for (const Direction hop :
         {Direction::east, Direction::west, Direction::south, Direction::north}) {
      const auto next = map.across(node, hop);
      if (!next || visits_[index(*next)].depth >= 0) continue;
      if (shortest && shortest->parent(*next) != node) continue;
      visits_[index(*next)] = {visits_[index(node)].depth + 1, node, hop};
      return next;
    }
    return std::nullopt;
  };

  visits_[index(start)].depth = 0;
  for (NodeId node = start; order_.size() < context.members().size();) {
    const auto next = step_from(node);
    node = next.value_or(visits_[index(node)].parent);
    if (next && context.is_member(node)) order_.push_back(node);
  }
}

Route Walk::route(NodeId from, NodeId to) const {
  Route up;
  Route up_from_end;
  while (from != to) {
    const bool from_is_deeper = visits_[index(from)].depth >= visits_[index(to)].depth;
    NodeId& climber = from_is_deeper ? from : to;
    (from_is_deeper ? up : up_from_end).append(opposite(visits_[index(climber)].hop));
    climber = visits_[index(climber)].parent;
  }
  up.append(up_from_end.reversed());
  return up;
}

}  // namespace gridcast::plan
