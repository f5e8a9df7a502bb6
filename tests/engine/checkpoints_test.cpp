#include <gmock/gmock.h>

#include <numeric>

#include "checkpoint/checkpoint_store.hpp"
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

sim::Setup keeping_checkpoints(Shape shape = {3, 3}) {
  return {.first_map = Map(shape), .keeps_checkpoints = true};
}

// Each rank saves its number plus 100, and changes that to -1. A second later these nodes are
// restarted, and after another every rank goes on to `then`.
void after_restarting(const std::vector<std::size_t>& nodes,
                      const std::function<void(Communicator&, int& value)>& then) {
  int finished = 0;
  sim::Simulation simulation(keeping_checkpoints(), [&](sim::Process& process) {
    Communicator world = process.join();
    int value = world.rank() + 100;
    const auto rows = world.rejoined() ? world.reopen("rows") : world.split_rows().communicator;
    EXPECT_TRUE(world.rejoined() || world.save({{"value", value}}));
    value = -1;
    process.sleep(2s);
    then(world, value);
    ++finished;
  });
  for (const std::size_t node : nodes)
    simulation.after(1s, [&, node] { simulation.restart(node_id(node)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finished, 9);
}

TEST(Checkpoints, EveryCallFailsUntilARestoreHoweverOftenEachRankRetries) {
  after_restarting({4}, [](Communicator& world, int& value) {
    Communicator rows = world.reopen("rows").value();
    for (int tries = 0; tries <= world.rank(); ++tries) {
      EXPECT_EQ(rows.barrier().error(), Error::restore_needed);
      EXPECT_EQ(world.barrier().error(), Error::restore_needed);
      EXPECT_EQ(world.save({{"value", value}}).error(), Error::restore_needed);
      EXPECT_EQ(world.start_over({{"value", value}}).error(), Error::restore_needed);
      EXPECT_EQ(world.duplicate("copy").outcome.error(), Error::restore_needed);
      EXPECT_EQ(rows.subgroup("all", std::array{0, 1, 2}).outcome.error(), Error::restore_needed);
    }
    EXPECT_TRUE(world.restore({{"value", value}}));
    EXPECT_EQ(value, world.rank() + 100);
    EXPECT_EQ(rows.next_sequence(), 1'000'000'000'000U);
    EXPECT_TRUE(rows.barrier());
    EXPECT_TRUE(rows.subgroup("all", std::array{0, 1, 2}).outcome);
    EXPECT_TRUE(world.barrier());
  });
}

// The parameter says whether a barrier tells the ranks of a death, or a restore that they make
// unasked. A newcomer's restore needs no telling.
class CheckpointsAfterADeath : public testing::TestWithParam<bool> {
 protected:
  static void hear_of_it(Communicator& world, bool is_newcomer) {
    if (!GetParam() && is_newcomer) return;
    EXPECT_EQ((GetParam() ? world.barrier() : world.restore({})).error(), Error::restore_needed);
  }
};

INSTANTIATE_TEST_SUITE_P(Told, CheckpointsAfterADeath, testing::Bool());

// tests/jobs/checkpoints/starting_over_unasked_test.py has ranks that were not told.
TEST(Checkpoints, ARankAndItsCopyBothLostFailAllAlikeUntilTheJobStartsOver) {
  after_restarting({0, 4}, [](Communicator& world, int& value) {
    EXPECT_EQ(world.barrier().error(), Error::restore_needed);
    const Outcome lost = world.restore({{"value", value}});
    EXPECT_EQ(lost.error(), Error::state_lost);
    EXPECT_THAT(lost.culprits(), ElementsAre(0));
    EXPECT_EQ(value, -1);
    for (int tries = 0; tries < world.rank(); ++tries)
      EXPECT_EQ(world.barrier().error(), Error::restore_needed);
    value = 7;
    EXPECT_TRUE(world.start_over({{"value", value}}));
    value = 8;
    EXPECT_TRUE(world.barrier());
    EXPECT_TRUE(world.restore({{"value", value}}));
    EXPECT_EQ(value, 7);
  });
}

TEST(Checkpoints, NextSequenceSaysWhereAllRanksGoOnWhileARestoreIsNeeded) {
  std::set<Sequence> before_restore;
  after_restarting({0, 4}, [&](Communicator& world, int& value) {
    Communicator rows = world.reopen("rows").value();
    for (int tries = 0; tries < world.rank(); ++tries)
      EXPECT_EQ(world.barrier().error(), Error::restore_needed);
    before_restore.insert({world.next_sequence(), rows.next_sequence()});
    const Outcome lost = world.restore({{"value", value}});
    EXPECT_EQ(lost.error(), Error::state_lost);
    EXPECT_THAT(before_restore, ElementsAre(lost.sequence()));
    EXPECT_EQ(world.next_sequence(), lost.sequence() + 1);
    EXPECT_TRUE(world.start_over({{"value", value}}));
    EXPECT_EQ(rows.barrier().sequence(), lost.sequence());
  });
}

TEST_P(CheckpointsAfterADeath, ARestoreIntoOtherPartsIsRefusedOnAllAndWritesNothing) {
  after_restarting({4}, [](Communicator& world, int& value) {
    hear_of_it(world, world.rejoined());
    const Outcome wrong = world.restore({{world.rank() == 4 ? "other" : "value", value}});
    EXPECT_THAT(wrong.culprits(), ElementsAre(4));
    EXPECT_EQ(wrong.reason(),
              "the state has `other` of 4 bytes where the checkpoint has `value` of 4 bytes");
    EXPECT_EQ(value, -1);
    EXPECT_EQ(world.barrier().error(), Error::restore_needed);
    EXPECT_TRUE(world.restore({{"value", value}}));
    EXPECT_EQ(value, world.rank() + 100);
  });
}

TEST(Checkpoints, ARestoreRemakesTheCopiesSoTheNextDeathNeedsNoSave) {
  int restores = 0;
  sim::Simulation simulation(keeping_checkpoints(), [&](sim::Process& process) {
    Communicator world = process.join();
    int value = world.rejoined() ? -1 : world.rank();
    EXPECT_TRUE(world.rejoined() || world.save({{"value", value}}));
    for (std::array<int, 1> is_over{}; is_over[0] == 0; process.sleep(100ms)) {
      const std::array<int, 1> is_late{process.now() > sim::kStart + 5s};
      if (world.allreduce(is_late, is_over, Op::max)) continue;
      value = -1;
      restores += world.restore({{"value", value}}) && value == world.rank() ? 1 : 0;
    }
  });
  simulation.after(1s, [&] { simulation.restart(node_id(4)); });
  simulation.after(3s, [&] { simulation.restart(node_id(0)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(restores, 18);
}

// Rank 4 dies at each of many moments round the end of the job.
TEST(Checkpoints, ADeathAfterTheLastCallEndsTheJobAndNoFinishedRankIsReplaced) {
  int mismatches = 0;
  for (Duration at = 1s - 500us; at < 1s + 2ms; at += 20us) {
    sim::Setup setup = keeping_checkpoints();
    setup.first_map.set_holders(Holders({node_id(5), node_id(6), node_id(7), node_id(8)}));
    int finished = 0;
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      try {
        Communicator world = process.join();
        int value = 0;
        if (world.rejoined()) {
          EXPECT_EQ(world.rank(), 4);
          EXPECT_EQ(finished, 0);
          EXPECT_EQ(world.restore({{"value", value}}).error(), Error::mismatch);
          ++mismatches;
          while (world.restore({{"value", value}}).error() == Error::mismatch) process.sleep(1ms);
          EXPECT_EQ(world.barrier().error(), Error::evicted);
          return;
        }
        EXPECT_TRUE(world.save({{"value", value}}));
        // After a failure, no rank stays for a newcomer.
        EXPECT_EQ(world.run({.refusal = "a mistake"}).error(), Error::refused);
        if (world.rank() == 4) simulation.after(at, [&] { simulation.kill(node_id(4)); });
        process.sleep(1s);
        world.leave();
        finished += world.rank() == 4 ? 0 : 1;
      } catch (const JoinError& error) {
        EXPECT_THAT(error.what(), HasSubstr("the job has ended"));
      }
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
    ASSERT_EQ(finished, 4);
    ASSERT_FALSE(HasFailure()) << at.count();
  }
  EXPECT_GT(mismatches, 10);
  EXPECT_LT(mismatches, 100);
}

TEST(Checkpoints, RanksThatLeaveServeANewcomerUnlessAllHaveLeft) {
  int newcomers = 0;
  for (Duration at = 1s - 500us; at < 1s + 2ms; at += 20us) {
    for (const Duration second_death :
         {Duration(300us), Duration(2ms), Duration(5ms), Duration(1h)}) {
      sim::Setup setup = keeping_checkpoints();
      setup.first_map.set_holders(Holders({node_id(5), node_id(6), node_id(7), node_id(8)}));
      std::multiset<Rank> finished;
      sim::Simulation simulation(setup, [&](sim::Process& process) {
        try {
          Communicator world = process.join();
          int value = world.rejoined() ? -1 : world.rank();
          if (world.rejoined()) {
            EXPECT_TRUE(finished.empty());
            EXPECT_TRUE(world.restore({{"value", value}}));
            EXPECT_EQ(value, world.rank());
            ++newcomers;
          } else {
            EXPECT_TRUE(world.save({{"value", value}}));
            if (world.rank() == 4) {
              simulation.after(at, [&] { simulation.kill(node_id(4)); });
              simulation.after(at + second_death, [&] { simulation.kill(node_id(3)); });
            }
            process.sleep(1s);
          }
          world.leave();
          finished.insert(world.rank());
        } catch (const JoinError& error) {
          EXPECT_THAT(error.what(), HasSubstr("the job has ended"));
        }
      });
      EXPECT_EQ(simulation.run(), std::nullopt);
      for (const Rank rank : {0, 1, 2}) EXPECT_EQ(finished.count(rank), 1);
      ASSERT_FALSE(HasFailure()) << at.count() << ' ' << second_death.count();
    }
  }
  EXPECT_GT(newcomers, 100);
}

// The target's root has no room for a longer one beside its buffers.
TEST(ALongImage, GoesInPiecesOfAtMost16MiBUpTo256) {
  const checkpoint::CheckpointStore store({}, checkpoint::ImageMemory::real(), nullptr);
  for (const std::size_t size : {40'000'000, 100'000'000, 256'000'100})
    EXPECT_LE(size / store.pieces_wanted(size, false), 16U << 20) << size;
  EXPECT_EQ(store.pieces_wanted(1'000'000, false), 1U);
}

// Node 4's copy of rank 0 goes to a stand-in. A save in between goes in pieces, of which a stand-in
// holds one at a time unless its state has grown.
TEST_P(CheckpointsAfterADeath, AnyNodeMayDieAfterARestoreWithAStandInOrAfterTheNextSave) {
  const auto field_of = [](Rank rank, std::size_t size) {
    std::vector<char> field(size + rank);
    std::iota(field.begin(), field.end(), rank + size);
    return field;
  };
  for (const std::size_t growth : {0, 1}) {
    for (std::size_t scene = 0; scene < 18; ++scene) {
      const bool saves_again = scene >= 9;
      const std::size_t last_size = saves_again ? 1000 + growth : 1000;
      int finished = 0;
      sim::Simulation simulation(keeping_checkpoints(), [&](sim::Process& process) {
        Communicator world = process.join();
        bool is_newcomer = world.rejoined();
        const auto sleep_until = [&](Duration age) {
          process.sleep(sim::kStart + age - process.now());
        };
        std::vector<char> field = field_of(world.rank(), 1000);
        int saves = 1;
        const auto state = [&] { return RankState{{"field", field}, {"saves", saves}}; };
        EXPECT_TRUE(world.rejoined() || world.save(state()));
        if (process.now() < sim::kStart + 2s) {
          sleep_until(2s);
          hear_of_it(world, std::exchange(is_newcomer, false));
          EXPECT_TRUE(world.restore(state()));
          field = field_of(world.rank(), last_size);
          ++saves;
          EXPECT_TRUE(!saves_again || world.save(state()));
        }
        sleep_until(4s);
        hear_of_it(world, std::exchange(is_newcomer, false));
        field.assign(last_size + world.rank(), 0);
        EXPECT_TRUE(world.restore(state()));
        EXPECT_EQ(field, field_of(world.rank(), last_size));
        EXPECT_EQ(saves, saves_again ? 2 : 1);
        ++finished;
      });
      simulation.after(1s, [&] { simulation.restart(node_id(4)); });
      simulation.after(3s, [&] { simulation.restart(node_id(scene % 9)); });
      EXPECT_EQ(simulation.run(), std::nullopt);
      EXPECT_EQ(finished, 9);
    }
  }
}

// Parts end anywhere in a page of the image, and some are empty. Odd sizes are on one rank alone.
TEST_P(CheckpointsAfterADeath, EachOfANodesRanksGetsItsOwnPartsBackWhetherOrNotTheirSizesDiffer) {
  for (const Rank odd_one : {-1, 0, 13, 26}) {
    const auto fields_of = [&](Rank rank) {
      std::vector<std::vector<int>> fields;
      for (const std::size_t size : {0, 1, 1023, 0, 0, 5000, 1024, rank == odd_one ? 2 : 7, 0}) {
        std::vector<int>& field = fields.emplace_back(size);
        std::iota(field.begin(), field.end(), 100'000 * rank + 10'000 * fields.size());
      }
      return fields;
    };
    for (std::size_t second_victim = 0; second_victim < 9; ++second_victim) {
      sim::Setup setup = keeping_checkpoints();
      setup.ranks_per_node = 3;
      int restores = 0;
      sim::Simulation simulation(setup, [&](sim::Process& process) {
        Communicator world = process.join();
        bool is_newcomer = world.rejoined();
        std::vector<std::vector<int>> fields = fields_of(world.rank());
        RankState state;
        for (std::vector<int>& field : fields)
          state.parts.emplace_back(std::to_string(state.parts.size()), field);
        EXPECT_TRUE(world.rejoined() || world.save(state));
        for (const Time then : {sim::kStart + 2s, sim::kStart + 4s}) {
          if (process.now() > then) continue;
          process.sleep(then - process.now());
          hear_of_it(world, std::exchange(is_newcomer, false));
          for (std::vector<int>& field : fields) std::ranges::fill(field, -1);
          EXPECT_TRUE(world.restore(state));
          EXPECT_EQ(fields, fields_of(world.rank()));
          ++restores;
        }
      });
      simulation.after(1s, [&] { simulation.restart(node_id(4)); });
      simulation.after(3s, [&] { simulation.restart(node_id(second_victim)); });
      EXPECT_EQ(simulation.run(), std::nullopt);
      EXPECT_EQ(restores, 2 * 27);
    }
  }
}

TEST(Checkpoints, ARestoreWaitsForARankWithNoHolderSaysWhyAndHonoursDeadlines) {
  std::vector<std::string> log;
  int deadlines_missed = 0;
  sim::Setup setup = keeping_checkpoints();
  setup.warn = [&](std::string_view text) { log.emplace_back(text); };
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    EXPECT_TRUE(world.rejoined() || world.save({}));
    process.sleep(2s);
    EXPECT_EQ(world.barrier().error(), Error::restore_needed);
    world.set_deadline(8s);
    while (world.restore({}).error() == Error::deadline_missed) ++deadlines_missed;
    EXPECT_GT(process.now(), sim::kStart + 20s);
    EXPECT_TRUE(world.barrier());
  });
  simulation.after(1s, [&] { simulation.kill(node_id(4)); });
  simulation.after(20s, [&] { simulation.restart(node_id(4)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(deadlines_missed, 2 * 8);
  EXPECT_THAT(log, Contains(HasSubstr("rank 4, so calls wait")));
}

TEST(Checkpoints, ACallThatFailedBeforeADeathKeepsItsFailureForALateRank) {
  sim::Simulation simulation(keeping_checkpoints(), [&](sim::Process& process) {
    Communicator world = process.join();
    if (!world.rejoined()) {
      EXPECT_TRUE(world.save({}));
      if (world.rank() == 1) process.sleep(9s);
      world.set_deadline(1s);
      EXPECT_EQ(world.barrier().error(), Error::deadline_missed);
      world.set_deadline(std::nullopt);
    }
    EXPECT_EQ(world.barrier().error(), Error::restore_needed);
    EXPECT_TRUE(world.restore({}));
  });
  simulation.after(3s, [&] { simulation.restart(node_id(4)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Checkpoints, ARequestSavesTheStateAsItWasAtItsStart) {
  for (const Shape shape : {Shape{1, 1}, {1, 2}, {3, 1}, {3, 3, false}}) {
    simulate(keeping_checkpoints(shape), [](Communicator& world) {
      std::vector<int> field(50'000 + world.rank(), 1);
      const RankState state{{"field", field}};
      EXPECT_THAT(world.start_save(state).wait().reason(), HasSubstr("use save() for the first"));
      EXPECT_TRUE(world.save(state));
      std::ranges::fill(field, 2);
      Request saving = world.start_save(state);
      std::ranges::fill(field, 3);
      EXPECT_TRUE(world.restore(state));
      EXPECT_THAT(field, Each(2));
      EXPECT_EQ(saving.wait().collective(), Collective::save);
    });
  }
}

TEST(Checkpoints, MistakesFailAlikeOnAllAndTheLastCheckpointStands) {
  simulate({.first_map = Map({2, 2})}, [](Communicator& world) {
    EXPECT_THAT(world.save({}).reason(), HasSubstr("--checkpoints memory"));
    EXPECT_THAT(world.restore({}).reason(), HasSubstr("--checkpoints memory"));
  });
  simulate(keeping_checkpoints(), [](Communicator& world) {
    std::array value{1};
    RankState state{{"value", value}};
    EXPECT_TRUE(world.save(state));
    value[0] = 2;
    Communicator rows = world.split_rows().communicator.value();
    EXPECT_THAT(rows.save(state).reason(), HasSubstr("call this on the world"));
    EXPECT_THAT(rows.restore(state).reason(), HasSubstr("call this on the world"));
    EXPECT_THAT((world.rank() == 2 ? world.restore(state) : world.save(state)).reason(),
                HasSubstr("but restore on rank 2"));
    Request open = world.start(Communicator::typed(Collective::allreduce, value, value));
    EXPECT_THAT(world.restore(state).reason(), HasSubstr("overlaps the output"));
    EXPECT_TRUE(open.wait());
    if (world.rank() == 5) state.parts.emplace_back("value", value);
    EXPECT_THAT(world.save(state).culprits(), ElementsAre(5));
    EXPECT_TRUE(world.restore({{"value", value}}));
    EXPECT_EQ(value[0], 1);
  });
}

// In simulated time, which is the schedule's and no machine's.
TEST(Checkpoints, ASaveTakesLittleMoreThanTheStateOverALinksRate) {
  for (const auto& [forwarding, most] :
       {std::pair(Forwarding::router, 1.1), {Forwarding::port, 2.2}}) {
    sim::Setup setup = keeping_checkpoints({3, 4});
    setup.first_map.set_holders(Holders({node_id(3), node_id(7), node_id(11)}));
    setup.forwarding = forwarding;
    sim::Simulation simulation(setup, [&, most = most](sim::Process& process) {
      Communicator world = process.join();
      std::vector<char> field(8 << 20);
      const Time began = process.now();
      EXPECT_TRUE(world.save({{"field", field}}));
      EXPECT_LE(process.now() - began, most * setup.speed.transmission(field.size()));
      expect_no_conflict(world);
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

}  // namespace
}  // namespace gridcast
