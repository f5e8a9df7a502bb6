// The tutorial's model, as a program that a death ends.
#include <iostream>

#include "plate.hpp"

int main() {
  gridcast::Communicator world = gridcast::join();
  Plate plate;
  while (plate.step < 300) {
    const gridcast::Outcome outcome = plate.timestep(world);
    if (!outcome) {
      std::cerr << outcome << '\n';
      return 1;
    }
  }
  if (world.rank() == 0) std::printf("the mean is %.17g\n", plate.mean);
}
