// The grid that benchmarks/against-peers gives in GRID_COLUMNS and PER_NODE.
#pragma once

#include <array>
#include <cstdlib>

class Torus {
 public:
  explicit Torus(int ranks) : rows_(ranks / per_node_ / columns_) {}

  // The ranks in the same place on the nodes to the east, south, west and north.
  std::array<int, 4> neighbours(int rank) const {
    const int node = rank / per_node_;
    const auto at = [&](int south, int east) {
      const int row = (node / columns_ + south + rows_) % rows_;
      return (row * columns_ + (node + east + columns_) % columns_) * per_node_ + rank % per_node_;
    };
    return {at(0, 1), at(1, 0), at(0, -1), at(-1, 0)};
  }

 private:
  static int number_in(const char* variable) {
    const char* const text = std::getenv(variable);
    return text != nullptr ? std::atoi(text) : 1;
  }

  int columns_ = number_in("GRID_COLUMNS");
  int per_node_ = number_in("PER_NODE");
  int rows_;
};
