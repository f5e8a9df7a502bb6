// Each rank rewrites its file `result-RANK` in each of three steps. The first process of rank 1
// stops itself just before it writes the second.
//
// With the argument `lingers`, the job waits after the last step until the file `go` exists.
// With a second one, the stopped process takes a second longer once it has woken.
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main(int count, char** /*arguments*/) {
  gridcast::Communicator world = gridcast::join();
  int step = 0;
  const auto state = [&] { return gridcast::RankState{{"step", step}}; };
  const auto work = [&] {
    while (step < 3) {
      if (gridcast::Outcome begun = world.begin_timestep(state()); !begun) return begun;
      if (++step == 2 && world.rank() == 1 && std::filesystem::create_directory("has-stopped")) {
        std::cout << "process " << ::getpid() << " stops" << std::endl;
        std::raise(SIGSTOP);
        std::this_thread::sleep_for(std::chrono::seconds(count > 2 ? 1 : 0));
      }
      std::ofstream("result-" + std::to_string(world.rank())) << step;
    }
    gridcast::Outcome written = world.barrier();
    if (written) std::cout << "all have written" << std::endl;
    while (written && count > 1 && !std::filesystem::exists("go"))
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    return written;
  };
  return world.survive(
             state, [&] { step = 0; }, work)
             ? 0
             : 1;
}
