// usage: abandons_after_a_restore world|duplicate. Rank 1 dies once. After the restore, rank 0
// abandons a request on the world or on a new duplicate, and says how long that took.
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main(int /*count*/, char** arguments) {
  using namespace std::chrono_literals;
  gridcast::Communicator world = gridcast::join();
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  if (!world.restore(state)) {
    if (!world.start_over(state)) return 1;
    if (world.rank() == 1) std::raise(SIGKILL);
    if (world.barrier() || !world.restore(state)) return 1;
  }
  gridcast::Split split = world.duplicate("duplicate");
  if (!split.communicator) return 1;
  if (world.rank() == 0) {
    gridcast::Request request =
        (std::string_view(arguments[1]) == "world" ? world : *split.communicator).start({});
    const auto began = std::chrono::steady_clock::now();
    request.abandon();
    std::cout << (std::chrono::steady_clock::now() - began) / 1ms << " ms to abandon" << std::endl;
  }
  std::this_thread::sleep_for(1h);
}
