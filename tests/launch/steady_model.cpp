// A user's program that knows nothing of faults. Each timestep broadcasts one field and sums
// another, and rank 0 prints when it ends. It stops once the file `stop` exists.
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <vector>

#include "../rough_field.hpp"

int main(int argc, char** argv) {
  gridcast::Communicator world = gridcast::join();
  const std::size_t cells = argc > 1 ? std::stoul(argv[1]) : 1 << 20;
  std::vector<double> forcing = gridcast::rough_field(2 * cells);
  std::vector<double> field(cells);
  for (int timestep = 0, stop = 0; stop == 0; ++timestep) {
    std::copy_n(forcing.begin(), cells, field.begin());
    const int asked = std::filesystem::exists("stop") ? 1 : 0;
    if (!world.broadcast(std::span(forcing), 0) ||
        !world.allreduce(std::span(field), std::span(field), gridcast::Op::sum) ||
        !world.allreduce(std::span(&asked, 1), std::span(&stop, 1), gridcast::Op::max)) {
      return 1;
    }
    if (world.rank() == 0) std::cout << "timestep " << timestep << " has ended\n" << std::flush;
  }
}
