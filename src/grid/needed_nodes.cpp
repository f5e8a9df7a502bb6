#include "grid/needed_nodes.hpp"

#include <algorithm>
#include <utility>

namespace gridcast {

bool goes_on_without_a_line(const Map& map) {
  const Shape& shape = map.shape();
  const std::vector<NodeId> dead = map.dead_nodes();
  if (!shape.wrap || dead.empty() || dead.size() > map.holders().spares().size()) return false;
  std::vector<int> in_row(shape.rows);
  std::vector<int> in_column(shape.columns);
  for (const NodeId node : dead) {
    ++in_row[shape.row(node)];
    ++in_column[shape.column(node)];
  }
  return (shape.columns > 1 && std::ranges::max(in_row) == shape.columns) ||
         (shape.rows > 1 && std::ranges::max(in_column) == shape.rows);
}

bool is_needed(const Map& map, std::span<const NodeId> piece) {
  std::vector<bool> reaches(map.shape().size());
  for (const NodeId node : piece) {
    reaches[index(node)] = true;
    for (const Direction link : kDirections) {
      const std::optional<NodeId> neighbour = map.shape().neighbour(node, link);
      if (neighbour && !map.is_cut(node, link)) reaches[index(*neighbour)] = true;
    }
  }
  return std::cmp_greater(std::ranges::count(reaches, true), map.holders().spares().size());
}

}  // namespace gridcast
