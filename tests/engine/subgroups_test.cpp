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
      split.communicator = world.reopen("part");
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

}  // namespace
}  // namespace gridcast
