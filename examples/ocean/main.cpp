// A shallow-water ocean, which ends with the same bits on any number of ranks and whatever dies.
//
//   gridcast run --grid 3x5 --spares column --restarts 9 -- ocean_model FOLDER [STEPS [SIZE
//   [WAIT]]]
//
// SIZE is the basin's, such as 96x128. One number is instead a side of each rank's tile, so that
// the basin grows with the job. FOLDER gets sea.png, and the checkpoints unless the job has
// `--checkpoints memory`. If a rank has no holder for WAIT seconds the job ends, and the same
// command takes it up again. With spares, a newcomer redoes the dead rank's timesteps alone.
//
// `--from CHECKPOINT 5x2`, before FOLDER, begins from the checkpoint of a run that had so many
// tiles. That is the way to go on with fewer nodes.
//
// model.cpp has the timestep. A model that survives nothing has none of the lines that end with a
// plus, and calls work() in place of survive(). Three of them only open earlier versions' files.
#include <iostream>

#include "digest.hpp"
#include "earlier_checkpoints.hpp"
#include "model.hpp"
#include "options.hpp"
#include "other_grid.hpp"
#include "picture.hpp"

namespace ocean {
namespace {

using gridcast::Error;

constexpr int kFailed = 1;
constexpr int kBadInput = 2;
constexpr int kStopped = 75;  // As a launcher gives, for a job that has none.

// It aborts, since a rank that only failed would be restarted.
[[noreturn]] void give_up(int code, const std::string& why) {
  std::cerr << "ocean_model: " + why + '\n';
  gridcast::abort(code);
}

// Only the root has cells to show.
void show(const std::vector<Cell>& cells, const Tiling& tiling, const State& state,
          const std::filesystem::path& folder) {
  if (cells.empty()) return;
  double squares = 0;
  for (const Cell& cell : cells) squares += cell.height * cell.height;
  std::filesystem::create_directories(folder);
  draw(tiling, state.basin, cells, folder / "sea.png");
  std::cout << "step " << state.step << ": variance " << squares / double(cells.size())
            << " m^2, bits " << std::hex << digest(std::as_bytes(std::span(cells))) << std::dec
            << std::endl;
  if (!std::cout) throw std::runtime_error("cannot write to standard output");
}

// Goes on from the state to the last step and its picture, or to the first failure.
gridcast::Outcome sail(gridcast::Communicator& world, const Options& options, const Tiling& tiling,
                       State& state) try {
  auto& [step, cells, basin] = state;
  world.set_deadline(std::nullopt);                                                            // +
  if (basin.size != tiling.basin()) give_up(kBadInput, "the checkpoint is of another basin");  // +
  if (step > options.steps) give_up(kBadInput, "the checkpoint is past the last step");        // +
  // Such a coast is from an earlier version's files, which may be removed after the start.
  if (basin.coast == Coast::islands) require(world.flush());  // +

  if (world.rank() == kRoot) std::cout << "starting from step " << step << std::endl;
  Model model(world, tiling, state);
  while (step < options.steps) {
    require(world.begin_timestep(state.parts(), gridcast::replayable));  // +
    model.advance();
    if (step % 100 == 0 && step < options.steps)
      show(model.gather(), tiling, state, options.folder);
  }
  // The last picture is not replayable, so this ends the declaration.
  require(world.save(state.parts()));  // +
  show(model.gather(), tiling, state, options.folder);
  return {};
} catch (const Interrupted& interrupted) {
  return interrupted.outcome;
}

gridcast::Outcome voyage(gridcast::Communicator& world, const Options& options) {
  const Tiling tiling(world, options.basin_for(extent_of(world)));
  State state(tiling, world.rank());
  // A restore waits only so long for a rank that is away.
  const auto parts = [&] { return world.set_deadline(options.wait), state.parts(); };  // +
  const auto begin = [&] { take_up_files(world, tiling, options, state); };            // +
  const auto work = [&] { return sail(world, options, tiling, state); };
  for (;;) {
    gridcast::Outcome end = world.survive(parts, begin, work);    // +
    if (converts_version_2(world, tiling, state, end)) continue;  // +
    return end;
  }
}

int run(const Options& options) {
  gridcast::JoinOptions joining;
  joining.defaults = {{"checkpoints", "disk"}, {"checkpoint-folder", options.folder}};  // +
  joining.defaults.emplace("save-every", "25");                                         // +
  gridcast::Communicator world = gridcast::join(joining);
  gridcast::Outcome end = voyage(world, options);
  while (end.error() == Error::evicted || end.error() == Error::isolated)  // +
    end = voyage(world = world.rejoin(), options);                         // +
  if (!end && end.error() != Error::moved && end.error() != Error::stopped)
    give_up(end.error() == Error::refused ? kBadInput : kFailed, end.message());
  return world.stopped() ? kStopped : 0;
}

}  // namespace
}  // namespace ocean

int main(int argc, char** argv) try {
  return ocean::run(ocean::parse(std::span(argv, argc)));
} catch (const std::exception& error) {
  std::cerr << "ocean_model: " << error.what() << '\n';
  return ocean::kFailed;
}
