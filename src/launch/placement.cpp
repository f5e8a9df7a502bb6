#include "launch/placement.hpp"

namespace gridcast::launch {

std::vector<std::size_t> place(const Shape& shape, std::size_t machines) {
  // A split row sends its whole traffic between machines, which is worth some imbalance to avoid.
  constexpr double kMostImbalance = 1.25;
  const std::size_t rows = shape.rows;
  const std::size_t most_rows = (rows + machines - 1) / machines;
  const bool whole_rows = machines <= rows && most_rows * machines <= kMostImbalance * rows;
  const std::size_t unit = whole_rows ? shape.columns : 1;

  std::vector<std::size_t> machine_of(shape.size());
  for (std::size_t node = 0; node < shape.size(); ++node) {
    machine_of[node] = (node / unit) * machines / (shape.size() / unit);
  }
  return machine_of;
}

}  // namespace gridcast::launch
