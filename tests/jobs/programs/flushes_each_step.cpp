// Takes steps, and confirms each on disk, until the file `finish` exists. A rank's cell says whose
// it is and of which step, so a restore that mixes or misplaces checkpoints shows as `wrong`. Rank
// 1 fails while the file `fail` exists, and all do in the end if `fail-last` was there from the
// start. On SIGTERM a rank exits with 0, as many programs do.
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main() {
  using gridcast::Error;
  std::signal(SIGTERM, [](int /*signal*/) { ::_exit(0); });
  gridcast::Communicator world = gridcast::join();
  std::int64_t step = 0;
  std::int64_t cell = world.rank();
  const gridcast::RankState state{{"step", step}, {"cell", cell}};
  for (;;) {
    gridcast::Outcome outcome = world.restore(state);
    if (outcome.error() == Error::no_checkpoint) {
      std::puts("afresh");
      step = 0;
      cell = world.rank();
      outcome = world.start_over(state);
    }
    if (outcome) std::cout << "restored " << step << '\n';
    if (outcome && std::filesystem::exists("fail-last")) outcome = world.flush();
    while (outcome) {
      if (world.rank() == 1 && std::filesystem::exists("fail")) ::_exit(3);
      std::array<std::int64_t, 2> sums = {step, std::filesystem::exists("finish") ? 1 : 0};
      outcome = world.allreduce(std::span(sums), std::span(sums), gridcast::Op::sum);
      if (!outcome) break;
      if (sums[0] != step * world.size() || cell != 1000 * step + world.rank()) std::puts("wrong");
      if (sums[1] > 0) return std::puts("done"), std::filesystem::exists("fail-last") ? 3 : 0;
      ++step;
      cell += 1000;
      outcome = world.save(state);
      if (outcome) outcome = world.flush();
      if (outcome) std::cout << "confirmed " << step << '\n';
      ::usleep(100'000);
    }
    if (outcome.error() != Error::restore_needed) return std::cerr << outcome << '\n', 1;
  }
}
