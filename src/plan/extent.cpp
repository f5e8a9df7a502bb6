#include "plan/extent.hpp"

#include <algorithm>
#include <cmath>

namespace gridcast::plan {
namespace {

// The holes that bring the farthest member nearest are a triangle in a corner.
int hops_saved_by(std::size_t holes, const Shape& shape) {
  const int widest = std::min(shape.rows, shape.columns);
  int hops = 0;
  for (auto left = static_cast<int>(holes); left >= std::min(hops + 1, widest); ++hops)
    left -= std::min(hops + 1, widest);
  return hops;
}

}  // namespace

// However the members lie, at most 2r(r + 1) others are within r hops of one.
Extent::Extent(const Shape& shape, const std::vector<NodeId>& members) : shape_(shape) {
  const std::size_t holes = shape.size() - members.size();
  fills_grid_ = 8 * holes <= shape.size() && std::min(shape.rows, shape.columns) >= 4;
  hops_saved_by_holes_ = hops_saved_by(holes, shape);
  const int across = shape.rows / 2 + shape.columns / 2;
  least_radius_ =
      std::max(across - hops_saved_by_holes_,
               std::floor((std::sqrt(2.0 * static_cast<double>(members.size()) - 1) - 1) / 2));
}

double Extent::least_reach(NodeId member) const {
  const auto along = [&](int place, int size) {
    return shape_.wrap ? size / 2 : std::max(place, size - 1 - place);
  };
  const int hops =
      along(shape_.row(member), shape_.rows) + along(shape_.column(member), shape_.columns);
  return std::max(hops - hops_saved_by_holes_, least_radius_);
}

}  // namespace gridcast::plan
