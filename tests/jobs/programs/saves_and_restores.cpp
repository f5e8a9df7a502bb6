// A model that keeps checkpoints, and prints a digest of its final state. Its output is a history.
// usage: saves_and_restores STEPS DOUBLES [STEP:RANK[,RANK...]]...
// Those ranks die as they first reach that step. If the file `only-requests` exists, no save
// blocks.
#include <unistd.h>

#include <bit>
#include <cmath>
#include <csignal>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <sstream>
#include <vector>

#include "../../checkpoint_lines.hpp"

using gridcast::Error;
using gridcast::Outcome;

struct Model {
  gridcast::RankState state() { return {{"step", step}, {"field", field}}; }

  std::vector<double> field;
  int step = 0;
};

gridcast::CheckpointLines lines(const gridcast::Communicator& world) {
  return {world.rank(), ::getpid(),
          [](const std::string& line) { std::cout << line << std::endl; }};
}

void strike_if_due(std::span<char*> faults, int step, int rank) {
  for (const std::string fault : faults) {
    std::istringstream text(fault);
    int when = 0;
    text >> when;
    for (int who = 0; when == step && text.ignore() >> who;) {
      if (who == rank && std::filesystem::create_directory(fault + "-" + std::to_string(rank)))
        std::raise(SIGKILL);
    }
  }
}

Outcome timestep(gridcast::Communicator& world, gridcast::Communicator& rows, Model& model) {
  const std::array mine{model.field.back()};
  std::array<double, 1> row{};
  std::array<double, 1> all{};
  Outcome outcome =
      lines(world).computed(rows, model.step, rows.allreduce(mine, row, gridcast::Op::sum));
  if (outcome)
    outcome =
        lines(world).computed(world, model.step, world.allreduce(mine, all, gridcast::Op::sum));
  double before = row[0];
  for (double& cell : model.field) before = cell = 0.5 * cell + 0.25 * before + 1 / all[0];
  ++model.step;
  if (!outcome || model.step % 5 != 0) return outcome;
  lines(world).offered(model.step, model.state());
  return lines(world).saved(model.step,
                            model.step % 2 == 0 && !std::filesystem::exists("only-requests")
                                ? world.save(model.state())
                                : world.start_save(model.state()).wait());
}

int main(int count, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  const auto beginning = [&] {
    return Model{std::vector(std::stoul(arguments[2]), world.rank() + 1.1)};
  };
  Model model = beginning();
  std::optional<gridcast::Communicator> rows = world.reopen("rows");
  for (;;) {
    Outcome outcome = world.restore(model.state());
    outcome = lines(world).restored(model.step, model.state(), outcome);
    if (outcome && world.rank() == 0) std::cout << "restored step " << model.step << std::endl;
    if (outcome.error() == Error::no_checkpoint) {
      if (world.rank() == 0) std::cout << outcome << std::endl;
      model = beginning();
      lines(world).offered(0, model.state());
      outcome = lines(world).saved(0, world.start_over(model.state()));
    }
    if (outcome && !rows) {
      const gridcast::Split split = world.split_rows();
      outcome = split.outcome;
      rows = split.communicator;
    }
    while (outcome && model.step < std::stoi(arguments[1])) {
      strike_if_due({arguments + 3, arguments + count}, model.step, world.rank());
      outcome = timestep(world, rows.value(), model);
    }
    if (outcome) break;
    if (outcome.error() != Error::restore_needed) return std::cout << outcome << std::endl, 1;
  }
  std::uint64_t digest = 0;
  for (const double value : model.field) digest = 31 * digest + std::bit_cast<std::uint64_t>(value);
  std::cout << "rank " << world.rank() << " ends with " << digest << std::endl;
}
