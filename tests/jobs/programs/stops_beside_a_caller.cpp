// stops_beside_a_caller CASE: it is stopped at a checkpoint while a second thread makes calls.
// That one `returns` or `rejoins` once it is told `stopped`. Any other failure has it exit at once.
#include <csignal>
#include <cstdio>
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
    gridcast::Outcome outcome = other.barrier();
    while (outcome) outcome = other.barrier();
    if (outcome.error() != gridcast::Error::stopped || !other.stopped()) std::_Exit(1);
    try {
      if (which == "rejoins") other = other.rejoin();
    } catch (const gridcast::JoinError& error) {
      std::puts(error.what());
    }
    if (other.barrier().error() != gridcast::Error::stopped) std::_Exit(1);
  });
  world.before_stop([&] {
    caller.wait_for(std::chrono::seconds(5));  // It stands for output that takes time.
    diary.flush();
  });
  (void)std::raise(SIGUSR1);
  std::exit(world.save(state).error() == gridcast::Error::stopped ? 0 : 2);
}
