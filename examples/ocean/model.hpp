// One rank's part in the ocean: what it computes and what it sends. It knows nothing of faults. All
// its methods are collectives, and throw Interrupted.
#pragma once

#include "halo.hpp"

namespace ocean {

constexpr gridcast::Rank kRoot = 0;

class Model {
 public:
  // It keeps references to `tiling` and `state`.
  Model(gridcast::Communicator world, const Tiling& tiling, State& state);

  void advance();
  // On the root, the whole basin, row by row. Elsewhere, nothing.
  std::vector<Cell> gather();

 private:
  bool is_root() const { return world_.rank() == kRoot; }
  std::vector<double> tide();
  std::vector<double> wind();
  Field solve_for_rise();
  void hold_mean_level();

  gridcast::Communicator world_;
  const Tiling& tiling_;
  State& state_;
  Tile tile_;
  Halo halo_;
  std::vector<std::size_t> counts_;  // Of each rank's cells.
};

}  // namespace ocean
