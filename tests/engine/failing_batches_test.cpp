// A batch fails as a whole, alike everywhere, however far apart its ranks are.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

Outcome sum(Communicator& world, std::size_t count = 1) {
  std::vector<int> values(count, 1);
  return world.allreduce(values, values, Op::sum);
}

Outcome halo(Communicator& world, std::size_t side = 1) {
  std::vector<int> sides(4 * side, static_cast<int>(side));
  Outcome outcome = world.halo(sides, sides);
  EXPECT_THAT(sides, Each(static_cast<int>(side)));
  return outcome;
}

void expect_failure(Communicator& world, const Outcome& outcome, Error error,
                    const std::vector<Rank>& culprits, const std::string& reason,
                    std::size_t recoveries = 0) {
  EXPECT_EQ(outcome.error(), error);
  EXPECT_EQ(outcome.culprits(), culprits);
  EXPECT_THAT(outcome.reason(), HasSubstr(reason));
  const Outcome next = sum(world);
  EXPECT_TRUE(next);
  EXPECT_EQ(next.sequence(), outcome.sequence() + 1);
  EXPECT_EQ(world.statistics().maps.size(), 1 + recoveries) << "it took a recovery";
}

TEST(FailingBatches, TheFirstCallThatDiffersIsNamedThoughDistantRanksHaveGoneOn) {
  for (const engine::Slot slots : {1, 2}) {
    simulate({.first_map = Map({2, 12}), .ranks_per_node = slots}, [](Communicator& world) {
      int successes = 0;
      const Outcome outcome = world.batch([&] {
        for (int call = 0; call < 20; ++call) {
          const bool strays = (world.rank() == 1 && call == 3) || (world.rank() == 13 && call == 4);
          const Outcome inner = halo(world, strays ? 2 : 1);
          EXPECT_TRUE(!inner || successes++ == call) << "a call succeeded after a failure";
          EXPECT_TRUE(inner || inner.error() == Error::mismatch);
        }
      });
      EXPECT_GE(successes, 3);
      expect_failure(world, outcome, Error::mismatch, {1},
                     "in call 3 of the batch, the count is 1 on ranks 0, 2");
    });
  }
}

TEST(FailingBatches, CallsThatDifferWithoutBlockingAnyoneFailItAtItsEnd) {
  simulate({.first_map = Map({2, 2})}, [](Communicator& world) {
    std::array data = {world.rank()};
    const Outcome outcome = world.batch([&] { EXPECT_TRUE(world.broadcast(data, world.rank())); });
    expect_failure(world, outcome, Error::mismatch, {1, 2, 3}, "the root is 0 on rank 0");
  });
}

TEST(FailingBatches, ARankThatStrayedAndWaitsOnAnotherCommunicatorHangsNobody) {
  simulate({.first_map = Map({1, 3, false})}, [](Communicator& world) {
    Communicator twin = world.duplicate("twin").communicator.value();
    std::array<int, 2> data{};
    const Outcome outcome = world.batch([&] {
      const Outcome inner = world.broadcast(std::span(data).first(world.rank() == 0 ? 1 : 2), 0);
      EXPECT_EQ(bool(inner), world.rank() == 0);
      EXPECT_EQ(twin.barrier().error(), Error::mismatch);
    });
    // Only a recovery ends the barrier, which has begun on rank 0.
    expect_failure(world, outcome, Error::mismatch, {0}, "in call 0 of the batch", 1);
    EXPECT_TRUE(twin.barrier());
  });
}

