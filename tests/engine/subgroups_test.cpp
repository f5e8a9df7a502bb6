// Communicators that only their own members open, each when it likes.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

void expect_sum_of_ones(Communicator& part) {
  std::vector<double> ones(50'000, 1.0);
  EXPECT_TRUE(part.allreduce(std::span(ones), std::span(ones), Op::sum));
  EXPECT_EQ(std::ranges::count(ones, double(part.size())), std::ssize(ones));
}

TEST(Subgroups, OnlyTheMembersCallAndTheyKeepTheirOrder) {
  simulate({.first_map = Map({3, 3}), .ranks_per_node = 2}, [](Communicator& world) {
    Communicator all = world.duplicate("all").communicator.value();
    for (const std::vector<Rank>& ranks : {std::vector{17, 0, 1, 9}, {4}, {2, 9, 16}}) {
      if (std::ranges::count(ranks, world.rank()) == 0) continue;
      Communicator part = all.subgroup("part", ranks).communicator.value();
      EXPECT_EQ(ranks[part.rank()], world.rank());
      expect_sum_of_ones(part);
    }
    expect_sum_of_ones(all);
  });
}

TEST(Subgroups, WrongRanksAndTheWorldItselfAreRefused) {
  simulate({.first_map = Map({1, 2})}, [](Communicator& world) {
    Communicator all = world.duplicate("all").communicator.value();
    const Rank me = world.rank();
    EXPECT_THROW((void)world.subgroup("part", std::array{me}), std::invalid_argument);
    for (const std::vector<Rank>& ranks : {std::vector{1 - me}, {me, me}, {me, 2}, {}}) {
      EXPECT_THROW((void)all.subgroup("part", ranks), std::invalid_argument);
    }
  });
}

TEST(Subgroups, OneThatWasOpenedBeforeIsRefused) {
  simulate({.first_map = Map({1, 2})}, [](Communicator& world) {
    constexpr std::array kRanks = {0, 1};
    Communicator all = world.duplicate("all").communicator.value();
    std::optional<Communicator> part = all.subgroup("part", kRanks).communicator;
    EXPECT_THAT(all.subgroup("part", kRanks).outcome.message(), testing::HasSubstr("another name"));
    expect_sum_of_ones(part.value());
    part.reset();
    EXPECT_EQ(all.subgroup("part", kRanks).outcome.error(), Error::refused);
  });
}

// Ranks 0, 2, 8 and 10 open a subgroup 2 s apart. The fault strikes at every half second of that.
void open_around(const std::function<void(sim::Simulation&)>& fault,
                 const std::function<void(Split)>& judge) {
  constexpr std::array kRanks = {0, 2, 8, 10};
  for (auto at = 250ms; at < 6s; at += 500ms) {
    sim::Simulation simulation({.first_map = Map({4, 4})}, [&](sim::Process& process) {
      Communicator world = process.join();
      if (world.rejoined()) return process.sleep(20s);
      Communicator all = world.duplicate("all").communicator.value();
      const auto* const place = std::ranges::find(kRanks, world.rank());
      if (place != kRanks.end()) {
        process.sleep(2s * (place - kRanks.begin()));
        judge(all.subgroup("corners", kRanks));
      }
      process.sleep(20s);
    });
    simulation.after(at, [&] { fault(simulation); });
    EXPECT_EQ(simulation.run(), std::nullopt) << at.count();
  }
}

TEST(Subgroups, NewMapsWhileSomeMembersHaveOpenedOneOnlyDelayIt) {
  const auto works = [](Split split) { expect_sum_of_ones(split.communicator.value()); };
  open_around([](sim::Simulation& job) { job.cut({node_id(0), node_id(1)}); }, works);
  open_around([](sim::Simulation& job) { job.kill(node_id(1)); }, works);
  open_around([](sim::Simulation& job) { job.power_off(node_id(9)); }, works);
}

TEST(Subgroups, ALostMemberFailsItAlikeOnEarlyAndLateMembers) {
  const auto fails = [](const Split& split) {
    EXPECT_EQ(split.outcome.error(), Error::membership_changed);
    EXPECT_THAT(split.outcome.left(), ElementsAre(3));
    EXPECT_FALSE(split.communicator);
  };
  open_around([](sim::Simulation& job) { job.kill(node_id(10)); }, fails);
  open_around([](sim::Simulation& job) { job.power_off(node_id(10)); }, fails);
  open_around([](sim::Simulation& job) { job.restart(node_id(10)); }, fails);
}

// A program that starts again from its top opens it anew, although the others still hold it.
TEST(Subgroups, ARestartedMemberThatOpensOneAgainIsToldThatItWasAbsent) {
  constexpr std::array kRanks = {0, 1, 2};
  sim::Simulation simulation({.first_map = Map({2, 2})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator all =
        (world.rejoined() ? world.reopen("all") : world.duplicate("all").communicator).value();
    if (world.rank() == 3) return process.sleep(10s);
    Split split = all.subgroup("part", kRanks);
    if (world.rejoined()) {
      EXPECT_EQ(split.outcome.error(), Error::membership_changed);
      EXPECT_THAT(split.outcome.left(), ElementsAre(2));
      split.communicator = all.reopen("part");
    }
    Communicator part = split.communicator.value();
    process.sleep(world.rejoined() ? 0s : 5s);
    while (!part.barrier()) continue;
    expect_sum_of_ones(part);
    EXPECT_EQ(part.members().size(), 3U);
  });
  simulation.after(1s, [&] { simulation.restart(node_id(2)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

void await_all(Communicator& all, sim::Process& process) {
  for (;; process.sleep(100ms)) {
    const Outcome met = all.barrier();
    if (met && std::ssize(met.members()) == all.size() && process.now() > sim::kStart + 5s) return;
  }
}

Communicator find_or_make_all(Communicator& world) {
  return (world.rejoined() ? world.reopen("all") : world.duplicate("all").communicator).value();
}

TEST(Subgroups, OneOpensWithARankThatHasComeBack) {
  sim::Simulation simulation({.first_map = Map({2, 2}), .ranks_per_node = 2},
                             [&](sim::Process& process) {
                               Communicator world = process.join();
                               Communicator all = find_or_make_all(world);
                               process.sleep(world.rejoined() ? 0s : 6s);
                               await_all(all, process);
                               if (world.rank() > 2) return;
                               Split split = all.subgroup("new", std::array{0, 1, 2});
                               ASSERT_TRUE(split.outcome) << split.outcome;
                               expect_sum_of_ones(split.communicator.value());
                             });
  simulation.after(1s, [&] { simulation.restart(node_id(1)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// Rank 0 calls before it has heard of the restart, and rank 1 afterwards.
TEST(Subgroups, MembersThatHaveHeardOfDifferentChangesFailAlike) {
  for (const Duration untold_rank_waits : {5s, 15s}) {
    std::set<std::string> outcomes;
    sim::Simulation simulation({.first_map = Map({2, 2})}, [&](sim::Process& process) {
      Communicator world = process.join();
      Communicator all = find_or_make_all(world);
      if (world.rank() < 2) {
        process.sleep(world.rank() == 0 ? untold_rank_waits : 10s);
        if (world.rank() == 1) {
          EXPECT_FALSE(all.barrier());
        }
        const Outcome outcome = all.subgroup("part", std::array{0, 1, 3}).outcome;
        EXPECT_EQ(outcome.error(), Error::membership_changed);
        outcomes.insert(outcome.message());
      }
      process.sleep(30s);
    });
    simulation.after(1s, [&] { simulation.kill(node_id(3)); });
    simulation.after(2s, [&] { simulation.restart(node_id(3)); });
    EXPECT_EQ(simulation.run(), std::nullopt);
    EXPECT_EQ(outcomes.size(), 1U);
  }
}

TEST(Subgroups, AMemberThatCallsAfterASecondDeathNamesTheSameRanks) {
  std::set<std::string> outcomes;
  sim::Simulation simulation({.first_map = Map({3, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator all = find_or_make_all(world);
    if (world.rank() < 2) {
      process.sleep(world.rank() * 10s);
      outcomes.insert(all.subgroup("part", std::array{0, 1, 4, 8}).outcome.message());
    }
    process.sleep(30s);
  });
  simulation.after(1s, [&] { simulation.kill(node_id(4)); });
  simulation.after(5s, [&] { simulation.kill(node_id(8)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(outcomes.size(), 1U);
}

// Rank 0 asks again before the death and rank 1 after it. Rank 2 comes back and asks for the first
// time.
TEST(Subgroups, ANameThatIsUsedAgainIsRefusedOnAllWhoeverHasDiedMeanwhile) {
  constexpr std::array kRanks = {0, 1, 2};
  sim::Simulation simulation({.first_map = Map({2, 2})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator all = find_or_make_all(world);
    const bool is_member = world.rank() < 3;
    if (is_member && !world.rejoined()) {
      EXPECT_TRUE(all.subgroup("part", kRanks).outcome);
    }
    if (world.rank() == 0) {
      EXPECT_EQ(all.subgroup("part", kRanks).outcome.error(), Error::refused);
    }
    process.sleep(world.rejoined() ? 0s : 6s);
    await_all(all, process);
    if (is_member) {
      EXPECT_EQ(all.subgroup("part", kRanks).outcome.error(), Error::refused);
    }
  });
  simulation.after(1s, [&] { simulation.restart(node_id(2)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Subgroups, ARankThatComesBackHasTheFailureThatWasDecidedWithoutIt) {
  std::multiset<std::string> outcomes;
  sim::Simulation simulation({.first_map = Map({2, 2})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator all = find_or_make_all(world);
    const auto open = [&] {
      outcomes.insert(all.subgroup("part", std::array{0, 1, 2}).outcome.message());
    };
    process.sleep(world.rejoined() ? 0s : 2s);
    if (world.rank() == 0) open();
    await_all(all, process);
    if (world.rank() < 3) open();
    process.sleep(5s);
  });
  simulation.after(1s, [&] { simulation.kill(node_id(2)); });
  simulation.after(3s, [&] { simulation.restart(node_id(2)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_THAT(outcomes, testing::AllOf(testing::SizeIs(4), testing::Each(*outcomes.begin())));
}

TEST(Subgroups, SoHasOneThatCallsAfterAnotherMemberHasDied) {
  std::multiset<std::string> outcomes;
  sim::Simulation simulation({.first_map = Map({3, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator all = find_or_make_all(world);
    const auto open = [&] {
      outcomes.insert(all.subgroup("part", std::array{0, 1, 2, 3}).outcome.message());
    };
    if (world.rank() == 0) open();
    process.sleep(world.rejoined() ? 1s : 4s);
    while (!all.barrier()) {
    }
    if (world.rank() == 1 || world.rank() == 3) open();
    process.sleep(5s);
  });
  simulation.after(1s, [&] { simulation.kill(node_id(1)); });
  simulation.after(2s, [&] { simulation.kill(node_id(2)); });
  simulation.after(3s, [&] { simulation.restart(node_id(1)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_THAT(outcomes, testing::AllOf(testing::SizeIs(3), testing::Each(*outcomes.begin())));
}

TEST(Subgroups, TheParentsDeadlineFailsItAlikeOnEarlyAndLateMembers) {
  sim::Simulation simulation({.first_map = Map({2, 2}), .ranks_per_node = 2},
                             [&](sim::Process& process) {
                               Communicator world = process.join();
                               Communicator all = find_or_make_all(world);
                               all.set_deadline(1s);
                               const std::array ranks = {0, 1, 6};
                               if (std::ranges::count(ranks, world.rank()) == 0) return;
                               process.sleep(world.rank() == 0 ? 0s : 5s);
                               const Outcome outcome = all.subgroup("part", ranks).outcome;
                               EXPECT_EQ(outcome.error(), Error::deadline_missed);
                               EXPECT_THAT(outcome.culprits(), ElementsAre(1, 2));
                             });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Subgroups, MembersThatGiveOtherArgumentsMissTheirDeadline) {
  simulate({.first_map = Map({1, 2})}, [](Communicator& world) {
    Communicator all = find_or_make_all(world);
    all.set_deadline(1s);
    const std::array ranks = {world.rank(), 1 - world.rank()};
    EXPECT_EQ(all.subgroup("part", ranks).outcome.error(), Error::deadline_missed);
    EXPECT_TRUE(world.barrier());
  });
}

TEST(Subgroups, MembersThatGiveOtherArgumentsNeedNoDeadline) {
  for (const engine::Slot slots : {1U, 2U}) {
    for (Rank odd = 0; odd < 6; ++odd) {
      simulate({.first_map = Map({2, 3}), .ranks_per_node = slots}, [&](Communicator& world) {
        Communicator all = find_or_make_all(world);
        if (world.rank() < 6) {
          const Outcome outcome =
              all.subgroup(world.rank() == odd ? "odd" : "part", std::array{5, 4, 3, 2, 1, 0})
                  .outcome;
          EXPECT_EQ(outcome.error(), Error::mismatch);
          if (world.rank() != odd) {
            EXPECT_THAT(outcome.culprits(), ElementsAre(5 - odd));
          }
        }
        EXPECT_TRUE(world.barrier());
      });
    }
  }
}

// The members between the two never call, so no invitation gets from one to the other.
TEST(Subgroups, ACircleIsFoundThoughTheOtherMembersNeverCall) {
  for (Rank other = 1; other < 9; ++other) {
    simulate({.first_map = Map({3, 3, false})}, [&](Communicator& world) {
      Communicator all = find_or_make_all(world);
      if (world.rank() == 0 || world.rank() == other) {
        const Outcome outcome =
            all.subgroup(world.rank() == 0 ? "a" : "b", std::array{0, 1, 2, 3, 4, 5, 6, 7, 8})
                .outcome;
        EXPECT_EQ(outcome.error(), Error::mismatch);
        EXPECT_THAT(outcome.culprits(), ElementsAre(other - world.rank()));
      }
      EXPECT_TRUE(world.barrier());
    });
  }
}

TEST(Subgroups, ALongWaitForOneMemberCostsOneRecovery) {
  sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator all = find_or_make_all(world);
    process.sleep(world.rank() * 5s);
    EXPECT_TRUE(all.subgroup("part", std::array{0, 1, 2, 3, 4, 5}).outcome);
    EXPECT_LE(world.statistics().maps.size(), 2U);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// Each rank opens a pair with the next, and then one with the previous.
TEST(Subgroups, ACircleOfWaitsFailsAndALongChainDoesNot) {
  for (const bool is_circle : {true, false}) {
    sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
      Communicator world = process.join();
      Communicator all = find_or_make_all(world);
      std::array firsts = {world.rank(), (world.rank() + 5) % 6};
      if (!is_circle && world.rank() == 5) {
        process.sleep(60s);
        std::ranges::reverse(firsts);
      }
      for (const Rank first : firsts) {
        EXPECT_EQ(all.subgroup("pair", std::array{first, (first + 1) % 6}).outcome.error(),
                  is_circle ? Error::mismatch : Error::none);
      }
      EXPECT_LE(world.statistics().maps.size(), 6U);
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

// Rank 1 has not been told of the death, and so asks for the wrong subgroup first. Rank 0 shares
// its node, so the first recovery already sees both wait.
TEST(Subgroups, ACircleThatADeathOpensIsNoMismatch) {
  sim::Simulation simulation(
      {.first_map = Map({2, 2}), .ranks_per_node = 2}, [&](sim::Process& process) {
        Communicator world = process.join();
        Communicator all = find_or_make_all(world);
        process.sleep(sim::kStart + 2s - process.now());
        if (world.rank() > 1) return process.sleep(20s);
        if (world.rank() == 1) {
          EXPECT_EQ(all.subgroup("part", std::array{0, 1, 7}).outcome.error(),
                    Error::membership_changed);
        }
        EXPECT_TRUE(all.subgroup("part", std::array{0, 1}).outcome);
      });
  simulation.after(1s, [&] { simulation.kill(node_id(3)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Subgroups, AMemberThatLeavesInsteadIsAMismatch) {
  for (const engine::Slot slots : {1U, 2U}) {
    for (const Duration leaver_waits : {0s, 5s}) {
      for (Rank leaver = 0; leaver < 6; ++leaver) {
        sim::Simulation simulation(
            {.first_map = Map({2, 3}), .ranks_per_node = slots}, [&](sim::Process& process) {
              Communicator world = process.join();
              Communicator all = find_or_make_all(world);
              if (world.rank() > 5) return;
              process.sleep(world.rank() == leaver ? leaver_waits : world.rank() * 100ms);
              if (world.rank() == leaver) return;
              const Outcome outcome = all.subgroup("part", std::array{0, 1, 2, 3, 4, 5}).outcome;
              EXPECT_EQ(outcome.error(), Error::mismatch);
              EXPECT_THAT(outcome.culprits(), ElementsAre(leaver));
            });
        EXPECT_EQ(simulation.run(), std::nullopt) << leaver;
      }
    }
  }
}

// Its splits would get the ids of the first one's. Only rank 0 is in what is left of that.
TEST(Subgroups, ANameStaysSpentThroughRestartsWhileADescendantIsOpen) {
  constexpr std::array kRanks = {0, 1};
  for (const int depth : {1, 2, 3}) {
    int refusals = 0;
    sim::Simulation simulation({.first_map = Map({3, 3})}, [&](sim::Process& process) {
      Communicator world = process.join();
      Communicator all = find_or_make_all(world);
      std::optional<Communicator> kept;
      if (world.rank() < 2 && !world.rejoined()) {
        kept = all.subgroup("team", kRanks).communicator.value();
        for (int level = 1; level <= depth; ++level) {
          kept = kept->split("work", level == depth ? -world.rank() : 0).communicator;
        }
      }
      await_all(all, process);
      if (world.rank() < 2) {
        refusals += all.subgroup("team", kRanks).outcome.error() == Error::refused ? 1 : 0;
        std::string path = "all/team";
        for (int level = 1; level <= depth; ++level) path += "/work";
        if (world.rank() == 0) kept = world.reopen(path);
        if (kept) expect_sum_of_ones(*kept);
        EXPECT_EQ(kept.has_value(), world.rank() == 0);
        EXPECT_TRUE(all.subgroup("other team", kRanks).outcome);
      }
      await_all(all, process);
    });
    simulation.after(1s, [&] { simulation.restart(node_id(0)); });
    simulation.after(depth == 2 ? 3s : 1s, [&] { simulation.restart(node_id(1)); });
    EXPECT_EQ(simulation.run(), std::nullopt) << depth;
    EXPECT_EQ(refusals, 2) << depth;
  }
}

// Rank 0 has opened many more than the others, so that no node's own count would do.
TEST(Subgroups, ReopeningGivesTheLatestOfAName) {
  constexpr int kNames = 12;
  sim::Simulation simulation({.first_map = Map({2, 2})}, [&](sim::Process& process) {
    Communicator world = process.join();
    std::vector<Communicator> held = {find_or_make_all(world)};
    for (int number = 0; number < kNames; ++number) {
      const std::string name = "pair" + std::to_string(number);
      if (world.rejoined()) {
        EXPECT_EQ(held.emplace_back(world.reopen("all/" + name).value()).world_rank(1), 2) << name;
        continue;
      }
      for (int more = 0; more < 3 && world.rank() == 0; ++more) {
        EXPECT_TRUE(held[0].subgroup(name + std::string(more + 1, '+'), std::array{0}).outcome);
      }
      for (const Rank other : {0, 2}) {
        if (world.rank() != 1 && world.rank() != other) continue;
        held.push_back(held[0].subgroup(name, std::array{1, other}).communicator.value());
      }
    }
    process.sleep(10s);
  });
  simulation.after(1s, [&] { simulation.restart(node_id(1)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace
}  // namespace gridcast
