// One node's square of a shallow-water ocean. It knows physics, and nothing of communication.
//
// The linear equations on a rotating plane, on Arakawa's C grid, stepped forward-backward. A cell
// holds its height, and the flow through its east and south faces.
#pragma once

#include <array>
#include <set>
#include <span>
#include <vector>

namespace ocean {

struct Cell {
  double height = 0;  // m
  double east = 0;    // m/s
  double south = 0;
};

// The whole ocean, in cells.
struct Basin {
  int rows = 0;
  int columns = 0;
  int tile = 1;                          // Cells along a tile's side.
  std::set<std::pair<int, int>> shoals;  // Tiles that no rank has, by row and column. They are dry.

  // Nothing outside the basin is sea, so it makes no difference whether the grid wraps.
  bool is_sea(int row, int column) const;
  // The height that the tide imposes on each row of the western edge.
  std::vector<double> tide(int step) const;
  // The eastward push of the wind, in m/s^2.
  double wind(int row, int column, int step) const;
};

class Tile {
 public:
  // At rest, but for a hump of water in the basin's east.
  Tile(const Basin& basin, int top, int left);

  const Basin& basin() const { return basin_; }
  // All that changes.
  std::span<Cell> state() { return cells_; }
  // Without the halo, row by row.
  std::vector<Cell> cells() const;
  void set_cells(std::span<const Cell> cells);
  // Both are four rows of `size` cells: east, south, west, north.
  std::vector<Cell> edges() const;
  void set_halo(std::span<const Cell> sides);

  // Both read the halo.
  void move_surface(std::span<const double> tide);
  void accelerate(std::span<const double> wind);

  // The sum of the sea's heights, and the number of its cells.
  std::array<double, 2> heights_and_cells() const;
  void raise(double height);

 private:
  Cell& at(int row, int column) { return cells_[(row + 1) * (size_ + 2) + column + 1]; }
  const Cell& at(int row, int column) const { return cells_[(row + 1) * (size_ + 2) + column + 1]; }
  bool is_sea(int row, int column) const { return basin_.is_sea(top_ + row, left_ + column); }
  template <class Visit>
  void for_each_sea_cell(Visit visit) const;

  Basin basin_;
  int size_;
  int top_;
  int left_;
  std::vector<Cell> cells_;
};

}  // namespace ocean
