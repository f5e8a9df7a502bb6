#include "grid/placement.hpp"

#include <algorithm>

namespace gridcast {

Placement::Placement(std::vector<std::uint16_t> machine_of_node, double bytes_per_second)
    : machines_(std::ranges::max(machine_of_node) + std::size_t{1}), rate_(bytes_per_second) {
  if (machines_ > 1)
    table_ = std::make_shared<const std::vector<std::uint16_t>>(std::move(machine_of_node));
}

Placement Placement::row_on_each_machine(const Shape& shape) {
  std::vector<std::uint16_t> rows(shape.size());
  for (std::size_t node = 0; node < rows.size(); ++node) rows[node] = shape.row(node_id(node));
  return Placement(std::move(rows));
}

bool Placement::operator==(const Placement& other) const {
  if (machines_ != other.machines_ || rate_ != other.rate_) return false;
  return table_ == other.table_ || *table_ == *other.table_;
}

}  // namespace gridcast
