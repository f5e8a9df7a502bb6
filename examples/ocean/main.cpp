// A shallow-water ocean with a tile on each node, which outlives the death of any node.
//
//   gridcast run --grid 3x4 --restarts 9 -- build/examples/ocean_model FOLDER [STEPS [TILE [WAIT]]]
//
// FOLDER gets the checkpoints and sea.png. After any failure, all ranks wait until nobody is
// missing, go back to the newest checkpoint that all of them hold, and compute the same bits again.
// If a rank stays away for WAIT seconds the job ends, and the same command takes it up again.
// If parts of a checkpoint are lacking, so that going on would lose saved work, it names them and
// ends with 2.
#include <algorithm>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

#include "checkpoints.hpp"
#include "picture.hpp"

namespace ocean {
namespace {

constexpr gridcast::Rank kRoot = 0;
constexpr int kFailed = 1;
constexpr int kBadInput = 2;

struct Options {
  std::filesystem::path folder;
  int steps = 400;
  int tile = 96;  // Cells along a side.
  int wait = 30;  // Seconds, for a missing rank.
};

struct Interrupted {
  gridcast::Outcome outcome;
};

// One attempt to reach the last step.
class Run {
 public:
  Run(gridcast::Communicator world, const Options& options)
      : world_(std::move(world)),
        options_(options),
        basin_{world_.grid().rows * options.tile, world_.grid().columns * options.tile},
        tile_(basin_, options.tile, world_.position(world_.rank()).row * options.tile,
              world_.position(world_.rank()).column * options.tile),
        checkpoints_(options.folder, world_.rank(), basin_, options.tile) {}

  void to_the_end() {
    int step = newest_common_checkpoint();
    std::filesystem::create_directories(options_.folder);
    if (step > 0) tile_.set_cells(checkpoints_.load(step));
    if (is_root()) std::cout << "starting from step " << step << std::endl;
    // The last checkpoint is saved before the last picture is drawn, so that may be missing.
    if (step == options_.steps) diagnose(step);
    while (step < options_.steps) {
      advance(step++);
      // No rank gets here before all have saved the last one, so that one is never lost.
      if (step % Checkpoints::kInterval == 0) checkpoints_.save(step, tile_.cells());
      if (step % (4 * Checkpoints::kInterval) == 0 || step == options_.steps) diagnose(step);
    }
    require(world_.barrier());  // The picture is written.
  }

 private:
  bool is_root() const { return world_.rank() == kRoot; }
  int tile_cells() const { return options_.tile * options_.tile; }

  static void require(const gridcast::Outcome& outcome) {
    if (!outcome) throw Interrupted{outcome};
  }

  // All ranks come here together. They abort, since ranks that only failed would be restarted.
  [[noreturn]] void give_up(int code, gridcast::Rank speaker, const std::string& why) {
    if (world_.rank() == speaker) std::cerr << "ocean_model: " + why + '\n';
    require(world_.barrier());  // It has been said.
    gridcast::abort(code);
  }

  std::string missing_ranks() const {
    const auto members = world_.members();
    std::string names;
    for (gridcast::Rank rank = 0; rank < world_.size(); ++rank) {
      if (std::ranges::count(members, rank) == 0) names += ' ' + std::to_string(rank);
    }
    return names;
  }

  // It is the first call of every attempt, so a restarted rank needs no idea where the others are.
  // The wait is counted in tries, so that all ranks give up after the same one.
  std::vector<int> gather_from_everyone(std::span<const int> mine) {
    constexpr std::chrono::milliseconds kPeriod(100);
    std::vector<int> all(mine.size() * world_.size());
    for (std::int64_t tries = 0;; ++tries) {
      const auto next = std::chrono::steady_clock::now() + kPeriod;
      require(world_.allgather(mine, std::span(all)));
      if (std::ssize(world_.members()) == world_.size()) return all;
      if (tries * kPeriod >= std::chrono::seconds(options_.wait)) {
        give_up(kFailed, world_.members().front(),
                "these ranks did not come back in " + std::to_string(options_.wait) +
                    " s:" + missing_ranks() + ". Run the job again to go on from its checkpoints");
      }
      std::this_thread::sleep_until(next);
    }
  }

