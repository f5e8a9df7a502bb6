#include "tile.hpp"

#include <cmath>
#include <numbers>

namespace ocean {
namespace {

constexpr double kGravity = 9.81;
constexpr double kDepth = 1000;     // m, so that waves travel at 99 m/s
constexpr double kCellWidth = 5e3;  // m
constexpr double kTimestep = 25;    // s, in which a wave crosses half a cell
constexpr double kCoriolis = 1e-4;  // 1/s
constexpr double kDrag = 2e-5;      // 1/s
constexpr double kPi = std::numbers::pi;

// From a point given in fractions of the basin, in fractions of its shorter side.
double distance(const Basin& basin, int row, int column, double down, double across) {
  return std::hypot(row - down * basin.rows, column - across * basin.columns) /
         std::fmin(basin.rows, basin.columns);
}

}  // namespace

bool Basin::is_sea(int row, int column) const {
  return row >= 0 && row < rows && column >= 0 && column < columns &&
         !shoals.contains({row / tile, column / tile}) &&
         distance(*this, row, column, 0.35, 0.35) > 0.09 &&
         distance(*this, row, column, 0.75, 0.55) > 0.05;
}

std::vector<double> Basin::tide(int step) const {
  std::vector<double> heights(rows);
  for (int row = 0; row < rows; ++row) {
    heights[row] = 0.3 * std::sin(2 * kPi * step / 60) * std::sin(kPi * row / rows);
  }
  return heights;
}

double Basin::wind(int row, int column, int step) const {
  return -2e-6 * std::cos(2 * kPi * row / rows) * (1 + std::sin(0.01 * (step + column)));
}

template <class Visit>
void Tile::for_each_sea_cell(Visit visit) const {
  for (int row = 0; row < size_; ++row) {
    for (int column = 0; column < size_; ++column) {
      if (is_sea(row, column)) visit(row, column);
    }
  }
}

Tile::Tile(const Basin& basin, int top, int left)
    : basin_(basin), size_(basin.tile), top_(top), left_(left), cells_((size_ + 2) * (size_ + 2)) {
  for_each_sea_cell([&](int row, int column) {
    const double away = distance(basin, top + row, left + column, 0.45, 0.75) / 0.04;
    at(row, column).height = 4 * std::exp(-away * away);
  });
}

std::vector<Cell> Tile::cells() const {
  std::vector<Cell> inner(size_ * size_);
  for (int i = 0; i < size_ * size_; ++i) inner[i] = at(i / size_, i % size_);
  return inner;
}

void Tile::set_cells(std::span<const Cell> cells) {
  for (int i = 0; i < size_ * size_; ++i) at(i / size_, i % size_) = cells[i];
}

std::vector<Cell> Tile::edges() const {
  std::vector<Cell> sides(4 * size_);
  for (int i = 0; i < size_; ++i) {
    sides[i] = at(i, size_ - 1);
    sides[size_ + i] = at(size_ - 1, i);
    sides[2 * size_ + i] = at(i, 0);
    sides[3 * size_ + i] = at(0, i);
  }
  return sides;
}

void Tile::set_halo(std::span<const Cell> sides) {
  const auto fill = [&](int row, int column, const Cell& cell) {
    at(row, column) = is_sea(row, column) ? cell : Cell{};
  };
  for (int i = 0; i < size_; ++i) {
    fill(i, size_, sides[i]);
    fill(size_, i, sides[size_ + i]);
    fill(i, -1, sides[2 * size_ + i]);
    fill(-1, i, sides[3 * size_ + i]);
  }
}

void Tile::move_surface(std::span<const double> tide) {
  for_each_sea_cell([&](int row, int column) {
    Cell& cell = at(row, column);
    const double outflow =
        cell.east - at(row, column - 1).east + cell.south - at(row - 1, column).south;
    cell.height -= kTimestep * kDepth * outflow / kCellWidth;
    if (left_ + column == 0) cell.height = tide[top_ + row];
  });
}

// Coriolis couples only the two flows of one cell, since a halo has no corners.
void Tile::accelerate(std::span<const double> wind) {
  for_each_sea_cell([&](int row, int column) {
    Cell& cell = at(row, column);
    const auto downhill = [&](const Cell& next) {
      return kGravity * (cell.height - next.height) / kCellWidth;
    };
    if (is_sea(row, column + 1)) {
      cell.east += kTimestep * (downhill(at(row, column + 1)) - kCoriolis * cell.south -
                                kDrag * cell.east + wind[row * size_ + column]);
    }
    if (is_sea(row + 1, column)) {
      cell.south +=
          kTimestep * (downhill(at(row + 1, column)) + kCoriolis * cell.east - kDrag * cell.south);
    }
  });
}

std::array<double, 2> Tile::heights_and_cells() const {
  std::array<double, 2> sums{};
  for_each_sea_cell([&](int row, int column) {
    sums[0] += at(row, column).height;
    sums[1] += 1;
  });
  return sums;
}

void Tile::raise(double height) {
  for_each_sea_cell([&](int row, int column) { at(row, column).height += height; });
}

}  // namespace ocean
