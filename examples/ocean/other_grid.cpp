#include "other_grid.hpp"

#include <gridcast/stored_checkpoint.hpp>
#include <iostream>

#include "earlier_checkpoints.hpp"

namespace ocean {
namespace {

bool overlap(const Area& one, const Area& other) {
  return one.top < other.top + other.rows && other.top < one.top + one.rows &&
         one.left < other.left + other.columns && other.left < one.left + one.columns;
}

void require_that(bool is_so, const std::string& otherwise) {
  if (!is_so) throw std::invalid_argument("--from: the checkpoint " + otherwise);
}

void read_tiles(const Options::OldRun& run, const Area& own, State& state) {
  const gridcast::StoredCheckpoint old(run.folder);
  require_that(old.ranks() == run.tiles.rows * run.tiles.columns,
               "has " + std::to_string(old.ranks()) + " tiles");
  const Size size = state.basin.size;
  for (gridcast::Rank rank = 0; rank < old.ranks(); ++rank) {
    const Area tile = tile_at(rank / run.tiles.columns, rank % run.tiles.columns, run.tiles, size);
    if (!overlap(tile, own)) continue;
    old.read(rank, {{"step", state.step}, {"basin", state.basin}});
    require_that(state.basin.size == size, "is of another basin");
    std::vector<Cell> cells(tile.field_size());
    old.read(rank, {{"cells", cells}});
    tile.for_each_cell([&](int row, int column) {
      const Cell& cell = cells[tile.index(row, column)];
      // Tiles of 2x3 and of 3x2 may have the same size.
      require_that(cell.height == 0 || !state.basin.is_land(row, column), "has other tiles");
      if (overlap({row, column, 1, 1}, own)) state.cells[own.index(row, column)] = cell;
    });
  }
}

}  // namespace

void take_up_files(gridcast::Communicator& world, const Tiling& tiling, const Options& options,
                   State& state) try {
  if (!options.from) return load_version_1(world, tiling, options, state);
  world.set_deadline(std::nullopt);  // Others may take long to read.
  read_tiles(*options.from, tiling.tiles()[world.rank()], state);
} catch (const std::exception& error) {
  if (!options.from) throw;
  std::cerr << "ocean_model: " + std::string(error.what()) + '\n';
  gridcast::abort(2);  // A rank that only failed would be restarted.
}

}  // namespace ocean
