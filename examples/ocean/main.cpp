// A shallow-water ocean with a tile on each node, which ends with the same bits whatever dies.
//
//   gridcast run --grid 3x5 --spares column --restarts 9 -- ocean_model FOLDER [STEPS [TILE
//   [WAIT]]]
//
// FOLDER gets sea.png, and the checkpoints unless the job has `--checkpoints memory`. If a rank has
// no holder for WAIT seconds the job ends, and the same command takes it up again.
//
// The lines that end in `// +` are what it has beyond a model that survives nothing.
#include <algorithm>
#include <gridcast/gridcast.hpp>
#include <iostream>

#include "picture.hpp"
#include "tile_files.hpp"

namespace ocean {
namespace {

using gridcast::Error;

constexpr gridcast::Rank kRoot = 0;
constexpr int kFailed = 1;
constexpr int kBadInput = 2;

struct Options {
  std::filesystem::path folder;
  int steps = 400;
  int tile = 96;  // Cells along a side.
  int wait = 30;  // Seconds.
};

struct Interrupted {
  gridcast::Outcome outcome;
};

// It aborts, since a rank that only failed would be restarted.
[[noreturn]] void give_up(int code, const std::string& why) {
  std::cerr << "ocean_model: " + why + '\n';
  gridcast::abort(code);
}

// It reaches as far as the ranks' homes do. Spares have no tiles.
Basin basin_of(const gridcast::Communicator& world, int tile) {
  int rows = 0;
  int columns = 0;
  for (gridcast::Rank rank = 0; rank < world.size(); ++rank) {
    rows = std::max(rows, world.position(rank).row + 1);
    columns = std::max(columns, world.position(rank).column + 1);
  }
  Basin basin{rows * tile, columns * tile, tile, {}};
  for (int i = 0; i < rows * columns; ++i) basin.shoals.emplace(i / columns, i % columns);
  for (gridcast::Rank rank = 0; rank < world.size(); ++rank)
    basin.shoals.erase({world.position(rank).row, world.position(rank).column});
  return basin;
}

class Run {
 public:
  Run(gridcast::Communicator world, Options options)
      : world_(std::move(world)),
        options_(std::move(options)),
        basin_(basin_of(world_, options_.tile)),
        tile_(basin_, world_.position(world_.rank()).row * options_.tile,
              world_.position(world_.rank()).column * options_.tile) {}

  // Returns the outcome of its last call.
  gridcast::Outcome to_the_end() try {
    const gridcast::RankState state{{"step", step_}, {"cells", tile_.state()}};              // +
    world_.set_deadline(std::chrono::seconds(options_.wait));                                // +
    const gridcast::Outcome restored = world_.restore(state);                                // +
    world_.set_deadline(std::nullopt);                                                       // +
    const bool is_new = restored.error() == Error::no_checkpoint;                            // +
    if (is_new) step_ = load_tile_files(world_, options_.folder, options_.steps, tile_);     // +
    require(is_new ? world_.start_over(state) : restored);                                   // +
    if (step_ > options_.steps) give_up(kBadInput, "the checkpoint is past the last step");  // +
    if (is_root()) std::cout << "starting from step " << step_ << std::endl;
    while (step_ < options_.steps) {
      advance(step_++);
      if (step_ % 100 == 0 && step_ < options_.steps) diagnose(step_);
      if (step_ % 25 == 0) require(world_.save(state));  // +
    }
    diagnose(step_);
    return world_.flush();  // In place of a barrier.
  } catch (const Interrupted& interrupted) {
    return interrupted.outcome;
  }

 private:
  bool is_root() const { return world_.rank() == kRoot; }
  int tile_cells() const { return options_.tile * options_.tile; }

  static void require(const gridcast::Outcome& outcome) {
    if (!outcome) throw Interrupted{outcome};
  }

