// Heat spreads round a ring of ranks, which trade their end cells by messages. A death sends all
// back to the last checkpoint, and changes no bit of the result.
//
//   gridcast run --grid 2x3 --spares 1 --checkpoints memory -- build/examples/heat
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <vector>

namespace {

constexpr gridcast::Tag kRightward = 0;
constexpr gridcast::Tag kLeftward = 1;

// The first and the last cell are copies of the neighbours'.
gridcast::Outcome trade_ends(gridcast::Communicator& world, std::span<double> cells) {
  const gridcast::Rank left = (world.rank() + world.size() - 1) % world.size();
  const gridcast::Rank right = (world.rank() + 1) % world.size();
  std::array requests = {world.start_receive(cells.first(1), left, kRightward),
                         world.start_receive(cells.last(1), right, kLeftward),
                         world.start_send(cells.subspan(1, 1), left, kLeftward),
                         world.start_send(cells.last(2).first(1), right, kRightward)};
  gridcast::Outcome failure;
  for (gridcast::Request& request : requests) {  // All are waited for, even after a failure.
    if (gridcast::Outcome outcome = request.wait(); !outcome) failure = outcome;
  }
  return failure;
}

}  // namespace

int main(int argc, char** argv) {
  const int steps = argc > 1 ? std::stoi(argv[1]) : 2000;
  gridcast::Communicator world = gridcast::join();
  int step = 0;
  std::vector<double> cells(12);
  const auto state = [&] { return gridcast::RankState{{"step", step}, {"cells", cells}}; };
  const auto begin = [&] { cells[1] = world.rank() == 0 ? 1000 : 0; };
  const auto work = [&] {
    for (; step < steps; ++step) {
      gridcast::Outcome outcome = world.begin_timestep(state());
      if (outcome) outcome = trade_ends(world, cells);
      if (!outcome) return outcome;
      if (world.rank() == 0 && step % 500 == 0) std::cout << "step " << step << std::endl;
      const std::vector<double> old = cells;
      for (std::size_t at = 1; at + 1 < cells.size(); ++at)
        cells[at] += (old[at - 1] - 2 * old[at] + old[at + 1]) / 64;
    }
    if (world.rank() == 0) std::cout << "the first cell has " << std::hexfloat << cells[1] << '\n';
    return gridcast::Outcome();
  };
  const gridcast::Outcome end = world.survive(state, begin, work);
  if (!end) std::cerr << end << '\n';
  return end ? 0 : 1;
}
