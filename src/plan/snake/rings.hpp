// Closed walks that run along the rows, meet every member once, and take no link twice.
#pragma once

#include <vector>

#include "plan/wiring.hpp"

namespace gridcast::plan {

// Rings along the columns are the transpose of rings along the rows.
enum class Lie : std::uint8_t { rows, columns };

// Sees the grid as if the rings lay along the rows.
class Frame {
 public:
  Frame(const Shape& shape, Lie lie) : shape_(shape), transposed_(lie == Lie::columns) {}

  Lie lie() const { return transposed_ ? Lie::columns : Lie::rows; }
  int rows() const { return transposed_ ? shape_.columns : shape_.rows; }
  int columns() const { return transposed_ ? shape_.rows : shape_.columns; }
  bool rows_wrap_round() const { return shape_.wrap && rows() > 2; }
  int row(NodeId node) const { return transposed_ ? shape_.column(node) : shape_.row(node); }
  NodeId node(int down, int along) const {
    return transposed_ ? shape_.node(along, down) : shape_.node(down, along);
  }
  Direction real(Direction seen) const {
    return transposed_ ? kDirections[index(seen) ^ 1U] : seen;
  }

 private:
  Shape shape_;
  bool transposed_;
};

struct Stop {
  NodeId node{};
  Route leg;  // To the next stop.
};
using Ring = std::vector<Stop>;

// Even rows run east and odd rows west, so a leg can step around a hole, or later a cut, against
// the traffic of the next row.
enum class Coil : std::uint8_t {
  // A ring for each row of a torus, or for each pair of rows where they cannot wrap round.
  stacked,
  // One ring that snakes through all the rows, and comes back up the first column.
  single,
};

// From north to south. The wiring must join the members, and no others.
std::vector<Ring> trace_rings(const Wiring& wiring, const std::vector<NodeId>& members,
                              const Frame& frame, Coil coil);

}  // namespace gridcast::plan
