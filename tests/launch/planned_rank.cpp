// usage: planned_rank PLAN... Each rank follows the letters of its own plan:
//   m  meets the others at a barrier, trying again after a change of members
//   w  waits for a second
//   s  writes its process id to the file `stopped`, and stops
//   p  prints "done", which stays in its buffer until it exits
//   x  exits with 7
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <thread>

#include "gridcast/gridcast.hpp"

int main(int /*argc*/, char** argv) {
  gridcast::Communicator world = gridcast::join();
  for (const char letter : std::string_view(argv[1 + world.rank()])) {
    while (letter == 'm' && world.barrier().error() == gridcast::Error::membership_changed) {
    }
    if (letter == 'w') std::this_thread::sleep_for(std::chrono::seconds(1));
    if (letter == 's') {
      std::ofstream("stopped") << getpid();
      std::raise(SIGSTOP);
    }
    if (letter == 'p') std::puts("done");
    if (letter == 'x') return 7;
  }
}
