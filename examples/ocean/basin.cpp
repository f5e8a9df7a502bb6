#include "basin.hpp"

#include <cmath>
#include <numbers>

namespace ocean {
namespace {

constexpr double kPi = std::numbers::pi;

// From a point given in fractions of the basin, in fractions of its shorter side.
double distance(Size size, int row, int column, double down, double across) {
  return std::hypot(row - down * size.rows, column - across * size.columns) /
         std::fmin(size.rows, size.columns);
}

}  // namespace

bool Basin::is_land(int row, int column) const {
  const double down = double(row) / size.rows;
  const double across = double(column) / size.columns;
  const bool is_south_east = down + across > 1.36 + 0.04 * std::sin(14 * (down - across));
  return (coast == Coast::islands_and_mainland && is_south_east) ||
         distance(size, row, column, 0.35, 0.35) <= 0.09 ||
         distance(size, row, column, 0.75, 0.55) <= 0.05;
}

double Basin::first_height(int row, int column) const {
  const double away = distance(size, row, column, 0.45, 0.75) / 0.04;
  return 4 * std::exp(-away * away);
}

std::vector<double> Basin::tide(int step) const {
  std::vector<double> heights(size.rows);
  for (int row = 0; row < size.rows; ++row)
    heights[row] = 0.3 * std::sin(2 * kPi * step / 60) * std::sin(kPi * row / size.rows);
  return heights;
}

double Basin::wind(int row, int column, int step) const {
  return -2e-6 * std::cos(2 * kPi * row / size.rows) * (1 + std::sin(0.01 * (step + column)));
}

}  // namespace ocean
