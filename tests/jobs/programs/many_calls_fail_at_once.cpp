// In a job with checkpoints, rank 0 starts as many barriers as its argument says, and then the last
// rank dies. Rank 1 says how many ranks were replaced.
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main(int /*argc*/, char** argv) {
  gridcast::Communicator world = gridcast::join();
  if (!world.rejoined()) {
    gridcast::Communicator aside = world.duplicate("aside").communicator.value();
    std::vector<gridcast::Request> requests;
    while (std::ssize(requests) < (world.rank() == 0 ? std::stoi(argv[1]) : 1))
      requests.push_back(world.start(gridcast::Call{}));
    requests.push_back(aside.start(gridcast::Call{}));
    if (world.rank() == world.size() - 1 && requests.back().wait()) std::raise(SIGKILL);
    for (gridcast::Request& request : requests) request.wait().error();
    if (aside.barrier()) return 1;
  }
  const std::array is_new{world.rejoined() ? 1 : 0};
  std::array replaced{0};
  gridcast::Outcome outcome;
  do {
    outcome = world.restore({});
    if (outcome.error() == gridcast::Error::no_checkpoint) outcome = world.start_over({});
    if (outcome) outcome = world.allreduce(is_new, replaced, gridcast::Op::sum);
  } while (outcome.error() == gridcast::Error::restore_needed);
  if (world.rank() == 1) std::cout << "ranks replaced: " << replaced[0] << std::endl;
  return outcome ? 0 : 1;
}
