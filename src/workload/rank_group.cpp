#include "workload/rank_group.hpp"

#include <algorithm>
#include <ranges>

namespace gridcast::workload {

RankGroup RankGroup::holding(Rank world_rank, const Shape& shape, int ranks_per_node, Over over) {
  const NodeId node = node_id(world_rank / ranks_per_node);
  if (over == Over::all) return {shape, ranks_per_node};
  return {shape, ranks_per_node, over, over == Over::rows ? shape.row(node) : shape.column(node)};
}

RankGroup RankGroup::with_id(std::uint32_t id, const Shape& shape, int ranks_per_node) {
  return {shape, ranks_per_node, static_cast<Over>(id % kOverNames.size()),
          static_cast<int>(id / kOverNames.size())};
}

int RankGroup::size() const {
  if (over == Over::all) return static_cast<int>(shape.size()) * ranks_per_node;
  return (over == Over::rows ? shape.columns : shape.rows) * ranks_per_node;
}

std::vector<Rank> RankGroup::all_but(const std::vector<Rank>& ascending) const {
  std::vector<Rank> rest;
  std::ranges::set_difference(std::views::iota(0, size()), ascending, std::back_inserter(rest));
  return rest;
}

Rank RankGroup::rank_of(Rank world_rank) const {
  if (over == Over::all) return world_rank;
  const NodeId holder = node_id(world_rank / ranks_per_node);
  const int place = over == Over::rows ? shape.column(holder) : shape.row(holder);
  return place * ranks_per_node + world_rank % ranks_per_node;
}

NodeId RankGroup::node(Rank rank) const {
  const int place = rank / ranks_per_node;
  if (over == Over::all) return node_id(place);
  return over == Over::rows ? shape.node(line, place) : shape.node(place, line);
}

std::optional<Rank> RankGroup::beside(Rank rank, Direction direction) const {
  const std::optional<NodeId> next = shape.beside(node(rank), direction);
  if (!next) return std::nullopt;
  const Rank other = rank_of(static_cast<int>(*next) * ranks_per_node + rank % ranks_per_node);
  return node(other) == *next ? std::optional(other) : std::nullopt;
}

}  // namespace gridcast::workload
