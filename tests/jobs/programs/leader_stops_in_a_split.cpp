// The test has rank 2 stop in the job's second call, a split, before it reads rank 3's colour or
// the colours that it has given that rank. A second thread of rank 3 then abandons the split.
#include <unistd.h>

#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

using namespace std::chrono_literals;

int main() {
  gridcast::Communicator world = gridcast::join();
  std::cout << "joined" << std::endl;
  if (!world.barrier()) return 2;
  std::jthread watchdog([&] {
    if (world.rank() != 3) return;
    while (::access("go", F_OK) != 0) std::this_thread::sleep_for(5ms);
    world.abandon();
  });
  const gridcast::Error error = world.split("first", world.rank() % 2).outcome.error();
  watchdog.join();
  if (error == gridcast::Error::evicted) std::cout << "abandoned" << std::endl;
  for (long some_rejoined = 0; some_rejoined == 0;) {
    std::array<long, 1> rejoined = {world.rejoined() ? 1 : 0};
    const gridcast::Outcome asked = world.allreduce(rejoined, rejoined, gridcast::Op::max);
    if (needs_rejoin(asked.error())) world = world.rejoin();
    if (asked) some_rejoined = rejoined[0];
  }
  const gridcast::Split second = world.split("second", world.rank() % 2);
  const bool is_right = second.outcome && second.communicator->size() == world.size() / 2;
  std::cout << (is_right ? "returned" : "WRONG: the split after rejoining") << std::endl;
}
