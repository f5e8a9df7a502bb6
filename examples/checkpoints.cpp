// A model that ends with the same bits whichever nodes die. docs/checkpoints.md explains it.
#include <array>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <vector>

using gridcast::Error;

struct Model {
  explicit Model(int rank) : height(1000, rank + 1.0) {}
  gridcast::RankState state() { return {{"step", step}, {"height", height}}; }

  gridcast::Outcome timestep(gridcast::Communicator& world) {
    std::array total{height.front()};
    gridcast::Outcome outcome = world.allreduce(total, total, gridcast::Op::sum);
    for (double& cell : height) cell = 0.99 * cell + 0.01 * total[0] / world.size();
    ++step;
    return outcome;
  }

  int step = 0;
  std::vector<double> height;
};

int main() {
  gridcast::Communicator world = gridcast::join();
  Model model(world.rank());
  const auto state = [&] { return model.state(); };
  const auto begin = [&] { model = Model(world.rank()); };
  const auto work = [&] {
    gridcast::Outcome outcome;
    while (outcome && model.step < 100) {
      outcome = world.begin_timestep(model.state(), gridcast::replayable);  // Saves if that is due.
      if (outcome) outcome = model.timestep(world);
    }
    if (outcome) outcome = world.save(model.state());  // What follows is not replayable.
    if (outcome && world.rank() == 0) std::cout << "the height is " << model.height[0] << std::endl;
    return outcome;
  };
  const gridcast::Outcome end = world.survive(state, begin, work);
  if (end) return 0;
  if (end.error() == Error::stopped || end.error() == Error::moved) return 75;  // Not finished.
  return std::cerr << end << '\n', 1;
}
