// ends_after_a_move FIRST: a spare gives ranks 2 and 3 back. Rank FIRST then exits with 1, and the
// other still has things to say.
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main(int /*count*/, char** words) {
  using namespace std::chrono_literals;
  using gridcast::Error;
  // A node that is back before the spare has begun takes its own ranks again, and nothing moves.
  while (std::ifstream("killed") && !std::ifstream("taken")) std::this_thread::sleep_for(1ms);
  gridcast::Communicator world = gridcast::join();
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  for (Error error = Error::restore_needed; error != Error::moved;) {
    if (error == Error::restore_needed) error = world.restore(state).error();
    if (error == Error::no_checkpoint) error = world.start_over(state).error();
    if (error == Error::restore_needed) continue;
    if (error != Error::none) return 2;
    if (world.rank() == 2) std::ofstream(world.rejoined() ? "taken" : "killed").close();
    if (world.rank() == 2 && !world.rejoined()) (void)std::raise(SIGKILL);
    std::this_thread::sleep_for(20ms);
    std::array is_over{std::ifstream("over") ? 1 : 0};
    error = world.allreduce(is_over, is_over, gridcast::Op::max).error();
    if (error == Error::none && is_over[0] != 0) return 0;
    if (error == Error::none) error = world.save(state).error();
  }

  if (world.rank() == std::stoi(words[1])) {
    std::ofstream("over") << ::getpid();
    return 1;
  }
  for (pid_t first = 0; !(std::ifstream("over") >> first) || ::kill(first, 0) == 0;)
    std::this_thread::sleep_for(1ms);
  (void)world.statistics();  // It asks the node, and so returns only once that is known to be gone.
  std::cout << "still here, and " << name(world.barrier().error()) << '\n';
}
