// goes_back_past_a_batch: drops a batch and goes back to halve its timestep, just as rank 1 dies.
#include <array>
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main() {
  using gridcast::Error;
  gridcast::Communicator world = gridcast::join();
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  for (;;) {
    gridcast::Outcome outcome = world.restore(state);
    if (outcome.error() == Error::no_checkpoint) outcome = world.start_over(state);
    for (std::array timestep{1.0}; outcome; timestep[0] /= 2) {
      std::array total{0.0};
      outcome = world.allreduce(timestep, total, gridcast::Op::sum);
      if (!outcome) break;
      if (total[0] < 3) {
        std::cout << "timestep " << timestep[0] << ", sum " << total[0] << '\n';
        return 0;
      }
      if (world.rank() == 1 && !world.rejoined()) (void)std::raise(SIGKILL);
      {
        const gridcast::Batch unstable = world.begin_batch();
        (void)world.barrier();  // Its outcome is left to the batch's end, which is not reached.
      }
      outcome = world.restore(state);
    }
    if (outcome.error() != Error::restore_needed) return 1;
  }
}
