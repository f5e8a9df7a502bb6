// A name is a path, and means the latest split that succeeded (engine/register.hpp).
#include <gmock/gmock.h>

#include "sim/simulation.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using Held = std::vector<std::optional<Communicator>>;

constexpr Rank kVictim = 3;

Error settled_error(Communicator communicator) {
  Error error = communicator.barrier().error();
  while (error == Error::membership_changed) error = communicator.barrier().error();
  return error;
}

// All ranks run `before`. One node then restarts, and all run `after`.
void around_a_restart(const std::function<void(Communicator&, Held&)>& before,
                      const std::function<void(Communicator&, Held&)>& after) {
  int finishers = 0;
  sim::Simulation simulation({.first_map = Map({2, 2})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Held held;
    if (!world.rejoined()) before(world, held);
    process.sleep(sim::kStart + 5s - process.now());
    after(world, held);
    finishers += settled_error(world) == Error::none ? 1 : 0;
  });
  simulation.after(2s, [&] { simulation.restart(node_id(kVictim)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finishers, 4);
}

TEST(Names, ANameDoesNotGoBackToAnOlderSplitWhenTheLatestIsClosed) {
  around_a_restart(
      [](Communicator& world, Held& held) {
        held.push_back(world.duplicate("part").communicator);
        world.split_rows("part").communicator.value().leave();
        EXPECT_TRUE(held[0].value().barrier());
      },
      [](Communicator& world, Held& held) {
        EXPECT_FALSE(world.reopen("part"));
        for (const auto& older : held) EXPECT_EQ(settled_error(older.value()), Error::mismatch);
      });
}

TEST(Names, ASplitThatGivesNoRankACommunicatorTakesTheNameToo) {
  around_a_restart(
      [](Communicator& world, Held& held) {
        held.push_back(world.duplicate("part").communicator);
        EXPECT_TRUE(world.split("part", -1).outcome);
      },
      [](Communicator& world, Held&) { EXPECT_FALSE(world.reopen("part")); });
}

TEST(Names, ASplitThatFailsTakesNoName) {
  around_a_restart(
      [](Communicator& world, Held& held) {
        held.push_back(world.duplicate("part").communicator);
        EXPECT_FALSE(world.split_rows(world.rank() == 0 ? "other" : "part").outcome);
      },
      [](Communicator& world, Held&) { EXPECT_EQ(world.reopen("part").value().size(), 4); });
}

TEST(Names, ANameWithASlashIsRefused) {
  around_a_restart(
      [](Communicator& world, Held& held) {
        Communicator io = world.split_rows("io").communicator.value();
        held.push_back(io.duplicate("all").communicator);
        EXPECT_EQ(world.duplicate("io/all").outcome.error(), Error::refused);
        EXPECT_THROW((void)io.subgroup("a/b", std::array{0, 1}), std::invalid_argument);
      },
      [](Communicator& world, Held&) { EXPECT_EQ(world.reopen("io/all").value().size(), 2); });
}

TEST(Names, ASubgroupIsBelowItsParentAndTakesNoOtherParentsName) {
  around_a_restart(
      [](Communicator& world, Held& held) {
        held.push_back(world.duplicate("io").communicator);
        for (const char* const name : {"sea", "ice"}) {
          Communicator model = world.duplicate(name).communicator.value();
          held.push_back(model.subgroup("io", std::array{world.rank()}).communicator);
        }
      },
      [](Communicator& world, Held&) {
        EXPECT_EQ(world.reopen("io").value().size(), 4);
        EXPECT_EQ(world.reopen("sea/io").value().size(), 1);
        EXPECT_EQ(world.reopen("ice/io").value().name(), "world/ice/io");
      });
}

TEST(Names, EachRowHasItsOwnChildOfOnePath) {
  around_a_restart(
      [](Communicator& world, Held& held) {
        Communicator row = world.split_rows().communicator.value();
        held.push_back(row.duplicate("halo").communicator);
        if (world.rank() < 2) held.push_back(row.duplicate("halo").communicator);
        row.leave();
      },
      [](Communicator& world, Held&) {
        EXPECT_FALSE(world.reopen("halo"));
        EXPECT_FALSE(world.reopen("rows"));
        const Communicator halo = world.reopen("rows/halo").value();
        EXPECT_EQ(halo.name(), "world/rows/halo");
        EXPECT_EQ(halo.world_rank(0), world.rank() / 2 * 2);
        EXPECT_EQ(settled_error(halo), Error::none);
      });
}

TEST(Names, ACommunicatorDoesNotGiveTheChildOfAnOlderOneOfItsName) {
  around_a_restart(
      [](Communicator& world, Held& held) {
        held.push_back(world.duplicate("part").communicator.value().duplicate("copy").communicator);
        held.push_back(world.split_rows("part").communicator);
      },
      [](Communicator& world, Held&) {
        EXPECT_FALSE(world.reopen("part").value().reopen("copy"));
        EXPECT_EQ(world.reopen("part/copy").value().size(), 4);
      });
}

TEST(Names, OneThatAllHaveGivenUpKeepsItsNameAndNumbersForARankThatComesBack) {
  around_a_restart(
      [](Communicator& world, Held&) {
        EXPECT_TRUE(world.split_rows().communicator.value().barrier());
        EXPECT_TRUE(world.reopen("rows").value().barrier());  // No call has come between.
        EXPECT_TRUE(world.barrier());
      },
      [](Communicator& world, Held&) {
        const std::optional<Communicator> row = world.reopen("rows");
        EXPECT_EQ(row.has_value(), world.rank() == kVictim);
        if (!row) return;
        EXPECT_EQ(row->successes(), 2U);
        EXPECT_EQ(settled_error(*row), Error::mismatch);
      });
}

TEST(Names, ARankThatHasLeftACommunicatorCannotCallOnACopyOfIt) {
  around_a_restart([](Communicator&, Held&) {},
                   [](Communicator& world, Held&) {
                     ASSERT_EQ(settled_error(world), Error::none);
                     Communicator all = world.duplicate("all").communicator.value();
                     if (world.rank() != 1) {
                       EXPECT_THAT(all.barrier().culprits(), testing::ElementsAre(1));
                       return;
                     }
                     Communicator(all).leave();
                     all.leave();
                     EXPECT_THROW((void)all.barrier(), std::invalid_argument);
                     EXPECT_THROW((void)all.subgroup("own", std::array{1}), std::invalid_argument);
                   });
}

TEST(Names, LeavingEndsOnlyThatNameAndLeavingTheWorldEndsAll) {
  int finishers = 0;
  sim::Simulation simulation({.first_map = Map({2, 2})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator row = world.split_rows().communicator.value();
    const Communicator halo = row.duplicate("halo").communicator.value();
    row.leave();
    EXPECT_FALSE(world.reopen("rows"));
    EXPECT_TRUE(row.reopen("halo").value().barrier());
    EXPECT_TRUE(world.reopen("rows/halo").value().barrier());
    world.leave();
    EXPECT_FALSE(world.reopen("rows/halo"));
    EXPECT_FALSE(row.reopen("halo"));
    ++finishers;
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finishers, 4);
}

TEST(Names, ARankThatLeavesTheJobEarlyClosesNothing) {
  int finishers = 0;
  sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    const Communicator all =
        (world.rejoined() ? world.reopen("all") : world.duplicate("all").communicator).value();
    if (world.rank() == 0) return;
    if (!world.rejoined()) {
      EXPECT_EQ(world.barrier().error(), Error::mismatch);
    }
    process.sleep(sim::kStart + 9s - process.now());
    finishers += settled_error(all) == Error::none ? 1 : 0;
  });
  simulation.after(6s, [&] { simulation.restart(node_id(5)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finishers, 5);
}

TEST(Names, AProgramThatKeepsSplittingHoldsOnlyItsLastFew) {
  sim::Simulation simulation(
      {.first_map = Map({2, 2}), .ranks_per_node = 2}, [&](sim::Process& process) {
        Communicator world = process.join();
        std::optional<Communicator> row;
        for (int round = 0; round < 200; ++round) {
          row = world.split_rows().communicator;
          EXPECT_TRUE(row.value().duplicate(std::to_string(round)).outcome);
        }
        process.sleep(1s);
        EXPECT_LE(simulation.status(node_id(0)).value().communicators.size(), 4U);
        EXPECT_TRUE(world.barrier());
      });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace
}  // namespace gridcast
