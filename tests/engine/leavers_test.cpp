// A rank that leaves the job while the others go on.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

TEST(ALeaver, IsGoneOnceTheOthersHaveMadeACallOnAnyOfItsCommunicators) {
  for (const engine::Slot slots : {1U, 2U}) {
    std::size_t finishers = 0;
    sim::Simulation simulation({.first_map = Map({2, 3}), .ranks_per_node = slots},
                               [&](sim::Process& process) {
                                 Communicator world = process.join();
                                 Communicator twin = world.duplicate("twin").communicator.value();
                                 if (world.rank() < Rank(slots)) return;
                                 EXPECT_EQ(twin.barrier().error(), Error::mismatch);
                                 process.sleep(1s);
                                 EXPECT_THAT(twin.barrier().left(), testing::Contains(0));
                                 finishers += twin.barrier() ? 1 : 0;
                               });
    EXPECT_EQ(simulation.run(), std::nullopt);
    EXPECT_EQ(finishers, 5 * slots);
  }
}

TEST(ALeaver, KeepsItsNodeThroughAMismatchOnACommunicatorThatItIsNoMemberOf) {
  sim::Simulation simulation(
      {.first_map = Map({2, 3}), .ranks_per_node = 2}, [&](sim::Process& process) {
        Communicator world = process.join();
        const int colour = world.rank() == 0 ? -1 : 0;
        std::optional<Communicator> first = world.split("first", colour).communicator;
        std::optional<Communicator> second = world.split("second", colour).communicator;
        if (world.rank() == 0) return;
        if (world.rank() == 1) {
          first.reset();
        } else {
          EXPECT_EQ(first.value().barrier().error(), Error::mismatch);
        }
        process.sleep(1s);
        EXPECT_TRUE(second.value().barrier());
      });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace
}  // namespace gridcast
