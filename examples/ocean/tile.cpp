#include "tile.hpp"

namespace ocean {
namespace {

constexpr double kGravity = 9.81;
constexpr double kDepth = 1000;     // m, so that waves travel at 99 m/s
constexpr double kCellWidth = 5e3;  // m
constexpr double kTimestep = 25;    // s, in which a wave crosses half a cell
constexpr double kCoriolis = 1e-4;  // 1/s
constexpr double kDrag = 2e-5;      // 1/s
constexpr double kCoupling =
    kGravity * kDepth * kTimestep * kTimestep / (4 * kCellWidth * kCellWidth);

}  // namespace

State::State(const Tiling& tiling, gridcast::Rank rank) : basin{tiling.basin()} {
  const Area& area = tiling.tiles()[rank];
  cells.resize(area.field_size());
  area.for_each_cell([&](int row, int column) {
    if (!basin.is_land(row, column))
      cells[area.index(row, column)].height = basin.first_height(row, column);
  });
}

Tile::Tile(const Tiling& tiling, gridcast::Rank rank, State& state)
    : area_(tiling.tiles()[rank]), cells_(state.cells) {
  area_.with_halo().for_each_cell(
      [&](int row, int column) { is_wet_.push_back(is_sea(tiling, state.basin, row, column)); });
  area_.for_each_cell([&](int row, int column) {
    if (is_wet(area_.index(row, column))) sea_.push_back(area_.index(row, column));
  });
}

Field Tile::inflow() const {
  Field inflow(cells_.size());
  for (const int i : sea_) {
    const double outflow =
        cells_[i].east - cells_[i - 1].east + cells_[i].south - cells_[i - area_.stride()].south;
    inflow[i] = -kTimestep * kDepth * outflow / kCellWidth;
  }
  return inflow;
}

Field Tile::inflow_for(const Field& rise) const {
  Field inflow(cells_.size());
  for (const int i : sea_) {
    inflow[i] = rise[i];
    for (const int next : {i + 1, i + area_.stride(), i - 1, i - area_.stride()}) {
      if (is_wet(next)) inflow[i] += kCoupling * (rise[i] - rise[next]);
    }
  }
  return inflow;
}

void Tile::move_surface(const Field& rise, std::span<const double> tide) {
  area_.for_each_cell([&](int row, int column) {
    const int i = area_.index(row, column);
    if (is_wet(i)) cells_[i].height = column == 0 ? tide[row] : cells_[i].height + rise[i];
  });
}

// Coriolis turns each flow by the mean of the four flows that cross it.
void Tile::accelerate(std::span<const double> wind) {
  const std::vector<Cell> old(cells_.begin(), cells_.end());
  const int down = area_.stride();
  area_.for_each_cell([&](int row, int column) {
    const int i = area_.index(row, column);
    const auto downhill = [&](int next) {
      return kGravity * (old[i].height - old[next].height) / kCellWidth;
    };
    if (is_wet(i) && is_wet(i + 1)) {
      const double south =
          (old[i].south + old[i + 1].south + old[i - down].south + old[i - down + 1].south) / 4;
      const double push = wind[(row - area_.top) * area_.columns + column - area_.left];
      cells_[i].east +=
          kTimestep * (downhill(i + 1) - kCoriolis * south - kDrag * old[i].east + push);
    }
    if (is_wet(i) && is_wet(i + down)) {
      const double east =
          (old[i].east + old[i - 1].east + old[i + down].east + old[i + down - 1].east) / 4;
      cells_[i].south += kTimestep * (downhill(i + down) + kCoriolis * east - kDrag * old[i].south);
    }
  });
}

std::vector<double> Tile::heights() const {
  std::vector<double> heights;
  heights.reserve(sea_.size());
  for (const int i : sea_) heights.push_back(cells_[i].height);
  return heights;
}

void Tile::raise(double height) {
  for (const int i : sea_) cells_[i].height += height;
}

}  // namespace ocean
