// usage: planned_rank PLAN... Each rank follows the letters of its own plan:
//   m  meets the others at a barrier, trying again after a change of members
//   w  waits for a second
//   s  writes its process id to the file `stopped`, and stops
//   p  prints "done", which stays in its buffer until it exits
//   x  exits with 7
//   a  aborts the job with 5
//   c  prints a line, and crashes
//   l  writes its process id to the file `pidRANK`, and sums until the file `enough` exists
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <thread>

#include "gridcast/gridcast.hpp"

namespace {

void sum_until_enough(gridcast::Communicator& world) {
  std::ofstream("pid" + std::to_string(world.rank())) << getpid();
  std::array<int, 1> enough{};
  while (!world.allreduce(enough, enough, gridcast::Op::max) || enough[0] == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    enough[0] = access("enough", F_OK) == 0 ? 1 : 0;
  }
}

}  // namespace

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
    if (letter == 'p') {
      static std::array<char, BUFSIZ> buffer;
      std::setvbuf(stdout, buffer.data(), _IOFBF, buffer.size());
      std::puts("done");
    }
    if (letter == 'a') gridcast::abort(5);
    if (letter == 'c') {
      std::puts("last words");
      std::raise(SIGKILL);
    }
    if (letter == 'l') sum_until_enough(world);
    if (letter == 'x') return 7;
  }
}