  void advance(int step) {
    std::vector<double> tide = is_root() ? basin_.tide(step) : std::vector<double>(basin_.rows);
    require(world_.broadcast(std::span(tide), kRoot));

    const std::vector<double> winds = is_root() ? winds_by_tile(step) : std::vector<double>();
    std::vector<double> wind(tile_cells());
    require(world_.scatter(std::span(winds), std::span(wind), kRoot));

    trade_halo();
    tile_.move_surface(tide);
    trade_halo();
    tile_.accelerate(wind);

    // The tide lets water in and out. Holding the mean level makes every bit depend on this sum.
    std::array<double, 2> sums = tile_.heights_and_cells();
    require(world_.allreduce(std::span(sums), std::span(sums), gridcast::Op::sum));
    tile_.raise(-sums[0] / sums[1]);
  }

  void trade_halo() {
    const std::vector<Cell> edges = tile_.edges();
    std::vector<Cell> halo(edges.size());
    require(world_.halo(std::span(edges), std::span(halo)));
    tile_.set_halo(halo);
  }

  // Where an element of a scattered or gathered field lies in the basin.
  gridcast::Position place_of(int index) const {
    const gridcast::Position node = world_.position(index / tile_cells());
    const int within = index % tile_cells();
    return {node.row * options_.tile + within / options_.tile,
            node.column * options_.tile + within % options_.tile};
  }

  std::vector<double> winds_by_tile(int step) const {
    std::vector<double> winds(world_.size() * tile_cells());
    for (int i = 0; i < std::ssize(winds); ++i) {
      const auto [row, column] = place_of(i);
      winds[i] = basin_.wind(row, column, step);
    }
    return winds;
  }

  void diagnose(int step) {
    const std::vector<Cell> mine = tile_.cells();
    std::vector<Cell> by_tile(is_root() ? world_.size() * tile_cells() : 0);
    require(world_.gather(std::span(mine), std::span(by_tile), kRoot));
    if (!is_root()) return;

    std::vector<Cell> cells(basin_.rows * basin_.columns);
    double squares = 0;
    for (int i = 0; i < std::ssize(by_tile); ++i) {
      const auto [row, column] = place_of(i);
      cells[row * basin_.columns + column] = by_tile[i];
      squares += by_tile[i].height * by_tile[i].height;
    }
    std::filesystem::create_directories(options_.folder);
    draw(basin_, cells, options_.folder / "sea.png");
    std::cout << "step " << step << ": variance " << squares / double(cells.size()) << " m^2, bits "
              << std::hex << digest(std::as_bytes(std::span(cells))) << std::dec << std::endl;
    if (!std::cout) throw std::runtime_error("cannot write to standard output");
  }

  gridcast::Communicator world_;
  Options options_;
  Basin basin_;
  Tile tile_;
  int step_ = 0;
};

Options parse(std::span<char*> words) {
  Options options;
  if (words.size() > 1) options.folder = words[1];
  if (words.size() > 2) options.steps = std::atoi(words[2]);
  if (words.size() > 3) options.tile = std::atoi(words[3]);
  if (words.size() > 4) options.wait = std::atoi(words[4]);
  if (options.folder.empty() || words.size() > 5 || options.wait < 1 || options.steps < 1 ||
      options.tile < 2 || options.tile > 512) {
    throw std::invalid_argument(
        "usage: ocean_model FOLDER [STEPS [TILE, 2 to 512 [WAIT, in seconds]]]");
  }
  return options;
}

void run(const Options& options) {
  gridcast::Communicator world = gridcast::join(
      {.defaults = {{"checkpoints", "disk"}, {"checkpoint-folder", options.folder}}});  // +
  if (world.grid().ranks_per_node != 1) throw std::invalid_argument("it takes one rank a node");
  for (;;) {  // +
    const gridcast::Outcome end = Run(world, options).to_the_end();
    if (end || end.error() == Error::moved) return;
    if (gridcast::needs_rejoin(end.error())) world = world.rejoin();                   // +
    if (!gridcast::needs_rejoin(end.error()) && end.error() != Error::restore_needed)  // +
      give_up(end.error() == Error::refused ? kBadInput : kFailed, end.message());
  }  // +
}

}  // namespace
}  // namespace ocean

int main(int argc, char** argv) try {
  ocean::run(ocean::parse(std::span(argv, argc)));
} catch (const std::exception& error) {
  std::cerr << "ocean_model: " << error.what() << '\n';
  return ocean::kFailed;
}
