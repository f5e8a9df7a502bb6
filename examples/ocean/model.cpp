// Every sum is exact, and each cell's arithmetic is the same wherever it is done. So the bits do
// not depend on the number of ranks.
#include "model.hpp"

#include <array>
#include <numeric>

namespace ocean {
namespace {

constexpr double kTolerance = 1e-6;  // m, of the solver's residual in a cell

// Two sums in one call, of the two halves of all ranks' terms.
std::array<double, 2> exact_sums(gridcast::Communicator& world, const std::vector<double>& terms) {
  std::array<double, 2> totals{};
  require(world.allreduce(terms, totals, gridcast::Op::exact));
  return totals;
}

}  // namespace

Model::Model(gridcast::Communicator world, const Tiling& tiling, State& state)
    : world_(std::move(world)),
      tiling_(tiling),
      state_(state),
      tile_(tiling, world_.rank(), state),
      halo_(world_, tiling, tile_) {
  for (const Area& area : tiling.tiles()) counts_.push_back(area.rows * area.columns);
}

// A timestep makes about 15 calls, and its batch commits them all at once.
void Model::advance() {
  require(world_.batch([&] {
    halo_.fill(state_.cells);
    const Field rise = solve_for_rise();
    tile_.move_surface(rise, tide());
    hold_mean_level();
    halo_.fill(state_.cells);
    tile_.accelerate(wind());
  }));
  ++state_.step;
}

// Conjugate gradients, in Chronopoulos and Gear's form, which has one call for both of an
// iteration's sums. All ranks get the same sums, and so stop together.
Field Model::solve_for_rise() {
  const double enough = kTolerance * kTolerance * tiling_.basin().rows * tiling_.basin().columns;
  Field residual = tile_.inflow();
  Field rise(residual.size());
  Field direction(residual.size());
  Field its_inflow(residual.size());
  double last_norm = 0;
  double length = 1;
  for (;;) {
    halo_.fill(residual);
    const Field inflow = tile_.inflow_for(residual);
    std::vector<double> terms;
    for (const int i : tile_.sea()) terms.push_back(residual[i] * residual[i]);
    for (const int i : tile_.sea()) terms.push_back(residual[i] * inflow[i]);
    const auto [norm, curvature] = exact_sums(world_, terms);
    if (!(norm > enough)) return rise;  // A NaN ends it too.

    const double kept = last_norm == 0 ? 0 : norm / last_norm;
    length = norm / (curvature - kept * norm / length);
    last_norm = norm;
    for (const int i : tile_.sea()) {
      direction[i] = residual[i] + kept * direction[i];
      its_inflow[i] = inflow[i] + kept * its_inflow[i];
      rise[i] += length * direction[i];
      residual[i] -= length * its_inflow[i];
    }
  }
}

// The tide lets water in and out. This takes the difference back.
void Model::hold_mean_level() {
  std::vector<double> terms = tile_.heights();
  terms.resize(2 * terms.size(), 1);
  const auto [heights, cells] = exact_sums(world_, terms);
  tile_.raise(-heights / cells);
}

// Only the root knows the tide and the wind, as if it had read them from files.
std::vector<double> Model::tide() {
  std::vector<double> heights(tiling_.basin().rows);
  if (is_root()) heights = state_.basin.tide(state_.step);
  require(world_.broadcast(heights, kRoot));
  return heights;
}

std::vector<double> Model::wind() {
  std::vector<double> by_tile;
  const auto add = [&](int row, int column) {
    by_tile.push_back(state_.basin.wind(row, column, state_.step));
  };
  if (is_root()) {
    for (const Area& area : tiling_.tiles()) area.for_each_cell(add);
  }
  std::vector<double> mine(counts_[world_.rank()]);
  require(world_.scatter(by_tile, mine, kRoot, counts_));
  return mine;
}

std::vector<Cell> Model::gather() {
  std::vector<Cell> mine;
  tile_.area().for_each_cell(
      [&](int row, int column) { mine.push_back(state_.cells[tile_.area().index(row, column)]); });
  std::vector<Cell> by_tile(is_root() ? std::reduce(counts_.begin(), counts_.end()) : 0);
  require(world_.gather(mine, by_tile, kRoot, counts_));
  if (!is_root()) return {};

  const Size size = tiling_.basin();
  std::vector<Cell> cells(size.rows * size.columns);
  auto next = by_tile.begin();
  for (const Area& area : tiling_.tiles())
    area.for_each_cell([&](int row, int column) { cells[row * size.columns + column] = *next++; });
  return cells;
}

}  // namespace ocean
