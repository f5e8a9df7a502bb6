#include "grid/placement.hpp"

#include <algorithm>
#include <map>

namespace gridcast {

Placement::Placement(std::vector<std::uint16_t> machine_of_node, double bytes_per_second)
    : rate_(bytes_per_second), is_known_(true) {
  std::map<std::uint16_t, std::uint16_t> numbers;
  for (std::uint16_t& machine : machine_of_node) {
    machine = numbers.try_emplace(machine, numbers.size()).first->second;
  }
  if (numbers.size() < 2) return;
  machines_ = numbers.size();
  table_ = std::make_shared<const std::vector<std::uint16_t>>(std::move(machine_of_node));
}

Placement Placement::blocks(const Shape& shape, int rows, int columns) {
  const int blocks_across = (shape.columns + columns - 1) / columns;
  std::vector<std::uint16_t> table(shape.size());
  for (std::size_t at = 0; at < table.size(); ++at) {
    const NodeId node = node_id(at);
    table[at] = shape.row(node) / rows * blocks_across + shape.column(node) / columns;
  }
  return Placement(std::move(table));
}

Placement Placement::spread(const Shape& shape, std::size_t machines) {
  // A split row sends its whole traffic between machines, which is worth some imbalance to avoid.
  constexpr double kMostImbalance = 1.25;
  const std::size_t rows = shape.rows;
  const std::size_t most_rows = (rows + machines - 1) / machines;
  const bool whole_rows = machines <= rows && most_rows * machines <= kMostImbalance * rows;
  const std::size_t unit = whole_rows ? shape.columns : 1;

  std::vector<std::uint16_t> table(shape.size());
  for (std::size_t node = 0; node < table.size(); ++node) {
    table[node] = (node / unit) * machines / (table.size() / unit);
  }
  return Placement(std::move(table));
}

Placement Placement::at_rate(double bytes_per_second) const {
  Placement changed = *this;
  changed.rate_ = bytes_per_second;
  return changed;
}

Placement Placement::as_found() const {
  Placement changed = *this;
  changed.is_found_ = is_known_;
  return changed;
}

Placement Placement::of_only(const std::vector<NodeId>& nodes) const {
  if (!table_) return *this;
  std::vector<std::uint16_t> table;
  table.reserve(nodes.size());
  for (const NodeId node : nodes) table.push_back((*table_)[index(node)]);
  const Placement part(std::move(table), rate_);
  return is_found_ ? part.as_found() : part;
}

bool Placement::operator==(const Placement& other) const {
  if (machines_ != other.machines_ || rate_ != other.rate_ || is_known_ != other.is_known_ ||
      is_found_ != other.is_found_) {
    return false;
  }
  return table_ == other.table_ || *table_ == *other.table_;
}

}  // namespace gridcast