TEST(FailingBatches, ABatchThatEndsEarlyOrIsMissingIsAMismatch) {
  for (Rank odd = 0; odd < 6; ++odd) {
    simulate({.first_map = Map({2, 3})}, [&](Communicator& world) {
      const auto sums = [&](int count) {
        return world.batch([&] {
          while (count-- > 0 && sum(world)) continue;
        });
      };
      expect_failure(world, sums(world.rank() == odd ? 2 : 3), Error::mismatch, {odd},
                     "but its end on rank " + std::to_string(odd));
      expect_failure(world, world.rank() == odd ? sum(world, 400'000) : sums(1), Error::mismatch,
                     {odd}, "but not on rank " + std::to_string(odd));
      expect_failure(world, world.rank() == odd ? sums(1) : sum(world, 400'000), Error::mismatch,
                     {odd}, "a batch is open on rank " + std::to_string(odd));
    });
  }
}

// The cut brings a recovery before an inquest can end.
TEST(FailingBatches, ARecoveryTellsItsFirstCallsApartWhenSomeRanksAreOutside) {
  sim::Simulation simulation({.first_map = Map({2, 4})}, [&](sim::Process& process) {
    Communicator world = process.join();
    EXPECT_TRUE(world.barrier());
    const Rank rank = world.rank();
    process.sleep(1ms);
    if (rank == 0) simulation.cut({node_id(0), node_id(1)});
    const Outcome outcome =
        rank < 3 ? sum(world) : world.batch([&] { (void)sum(world, rank < 6 ? 1 : 2); });
    EXPECT_EQ(outcome.error(), Error::mismatch);
    EXPECT_THAT(outcome.culprits(), ElementsAre(3, 4, 5, 6, 7));
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(FailingBatches, AnExceptionAbandonsItAndTheRankStaysInStep) {
  simulate({.first_map = Map({2, 3}), .ranks_per_node = 2}, [](Communicator& world) {
    try {
      const Outcome outcome = world.batch([&] {
        EXPECT_TRUE(sum(world));
        if (world.rank() == 7) throw std::runtime_error("a cell is dry");
        EXPECT_EQ(sum(world).error(), Error::refused);
      });
      expect_failure(world, outcome, Error::refused, {7}, "the rank abandoned the batch");
    } catch (const std::runtime_error&) {
      EXPECT_EQ(sum(world).sequence(), 1U);
    }
    Batch batch = world.begin_batch();
    EXPECT_THROW((void)world.begin_batch(), std::invalid_argument);
    EXPECT_THROW(world.leave(), std::invalid_argument);
    EXPECT_EQ(batch.abandon().culprits().size(), 12U);
    EXPECT_THROW((void)batch.end(), std::invalid_argument);
  });
}

TEST(FailingBatches, ASplitASaveAndARestoreInsideAreRefused) {
  simulate({.first_map = Map({2, 2}), .keeps_checkpoints = true}, [](Communicator& world) {
    int step = 0;
    Communicator row = world.split_rows().communicator.value();
    ASSERT_TRUE(world.save({{"step", step}}));
    step = 1;
    const auto expect_refused = [&](auto call, std::size_t recoveries = 0) {
      const Outcome outcome = world.batch([&] { EXPECT_EQ(call().error(), Error::refused); });
      expect_failure(world, outcome, Error::refused, {0, 1, 2, 3}, "inside", recoveries);
    };
    expect_refused([&] { return world.split_columns().outcome; });
    expect_refused([&] { return world.save({{"step", step}}); });
    expect_refused([&] { return world.start_save({{"step", step}}).wait(); });
    expect_refused([&] { return world.restore({{"step", step}}); });
    expect_refused([&] { return row.duplicate("twin").outcome; }, 1);
    expect_refused([&] { return row.subgroup("both", std::array{0, 1}).outcome; }, 2);
    const auto save = [&] { EXPECT_EQ(world.save({{"step", step}}).error(), Error::refused); };
    EXPECT_EQ(row.batch(save).error(), Error::refused);
    EXPECT_EQ(step, 1);
    EXPECT_TRUE(world.restore({{"step", step}}));
    EXPECT_EQ(step, 0);
  });
}

TEST(FailingBatches, PeersThatDisagreeAndARootThatIsGoneFailAllOfIt) {
  Map map({2, 3});
  map.set_live(node_id(5), false);
  simulate({.first_map = map}, [](Communicator& world) {
    std::vector<int> data(world.rank() == 0 ? 1 : 0);
    std::vector<int> none;
    const Pattern unexpected{"one way", {{1, data.size()}}};
    const auto failure_of = [&](auto call) {
      return world.batch([&] {
        EXPECT_TRUE(halo(world));
        const Error error = call().error();
        EXPECT_EQ(halo(world).error(), error);
      });
    };
    expect_failure(world, failure_of([&] { return world.exchange(unexpected, data, none); }),
                   Error::mismatch, {0, 1}, "in call 1 of the batch, rank 0 sends 1 element");
    const Outcome gone = failure_of([&] { return world.broadcast(none, 5); });
    expect_failure(world, gone, Error::root_gone, {5}, "");
    EXPECT_THAT(gone.message(), HasSubstr("rank 5 at (1,2), is gone"));
  });
}

TEST(FailingBatches, ADeathFailsItAndLeavesReturnedBuffersAlone) {
  sim::Simulation simulation({.first_map = Map({3, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    const std::array one = {1};
    std::array early = {0};
    std::array late = {-1};
    const Outcome outcome = world.batch([&] {
      EXPECT_TRUE(world.allreduce(one, early, Op::sum));
      process.sleep(1ms);
      if (world.rank() == 4) simulation.kill(node_id(4));
      EXPECT_EQ(world.allreduce(one, late, Op::sum).error(), Error::membership_changed);
      EXPECT_EQ(world.barrier().error(), Error::membership_changed);
    });
    EXPECT_THAT(outcome.left(), ElementsAre(4));
    EXPECT_EQ(outcome.sequence(), 0U);
    EXPECT_EQ(std::pair(early[0], late[0]), std::pair(9, 0));
    EXPECT_TRUE(world.batch([&] { EXPECT_TRUE(world.allreduce(one, late, Op::sum)); }));
    EXPECT_EQ(late[0], 8);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(FailingBatches, AMissedDeadlineBlamesTheRankThatIsBehindAndNotOneThatIsAhead) {
  sim::Simulation simulation({.first_map = Map({1, 12})}, [&](sim::Process& process) {
    Communicator world = process.join();
    world.set_deadline(100ms);
    const Outcome outcome = world.batch([&] {
      for (int call = 0; call < 4; ++call) {
        if (world.rank() == 0 && call == 1) process.sleep(1s);
        (void)halo(world);
      }
      if (world.rank() == 6) process.sleep(1s);
    });
    EXPECT_EQ(outcome.error(), Error::deadline_missed);
    EXPECT_THAT(outcome.culprits(), ElementsAre(0));
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// Its data has set out over borrowed links before anybody knows.
TEST(Inquests, AMismatchOfLongCallsNeedsNoRecoveryAndLeavesTheLinksClear) {
  for (Rank odd = 0; odd < 16; odd += 3) {
    simulate({.first_map = Map({4, 4})}, [&](Communicator& world) {
      std::vector<char> data(2'000'000);
      for (int round = 0; round < 2; ++round) {
        const Outcome outcome = world.broadcast(data, world.rank() == odd ? odd : 5);
        EXPECT_THAT(outcome.culprits(), ElementsAre(odd));
        EXPECT_TRUE(world.broadcast(data, 10));
      }
      EXPECT_EQ(world.statistics().maps.size(), 1U);
    });
  }
}

}  // namespace
}  // namespace gridcast
