// A change of members stays due until a call has returned it, and all ranks stay in step meanwhile.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Its node dies a millisecond in, and takes ranks 10 and 11 along.
void simulate_a_death(const std::function<void(Communicator&, sim::Process&)>& program) {
  sim::Simulation simulation({.first_map = Map({2, 3}), .ranks_per_node = 2},
                             [&](sim::Process& process) {
                               Communicator world = process.join();
                               if (world.rank() == 10)
                                 simulation.after(1ms, [&] { simulation.kill(node_id(5)); });
                               if (world.rank() >= 10) process.sleep(1s);
                               program(world, process);
                             });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

void drop_a_batch(Communicator& world) { const Batch dropped = world.begin_batch(); }

void expect_the_death(const Outcome& outcome, Sequence sequence) {
  EXPECT_EQ(outcome.error(), Error::membership_changed);
  EXPECT_EQ(outcome.sequence(), sequence);
  EXPECT_THAT(outcome.left(), ElementsAre(10, 11));
  EXPECT_THAT(outcome.came(), IsEmpty());
}

void expect_a_sum_over(int ranks, Communicator& world) {
  std::array count{1};
  EXPECT_TRUE(world.allreduce(count, count, Op::sum));
  EXPECT_EQ(count[0], ranks);
  EXPECT_EQ(std::ssize(world.members()), ranks);
}

TEST(DueChanges, TheCallAfterADroppedBatchTellsOfADeathWhetherItBeginsBeforeOrAfter) {
  for (const Duration pause : {0s, 1s}) {
    simulate_a_death([&](Communicator& world, sim::Process& process) {
      drop_a_batch(world);
      process.sleep(pause);
      expect_the_death(world.barrier(), 1);
      expect_a_sum_over(10, world);
    });
  }
}

TEST(DueChanges, IfOneRankDroppedTheBatchTheNextCallFailsOnAll) {
  simulate_a_death([](Communicator& world, sim::Process& /*process*/) {
    world.rank() == 3 ? drop_a_batch(world) : expect_the_death(world.batch([] {}), 0);
    expect_the_death(world.barrier(), 1);
    expect_a_sum_over(10, world);
  });
}

TEST(DueChanges, AChangeOutlastsFurtherDroppedBatchesAndAnotherRanksRefusal) {
  simulate_a_death([](Communicator& world, sim::Process& /*process*/) {
    for (int batch = 0; batch < 3; ++batch) drop_a_batch(world);
    expect_the_death(world.run({.refusal = world.rank() == 0 ? "it is wrong" : ""}), 3);
    expect_a_sum_over(10, world);
  });
}

TEST(DueChanges, AChangeOutlastsAMissedDeadline) {
  simulate_a_death([](Communicator& world, sim::Process& process) {
    world.rank() == 0 ? drop_a_batch(world) : expect_the_death(world.batch([] {}), 0);
    process.sleep(world.rank() == 0 ? 3s : 1s);
    world.set_deadline(500ms);
    EXPECT_EQ(world.barrier().error(), Error::deadline_missed);
    world.set_deadline(std::nullopt);
    expect_the_death(world.batch([&] { expect_the_death(world.barrier(), 2); }), 2);
    expect_a_sum_over(10, world);
  });
}

// The late rank could be waiting for a message, which nobody can send until the change is told.
TEST(DueChanges, ACallThatTellsOfAChangeWaitsForNoLateRank) {
  simulate_a_death([](Communicator& world, sim::Process& process) {
    drop_a_batch(world);
    process.sleep(world.rank() == 0 ? 3s : 1s);
    world.set_deadline(500ms);
    expect_the_death(world.barrier(), 1);
    world.set_deadline(std::nullopt);
    expect_a_sum_over(10, world);
  });
}

TEST(DueChanges, TheCallAfterADroppedRequestTellsOfItsChange) {
  simulate_a_death([](Communicator& world, sim::Process& process) {
    {
      const Request dropped = world.start({});
      process.sleep(1s);
    }
    expect_the_death(world.barrier(), 1);
    expect_a_sum_over(10, world);
  });
}

TEST(DueChanges, AChangeThatACallInADroppedBatchHasReturnedIsNotToldAgain) {
  simulate_a_death([](Communicator& world, sim::Process& /*process*/) {
    {
      const Batch dropped = world.begin_batch();
      expect_the_death(world.barrier(), 0);
    }
    expect_a_sum_over(10, world);
  });
}

TEST(DueChanges, ANewcomerStaysInStepWithRanksThatDroppedItsComing) {
  sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    if (!world.rejoined()) {
      if (world.rank() == 0) {
        simulation.after(1ms, [&] { simulation.kill(node_id(5)); });
        simulation.after(1s, [&] { simulation.restart(node_id(5)); });
      }
      process.sleep(10s);
      drop_a_batch(world);
      drop_a_batch(world);
    }
    const Outcome outcome = world.barrier();
    EXPECT_THAT(outcome.left(), ElementsAre(5));
    EXPECT_THAT(outcome.came(), ElementsAre(5));
    expect_a_sum_over(6, world);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace
}  // namespace gridcast
