// A whole torus, turned so that a root is at its origin.
#pragma once

#include "plan/context.hpp"

namespace gridcast::plan {

class Torus {
 public:
  // Whether every node of a torus is a member. Two nodes are a ring as well: the way round is the
  // link back.
  static bool is_full(const PlanContext& context) {
    const Shape& shape = context.shape();
    const auto is_ring = [&](int size) { return size == 2 || (shape.wrap && size > 2); };
    return is_ring(shape.rows) && is_ring(shape.columns) &&
           context.members().size() == shape.size();
  }
  static bool is_healthy(const PlanContext& context) {
    return is_full(context) && context.map().is_whole();
  }

  Torus(const PlanContext& context, NodeId origin) : shape_(context.shape()), origin_(origin) {}

  std::size_t width() const { return shape_.columns; }
  std::size_t height() const { return shape_.rows; }
  NodeId at(std::size_t south, std::size_t east) const {
    return shape_.node(static_cast<int>((shape_.row(origin_) + south) % height()),
                       static_cast<int>((shape_.column(origin_) + east) % width()));
  }
  std::size_t south(NodeId node) const {
    return (shape_.row(node) - shape_.row(origin_) + shape_.rows) % shape_.rows;
  }
  std::size_t east(NodeId node) const {
    return (shape_.column(node) - shape_.column(origin_) + shape_.columns) % shape_.columns;
  }

 private:
  Shape shape_;
  NodeId origin_;
};

}  // namespace gridcast::plan
