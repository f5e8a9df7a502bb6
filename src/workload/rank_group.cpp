#include "workload/rank_group.hpp"

#include <algorithm>
#include <ranges>

namespace gridcast::workload {
namespace {

int line_of(NodeId node, const Shape& shape, Over over) {
  if (over == Over::all) return 0;
  return over == Over::rows ? shape.row(node) : shape.column(node);
}

// How far along its row or column.
int place_of(NodeId node, const Shape& shape, Over over) {
  return over == Over::rows ? shape.column(node) : shape.row(node);
}

int spares_before(NodeId end, const RankGroup& group) {
  return static_cast<int>(std::ranges::count_if(group.world.holders().spares(), [&](NodeId spare) {
    return spare < end && line_of(spare, group.world.shape(), group.over) == group.line;
  }));
}

}  // namespace

RankGroup RankGroup::holding(Rank world_rank, const RankTable& world, Over over) {
  return {world, over, line_of(world.home(world_rank), world.shape(), over)};
}

RankGroup RankGroup::with_id(std::uint32_t id, const RankTable& world) {
  return {world, static_cast<Over>(id % kOverNames.size()),
          static_cast<int>(id / kOverNames.size())};
}

int RankGroup::size() const {
  if (over == Over::all) return world.size();
  const Shape& shape = world.shape();
  const int nodes = over == Over::rows ? shape.columns : shape.rows;
  return (nodes - spares_before(node_id(shape.size()), *this)) * static_cast<int>(world.per_node());
}

std::vector<Rank> RankGroup::all_but(const std::vector<Rank>& ascending) const {
  std::vector<Rank> rest;
  std::ranges::set_difference(std::views::iota(0, size()), ascending, std::back_inserter(rest));
  return rest;
}

Rank RankGroup::rank_of(Rank world_rank) const {
  if (over == Over::all) return world_rank;
  const NodeId home = world.home(world_rank);
  const int place = place_of(home, world.shape(), over) - spares_before(home, *this);
  return static_cast<Rank>(place * world.per_node() + world.slot(world_rank));
}

NodeId RankGroup::node(Rank rank) const {
  if (over == Over::all) return world.home(rank);
  const Shape& shape = world.shape();
  auto place = static_cast<int>(rank / world.per_node());
  for (const NodeId spare : world.holders().spares()) {
    if (line_of(spare, shape, over) == line && place_of(spare, shape, over) <= place) ++place;
  }
  return over == Over::rows ? shape.node(line, place) : shape.node(place, line);
}

std::optional<Rank> RankGroup::beside(Rank rank, Direction direction) const {
  const std::optional<NodeId> next = world.holders().beside(world.shape(), node(rank), direction);
  if (!next || line_of(*next, world.shape(), over) != line) return std::nullopt;
  return rank_of(world.rank_from(*next, world.slot(rank)));
}

}  // namespace gridcast::workload
