// Which ranks a step's communicator holds, worked out without the library.
#pragma once

#include "grid/rank_table.hpp"
#include "workload/step.hpp"

namespace gridcast::workload {

struct RankGroup {
  RankTable world;
  Over over = Over::all;
  int line = 0;  // Which row or column.

  static RankGroup holding(Rank world_rank, const RankTable& world, Over over);
  // Tells a job's groups apart. The world's is 0.
  std::uint32_t id() const { return line * kOverNames.size() + static_cast<std::uint32_t>(over); }
  static RankGroup with_id(std::uint32_t id, const RankTable& world);

  int size() const;  // Absent ranks included.
  std::vector<Rank> all_but(const std::vector<Rank>& ascending) const;
  Rank rank_of(Rank world_rank) const;
  Rank world_rank(Rank rank) const { return world.rank_from(node(rank), world.slot(rank)); }
  NodeId node(Rank rank) const;  // Its home.
  // The rank in the same place on the neighbouring node, if the group holds that node.
  std::optional<Rank> beside(Rank rank, Direction direction) const;
};

}  // namespace gridcast::workload
