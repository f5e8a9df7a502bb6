// Which calls Gridcast takes: those that it runs faster than the host. journal/taking-calls.md has
// the measurements.
//
// The rule sees only the settings, a communicator's members, and what MPI requires to be the same
// in all ranks' calls. So all ranks choose alike, and so does every run. It never looks at a clock.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::mpi {

// Where the ranks of a communicator are.
struct RankSpread {
  RankSpread(const Grid& grid, std::span<const Rank> world_ranks);

  std::vector<int> nodes;  // Ascending.
  // The smallest rectangle around them, with the ranks that they have on average. It wraps along
  // a side that is as long as the torus's.
  Position corner;
  int rows = 0;
  int columns = 0;
  int ranks_per_node = 0;
  bool row_wraps = false;
  bool column_wraps = false;
  bool fills_rectangle = false;  // With equally many ranks on each node.
};

class Rule {
 public:
  // For a job that has no grid.
  Rule() = default;
  // `machines` has a number for each node, which is the same for nodes that share memory.
  Rule(const Preview& settings, std::vector<std::uint64_t> machines);

  const Grid& grid() const { return grid_; }
  bool takes_everything() const { return takes_everything_; }
  // If not, the job need not join Gridcast at all.
  bool may_take_anything() const;
  std::size_t machines_under(const RankSpread& footprint) const;

  // A call is taken if neither it nor its communicator meets an objection, which is a literal.
  // `bytes` is the length of the vector. A rule that takes everything still says what it would
  // object to otherwise, for the summary.
  const char* objection_to(Collective collective, std::size_t bytes, bool is_user_defined) const;
  const char* objection_to(const RankSpread& footprint) const;

 private:
  Grid grid_;
  std::vector<std::uint64_t> machines_;
  std::optional<std::size_t> threshold_;
  double speed_ = 1;  // As a multiple of the speed at which the thresholds were measured.
  bool takes_everything_ = false;
};

// It is set once, in MPI_Init.
Rule& rule();

}  // namespace gridcast::mpi