  int newest_common_checkpoint() {
    constexpr int kObjection = Checkpoints::kDamaged - 1;
    const auto [steps, objection] = checkpoints_.survey(options_.steps);
    const std::array<int, 2> mine = objection.empty() ? steps : std::array{kObjection, kObjection};
    const std::vector<int> all = gather_from_everyone(mine);
    if (const auto first = std::ranges::find(all, kObjection); first != all.end()) {
      give_up(kBadInput, static_cast<gridcast::Rank>((first - all.begin()) / std::ssize(mine)),
              objection +
                  ", and this run would overwrite it. Mend or move it, or choose another folder");
    }
    const auto [step, lacking] = starting_point(all);
    if (!lacking.empty()) {
      give_up(
          kBadInput, kRoot,
          lacking + ". Starting from step " + std::to_string(step) +
              " would overwrite what is left. Bring those files back, or choose another folder");
    }
    return step;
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
    std::vector<double> winds(basin_.rows * basin_.columns);
    for (int i = 0; i < std::ssize(winds); ++i) {
      const auto [row, column] = place_of(i);
      winds[i] = basin_.wind(row, column, step);
    }
    return winds;
  }

  void diagnose(int step) {
    const std::vector<Cell> mine = tile_.cells();
    std::vector<Cell> by_tile(is_root() ? basin_.rows * basin_.columns : 0);
    require(world_.gather(std::span(mine), std::span(by_tile), kRoot));
    if (!is_root()) return;

    std::vector<Cell> cells(by_tile.size());
    double squares = 0;
    for (int i = 0; i < std::ssize(cells); ++i) {
      const auto [row, column] = place_of(i);
      cells[row * basin_.columns + column] = by_tile[i];
      squares += by_tile[i].height * by_tile[i].height;
    }
    draw(basin_, cells, options_.folder / "sea.png");
    std::cout << "step " << step << ": variance " << squares / double(cells.size()) << " m^2, bits "
              << std::hex << digest(std::as_bytes(std::span(cells))) << std::dec << std::endl;
    if (!std::cout) throw std::runtime_error("cannot write to standard output");
  }

  gridcast::Communicator world_;
  Options options_;
  Basin basin_;
  Tile tile_;
  Checkpoints checkpoints_;
};

Options parse(std::span<char*> words) {
  Options options;
  if (words.size() > 1) options.folder = words[1];
  if (words.size() > 2) options.steps = std::atoi(words[2]);
  if (words.size() > 3) options.tile = std::atoi(words[3]);
  if (words.size() > 4) options.wait = std::atoi(words[4]);
  if (options.folder.empty() || words.size() > 5 || options.wait < 1 || options.steps < 1 ||
      options.tile < 2 || options.tile > Checkpoints::kLargestTile) {
    throw std::invalid_argument(
        "usage: ocean_model FOLDER [STEPS [TILE, 2 to 512 [WAIT, in seconds]]]");
  }
  return options;
}

void run_despite_faults(gridcast::Communicator& world, const Options& options) {
  if (world.grid().ranks_per_node != 1) throw std::invalid_argument("it takes one rank a node");
  if (world.size() != world.grid().rows * world.grid().columns)
    throw std::invalid_argument("it takes no spares");
  while (true) {
    try {
      return Run(world, options).to_the_end();
    } catch (const Interrupted& interrupted) {
      const gridcast::Outcome& outcome = interrupted.outcome;
      if (gridcast::needs_rejoin(outcome.error())) {
        world = world.rejoin();
      } else if (outcome.error() != gridcast::Error::membership_changed) {
        throw std::runtime_error(outcome.message());
      } else if (world.rank() == outcome.members().front()) {
        std::cout << outcome << std::endl;
      }
    }
  }
}

}  // namespace
}  // namespace ocean

int main(int argc, char** argv) try {
  const ocean::Options options = ocean::parse(std::span(argv, argc));
  gridcast::Communicator world = gridcast::join();
  ocean::run_despite_faults(world, options);
} catch (const std::exception& error) {
  std::cerr << "ocean_model: " << error.what() << '\n';
  return ocean::kFailed;
}
