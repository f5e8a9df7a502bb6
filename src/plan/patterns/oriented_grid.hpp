// The grid or its transpose, for layouts that may lie either way.
#pragma once

#include "grid/shape.hpp"

namespace gridcast::plan {

// Where a layout's long lines lie. One along the columns is the transpose of one along the rows.
enum class Orientation : std::uint8_t { rows, columns };

// Sees the grid as if the layout lay along the rows.
class OrientedGrid {
 public:
  OrientedGrid(const Shape& shape, Orientation lie)
      : shape_(shape), transposed_(lie == Orientation::columns) {}

  Orientation lie() const { return transposed_ ? Orientation::columns : Orientation::rows; }
  int rows() const { return transposed_ ? shape_.columns : shape_.rows; }
  int columns() const { return transposed_ ? shape_.rows : shape_.columns; }
  bool rows_wrap_round() const { return shape_.wrap && rows() > 2; }
  int row(NodeId node) const { return transposed_ ? shape_.column(node) : shape_.row(node); }
  int column(NodeId node) const { return transposed_ ? shape_.row(node) : shape_.column(node); }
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

}  // namespace gridcast::plan
