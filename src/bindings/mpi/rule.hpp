// Which calls Gridcast takes: those that it runs faster than the host.
// journal/decisions/taking-calls.md has the measurements.
//
// The rule sees only the settings, a communicator's members, and what MPI requires to be the same
// in all ranks' calls. So all ranks choose alike, and so does every run. It never looks at a clock.
//
// A sum has other bits in Gridcast than in the host. So the machines that a job happens to get may
// decide only for a call whose result is the same whoever runs it.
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
  // `found` has a number for each rank, which is the same for those that share memory.
  Rule(const Preview& settings, const std::vector<std::uint64_t>& found);

  // Where the host's messages are Gridcast's, the machines make no difference to either.
  static Rule over_provider(const Preview& settings);

  const Grid& grid() const { return grid_; }
  bool takes_everything() const { return takes_everything_; }
  bool is_over_provider() const { return is_over_provider_; }
  // If not, the job need not join Gridcast at all.
  bool may_take_anything() const;
  // Whether a given placement has two of its nodes on one machine, or there is no grid.
  bool is_said_to_share_memory(const RankSpread& footprint) const;
  // Empty, unless some node's ranks are on two machines. No node can start then.
  const std::string& split_node() const { return split_node_; }

  // A call is taken if neither it nor its communicator meets an objection, which is a literal.
  // `bytes` is the length of the vector. A rule that takes everything still says what it would
  // object to otherwise, for the summary.
  const char* objection_to(Collective collective, std::size_t bytes, bool is_user_defined) const;
  const char* objection_to(const RankSpread& footprint) const;
  // One more, only for a call whose result is the same whoever runs it.
  const char* objection_of_machines(const RankSpread& footprint) const;

 private:
  Grid grid_;
  // Each node's machine. Without a placement, each is said to have its own.
  std::vector<std::uint64_t> said_machines_;
  std::vector<std::uint64_t> found_machines_;
  std::string split_node_;
  std::optional<std::size_t> threshold_;
  double speed_ = 1;  // As a multiple of the speed at which the thresholds were measured.
  bool has_four_ports_ = false;
  bool takes_everything_ = false;
  bool is_over_provider_ = false;
};

// It is set once, in MPI_Init.
Rule& rule();

}  // namespace gridcast::mpi
