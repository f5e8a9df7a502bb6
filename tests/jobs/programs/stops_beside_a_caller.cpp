// stops_beside_a_caller CASE: it is stopped at a checkpoint while a second thread makes calls.
// If that one is told `evicted`, it `exits`, `rejoins` or just `returns`.
#include <csignal>
#include <fstream>
#include <future>
#include <gridcast/gridcast.hpp>

int main(int /*count*/, char** words) {
  const std::string which = words[1];
  gridcast::Communicator world = gridcast::join();
  gridcast::Communicator other = world.duplicate("other").communicator.value();
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  if (world.restore(state) || !world.start_over(state)) return 2;

  std::ofstream diary("diary-" + std::to_string(world.rank()));
  diary << "step 1\n";
  const auto caller = std::async(std::launch::async, [&]() noexcept {
    while (!gridcast::needs_rejoin(other.barrier().error())) continue;
    if (which == "exits") std::exit(1);
    if (which == "rejoins") other = other.rejoin();
  });
  world.before_stop([&] {
    caller.wait_for(std::chrono::seconds(5));  // It stands for output that takes time.
    diary.flush();
  });
  (void)std::raise(SIGUSR1);
  const gridcast::Outcome saved = world.save(state);
  std::exit(saved ? 3 : 2);
}
