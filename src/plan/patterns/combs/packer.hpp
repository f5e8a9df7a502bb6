// Lays out the trees of combs.hpp, so that no port carries much more than the others.
#pragma once

#include "grid/map.hpp"
#include "plan/patterns/oriented_grid.hpp"
#include "plan/patterns/packing/packing.hpp"

namespace gridcast::plan {

// Which way the bytes go along the trees. Either way, they go round each ring in the same
// direction.
enum class TreeDirection : std::uint8_t { from_origin, to_origin };

struct CombOptions {
  OrientedGrid frame;  // Says which way the rows lie.
  TreeDirection travel = TreeDirection::from_origin;
  // Whether a line may be closed into a ring, by a flow that goes back through its routers.
  bool closes_lines = false;
  // Without one, the origins follow from the live nodes alone, whatever is cut.
  std::optional<NodeId> root;
};

// The column of each comb's trunk.
std::vector<int> trunk_columns(const Map& map, const OrientedGrid& frame);

// Some links of one comb that follow each other in a straight line, away from its origin.
struct CombRun {
  NodeId from{};
  Direction way{};
  int hops = 0;
};

struct PackedCombs {
  Packing trees;
  // By comb, all its links. Each run starts at the origin, or on an earlier run.
  std::vector<std::vector<CombRun>> runs;
};

// Over the live nodes of a connected map.
PackedCombs pack_combs(const Map& map, const CombOptions& options);

}  // namespace gridcast::plan
