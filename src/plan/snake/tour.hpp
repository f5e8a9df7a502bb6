// A closed walk through all members that snakes along the rows and takes no link twice.
#pragma once

#include <vector>

#include "plan/wiring.hpp"

namespace gridcast::plan {

// A snake along the columns is the transpose of one along the rows.
enum class Lie : std::uint8_t { rows, columns };

// Sees the grid as if the snake lay along the rows.
class Frame {
 public:
  Frame(const Shape& shape, Lie lie) : shape_(shape), transposed_(lie == Lie::columns) {}

  int rows() const { return transposed_ ? shape_.columns : shape_.rows; }
  int columns() const { return transposed_ ? shape_.rows : shape_.columns; }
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
using Tour = std::vector<Stop>;

// On a healthy grid: east along even rows, west along odd ones, and back up the first column. It
// steps around a hole against the traffic of the next row. The wiring must join the members, and no
// others.
Tour snake_tour(const Wiring& wiring, const std::vector<NodeId>& members, Lie lie);

}  // namespace gridcast::plan
