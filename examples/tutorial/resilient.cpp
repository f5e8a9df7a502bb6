// The tutorial's model, as a program that outlives deaths and power cuts.
#include <iostream>

#include "plate.hpp"

int main(int argc, char** argv) {
  const int steps = argc > 1 ? std::stoi(argv[1]) : 300;
  gridcast::Communicator world = gridcast::join();
  Plate plate;

  const auto state = [&] {
    return gridcast::RankState{
        {"step", plate.step}, {"temperature", plate.temperature}, {"mean", plate.mean}};
  };
  const auto begin = [&] { plate = Plate(); };
  const auto work = [&] {
    if (world.rank() == 0) std::printf("going on from step %d\n", plate.step);
    gridcast::Outcome outcome;
    while (outcome && plate.step < steps) {
      outcome = world.begin_timestep(state(), gridcast::replayable);  // Saves if that is due.
      if (outcome) outcome = plate.timestep(world);
    }
    if (outcome) outcome = world.save(state());  // Ends the replayable timesteps.
    if (outcome && world.rank() == 0) std::printf("the mean is %.17g\n", plate.mean);
    return outcome;
  };

  const gridcast::Outcome end = world.survive(state, begin, work);
  if (end) return 0;
  if (end.error() == gridcast::Error::stopped || end.error() == gridcast::Error::moved) return 75;
  std::cerr << end << '\n';
  return 1;
}
