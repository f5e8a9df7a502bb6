// usage: quitter HOW. The last rank stops early in that way. The others sum over their rows and
// then the world, trying again as the guide says, and each prints how many ranks were left.
#include <sys/wait.h>
#include <unistd.h>

#include <iostream>
#include <thread>

#include "gridcast/gridcast.hpp"

namespace {

gridcast::Outcome meet(gridcast::Communicator& communicator) {
  for (;;) {
    gridcast::Outcome outcome = communicator.barrier();
    if (outcome.error() != gridcast::Error::membership_changed) return outcome;
  }
}

int run(std::string_view how) {
  gridcast::Communicator world = gridcast::join();
  std::optional<gridcast::Communicator> row = world.split_rows().communicator;
  if (!row || !world.barrier()) return 1;
  if (world.rank() == world.size() - 1) {
    // Long enough for the others to be in their next call.
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    if (how == "return") return 3;
    if (how.starts_with("throw")) throw std::runtime_error("thrown");
  }
  for (gridcast::Communicator* communicator : {&*row, &world}) {
    const gridcast::Outcome outcome = meet(*communicator);
    if (!outcome) std::cout << outcome << '\n';
  }
  std::cout << world.members().size() << " met" << std::endl;
  return 0;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string_view how = argv[1];
  // The worker runs no exit handler, so it must have left before.
  if (how == "as-forked-worker") {
    if (fork() == 0) _exit(run(how));
    int status = 0;
    wait(&status);
    return status == 0 ? 0 : 1;
  }
  if (how == "twice") return run(how) + run(how);
  try {
    const int code = run(how);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    return code;
  } catch (const std::runtime_error&) {
    if (how == "throw-and-go-on") pause();
    return 3;
  }
}
