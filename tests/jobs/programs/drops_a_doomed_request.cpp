// drops_a_doomed_request era|batch: once that is over, each rank drops requests that are open.
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main(int /*count*/, char** words) {
  gridcast::Communicator world = gridcast::join();
  if (std::string(words[1]) == "batch") {
    for (long batch = 0; batch < 50; ++batch) {
      const gridcast::Outcome outcome = world.batch([&] {
        gridcast::Request first = world.start({.refusal = "it is wrong"});
        std::vector<gridcast::Request> later;
        while (std::ssize(later) < 20 * batch) later.push_back(world.start({}));
        if (first.wait()) gridcast::abort();
        while (!later.empty()) later.pop_back();
      });
      if (outcome.error() != gridcast::Error::refused) gridcast::abort();
    }
  } else {
    if (!world.rejoined() && !world.save({})) return 2;
    if (!world.rejoined() && world.rank() == 2) (void)std::raise(SIGKILL);
    if (world.barrier()) gridcast::abort();
    for (int request = 0; request < 20; ++request) (void)world.start({});
    if (!world.restore({})) gridcast::abort();
  }
  if (!world.barrier()) gridcast::abort();
  std::cout << "passed\n";
}
