#include "tiling.hpp"

#include <algorithm>

namespace ocean {
namespace {

gridcast::Position place_of(const gridcast::Communicator& world, gridcast::Rank rank) {
  const int per_node = world.grid().ranks_per_node;
  const gridcast::Position home = world.position(rank);
  return {home.row, home.column * per_node + rank % per_node};
}

// These two divide so many cells into so many parts.
int part_of(int cell, int cells, int parts) { return int(std::int64_t{cell} * parts / cells); }
int first_of(int part, int cells, int parts) {
  return int((std::int64_t{part} * cells + parts - 1) / parts);
}

}  // namespace

Size extent_of(const gridcast::Communicator& world) {
  Size extent;
  for (gridcast::Rank rank = 0; rank < world.size(); ++rank) {
    const auto [row, column] = place_of(world, rank);
    extent = {std::max(extent.rows, row + 1), std::max(extent.columns, column + 1)};
  }
  return extent;
}

Area tile_at(int row, int column, Size extent, Size basin) {
  const int top = first_of(row, basin.rows, extent.rows);
  const int left = first_of(column, basin.columns, extent.columns);
  return {top, left, first_of(row + 1, basin.rows, extent.rows) - top,
          first_of(column + 1, basin.columns, extent.columns) - left};
}

Tiling::Tiling(const gridcast::Communicator& world, Size basin)
    : basin_(basin), extent_(extent_of(world)), owners_(extent_.rows * extent_.columns) {
  if (basin.rows < extent_.rows || basin.columns < extent_.columns) {
    throw std::invalid_argument("these ranks need a basin of at least " +
                                std::to_string(extent_.rows) + "x" +
                                std::to_string(extent_.columns));
  }
  for (gridcast::Rank rank = 0; rank < world.size(); ++rank) {
    const auto [row, column] = place_of(world, rank);
    tiles_.push_back(tile_at(row, column, extent_, basin));
    owners_[row * extent_.columns + column] = rank;
  }
}

std::optional<gridcast::Rank> Tiling::owner(int row, int column) const {
  if (row < 0 || row >= basin_.rows || column < 0 || column >= basin_.columns) return std::nullopt;
  return owners_[part_of(row, basin_.rows, extent_.rows) * extent_.columns +
                 part_of(column, basin_.columns, extent_.columns)];
}

}  // namespace ocean
