// Says how many members there are, whenever that changes. Leaves the job if it is evicted.
#include <cstdio>
#include <gridcast/gridcast.hpp>
#include <thread>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::size_t said = 0;
  while (true) {
    const gridcast::Outcome barrier = world.barrier();
    if (gridcast::needs_rejoin(barrier.error())) return 0;
    if (barrier && barrier.members().size() != said) {
      said = barrier.members().size();
      std::printf("%zu members\n", said);
      std::fflush(stdout);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}
