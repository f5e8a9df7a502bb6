// The row or the column that a communicator's members lie in. In this folder, "row" means either.
#pragma once

#include <algorithm>

#include "plan/context.hpp"

namespace gridcast::plan::row {

class Axis {
 public:
  explicit Axis(const PlanContext& context)
      : shape_(context.shape()),
        is_row_(shape_.row(context.members().front()) == shape_.row(context.members().back())) {}

  // False if the members lie in no one row or column. Nothing else here then has a meaning.
  bool holds(const std::vector<NodeId>& members) const {
    return is_row_ || std::ranges::all_of(members, [&](NodeId member) {
             return shape_.column(member) == shape_.column(members.front());
           });
  }
  bool is_ring() const { return is_row_ ? shape_.rows_are_rings() : shape_.columns_are_rings(); }
  int length() const { return is_row_ ? shape_.columns : shape_.rows; }
  // How far along its own row any node of the grid is.
  int place(NodeId node) const { return is_row_ ? shape_.column(node) : shape_.row(node); }
  int distance(NodeId one, NodeId other) const {
    const int straight = std::abs(place(one) - place(other));
    return is_ring() ? std::min(straight, length() - straight) : straight;
  }

 private:
  Shape shape_;
  bool is_row_;
};

}  // namespace gridcast::plan::row
