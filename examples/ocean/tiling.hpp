// Which rank has which rectangle of the basin.
//
// Tiles lie as the ranks' homes do, and a node's ranks lie side by side. So a tile's neighbours are
// on its own node or on the next. This is a grid of 2x2 nodes with 3 ranks each:
//
//   0  1  2 | 3  4  5
//   --------+---------
//   6  7  8 | 9 10 11
#pragma once

#include <gridcast/gridcast.hpp>
#include <optional>
#include <vector>

namespace ocean {

// A rectangle of cells.
struct Area {
  int top = 0;
  int left = 0;
  int rows = 0;
  int columns = 0;

  // A tile's fields have a halo of one cell all round, and lie row by row.
  int stride() const { return columns + 2; }
  int field_size() const { return (rows + 2) * stride(); }
  int index(int row, int column) const { return (row - top + 1) * stride() + column - left + 1; }
  Area with_halo() const { return {top - 1, left - 1, rows + 2, columns + 2}; }

  void for_each_cell(auto visit) const {
    for (int row = top; row < top + rows; ++row) {
      for (int column = left; column < left + columns; ++column) visit(row, column);
    }
  }
};

struct Size {
  int rows = 0;
  int columns = 0;

  bool operator==(const Size&) const = default;
};

// In tiles.
Size extent_of(const gridcast::Communicator& world);

// That in this row and column of so many tiles.
Area tile_at(int row, int column, Size extent, Size basin);

class Tiling {
 public:
  // Tiles differ by at most a row and a column. Throws std::invalid_argument if one would be empty.
  Tiling(const gridcast::Communicator& world, Size basin);

  Size basin() const { return basin_; }
  const std::vector<Area>& tiles() const { return tiles_; }  // By rank.
  // Nobody has the cells outside the basin, nor those in the place of a spare amid the ranks.
  std::optional<gridcast::Rank> owner(int row, int column) const;

 private:
  Size basin_;
  Size extent_;
  std::vector<Area> tiles_;
  std::vector<std::optional<gridcast::Rank>> owners_;  // Of the tiles, row by row.
};

}  // namespace ocean
