#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

// The last rank calls after twice the deadline, before the survey gets past the paused row.
TEST(LateRank, IsNamedThoughAPauseHoldsTheRecoveryUp) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const sim::Setup setup{.first_map = Map({4, 3, false}), .seed = seed, .jitter = 200us};
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      world.set_deadline(500ms);
      if (world.rank() == 11) process.sleep(1s);
      const Outcome outcome = world.barrier();
      EXPECT_EQ(outcome.error(), Error::deadline_missed);
      EXPECT_THAT(outcome.culprits(), testing::ElementsAre(11)) << "with seed " << seed;
    });
    simulation.after(100ms, [&] {
      for (const int node : {6, 7, 8}) simulation.pause(node_id(node), 1200ms);
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

}  // namespace
}  // namespace gridcast
