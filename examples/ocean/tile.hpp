// One rank's rectangle of a shallow-water ocean. It knows physics, and nothing of communication.
//
// The linear equations on a rotating plane, on Arakawa's C grid. A cell holds its height, and the
// flow through its east and south faces. The surface is implicit, so each timestep solves an
// equation for the rise of the whole sea, and with it the pressure:
//
//   rise - (g H dt^2 / 4) laplacian(rise) = inflow
#pragma once

#include <span>
#include <vector>

#include "basin.hpp"

namespace ocean {

struct Cell {
  double height = 0;  // m
  double east = 0;    // m/s
  double south = 0;
};

// A number for each cell of a tile and its halo, by Area::index(). It is 0 on land.
using Field = std::vector<double>;

// All that a rank needs in order to go on.
struct State {
  // Before the first step.
  State(const Tiling& tiling, gridcast::Rank rank);
  gridcast::RankState parts() { return {{"step", step}, {"cells", cells}, {"basin", basin}}; }  // +

  int step = 0;
  std::vector<Cell> cells;  // They lie as a Field's numbers do.
  Basin basin;
};

// What no rank has is dry, so it makes no difference whether the grid wraps.
inline bool is_sea(const Tiling& tiling, const Basin& basin, int row, int column) {
  return tiling.owner(row, column) && !basin.is_land(row, column);
}

class Tile {
 public:
  // It works on the cells of `state`.
  Tile(const Tiling& tiling, gridcast::Rank rank, State& state);

  const Area& area() const { return area_; }
  bool is_wet(int index) const { return is_wet_[index]; }  // In the halo too.
  const std::vector<int>& sea() const { return sea_; }     // The indices of its own wet cells.

  // The two sides of the equation. Both read the halo.
  Field inflow() const;
  Field inflow_for(const Field& rise) const;

  void move_surface(const Field& rise, std::span<const double> tide);
  // It reads the halo, with its corners. `wind` is row by row, and has no halo.
  void accelerate(std::span<const double> wind);

  std::vector<double> heights() const;  // Of sea().
  void raise(double height);

 private:
  Area area_;
  std::span<Cell> cells_;
  std::vector<bool> is_wet_;
  std::vector<int> sea_;
};

}  // namespace ocean
