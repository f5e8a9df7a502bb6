// Members laid out as rows and columns.
#pragma once

#include "plan/line.hpp"
#include "plan/tree.hpp"

namespace gridcast::plan {

// Rows carry nearly all the bytes, and columns a row's length times fewer.
struct Lattice {
  Lattice() = default;
  // All rows have the same length.
  Lattice(std::vector<Line> rows, bool closed_columns);

  std::size_t width() const { return columns.size(); }
  std::size_t height() const { return rows.size(); }
  NodeId at(std::size_t row, std::size_t column) const { return rows[row].nodes[column]; }

  Lattice transposed() const;

  std::vector<Line> rows;
  std::vector<Line> columns;
  // Trees along each column, to reduce up and to broadcast down.
  Edges column_sums;
  Edges column_totals;
};

// Adds the trees along one column.
void add_column_trees(const Line& column, Edges& sums, Edges& totals);

// Such short rows cannot hide the depth of the columns.
constexpr bool is_tall(std::size_t height, std::size_t width) { return 5 * height > 6 * width; }

// The members as they lie on the grid, if they fill a rectangle of it. A tall one is turned on
// its side.
// Neighbouring rows turn opposite ways, which leaves a short detour around any one link.
struct Rectangle {
  explicit Rectangle(const Ground& ground);

  std::optional<Lattice> lattice;
};

}  // namespace gridcast::plan
