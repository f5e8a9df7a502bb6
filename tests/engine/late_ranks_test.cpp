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

// The first call has no deadline, and ends only once the late rank has made both. The last two
// ranks keep failing meanwhile, so that every recovery has to wait for a cool-down.
TEST(LateRank, IsNamedThoughTheCallStoodBehindAnEarlierOne) {
  for (const engine::Slot slots : {1U, 3U}) {
    for (Rank late = 0; late < 3; ++late) {
      const sim::Setup setup{.first_map = Map({2, 3}), .ranks_per_node = slots};
      sim::Simulation simulation(setup, [&](sim::Process& process) {
        Communicator world = process.join();
        Communicator all = world.duplicate("all").communicator.value();
        const Rank last = world.size() - 1;
        if (world.rank() < 3) {
          Communicator part = all.subgroup("part", std::array{0, 1, 2}).communicator.value();
          if (part.rank() == late) process.sleep(1s);
          Request first = part.start(Call{});
          part.set_deadline(200ms);
          Request second = part.start(Call{});
          EXPECT_TRUE(first.wait());
          const Outcome outcome = second.wait();
          EXPECT_EQ(outcome.error(), Error::deadline_missed);
          EXPECT_THAT(outcome.culprits(), testing::ElementsAre(late));
          EXPECT_TRUE(part.barrier());
        } else if (world.rank() >= last - 1) {
          Communicator pair = all.subgroup("pair", std::array{last - 1, last}).communicator.value();
          if (pair.rank() == 0) pair.set_deadline(1ms);
          if (pair.rank() == 1) process.sleep(10s);
          for (int call = 0; call < 100; ++call) {
            EXPECT_EQ(pair.barrier().error(), Error::deadline_missed);
          }
          EXPECT_GT(process.now(), sim::kStart + 1s);
        }
        EXPECT_TRUE(world.barrier());
      });
      EXPECT_EQ(simulation.run(), std::nullopt);
    }
  }
}

}  // namespace
}  // namespace gridcast
