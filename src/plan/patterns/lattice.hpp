// Members laid out as rows and columns.
#pragma once

#include "plan/patterns/line.hpp"
#include "plan/patterns/oriented_grid.hpp"
#include "plan/patterns/tree.hpp"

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

// Which way a layout's rows should lie. They carry nearly all the bytes, so they should stay inside
// machines. Where that does not decide it, tall members are turned on their side, since short rows
// cannot hide the depth of the columns.
Orientation lie_of_rows(const PlanContext& context);

// The members as they lie on the grid, if they fill a rectangle of it, turned as lie_of_rows says.
// Neighbouring rows turn opposite ways, which leaves a short detour around any one link.
struct Rectangle {
  explicit Rectangle(const PlanContext& context);

  std::optional<Lattice> lattice;
  // Rows that are lines keep only two short rounds ahead of their columns. That is enough inside
  // one machine, and far too little for a column that meets the stalls of a network.
  bool suits_allreduce = false;
};

}  // namespace gridcast::plan
