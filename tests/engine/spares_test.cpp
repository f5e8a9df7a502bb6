#include <gmock/gmock.h>

#include <cmath>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::UnorderedElementsAre;

constexpr std::uint64_t kSteps = 30;  // Of a second each.

// Ranks 0 to 8, on a 3x4 grid whose last column is spare.
sim::Setup grid_with_spares() {
  sim::Setup setup{.first_map = Map({3, 4})};
  setup.first_map.set_holders(Holders({node_id(3), node_id(7), node_id(11)}));
  return setup;
}

// Each rank sums numbers whose order changes their bits, and repeats a sum that fails.
class Job {
 public:
  explicit Job(sim::Setup setup = grid_with_spares())
      : simulation_(with_log(std::move(setup)), [this](sim::Process& process) { play(process); }) {}

  void kill(Duration at, std::size_t node) {
    simulation_.after(at, [=, this] { simulation_.kill(node_id(node)); });
  }
  void restart(Duration at, std::size_t node) {
    simulation_.after(at, [=, this] { simulation_.restart(node_id(node)); });
  }
  void pause(Duration at, std::size_t node) {
    simulation_.after(at, [=, this] { simulation_.pause(node_id(node), 8s); });
  }
  Job& run() {
    EXPECT_EQ(simulation_.run(), std::nullopt);
    EXPECT_EQ(sums.size(), kSteps);
    return *this;
  }

  std::optional<Duration> deadline;
  std::map<std::uint64_t, std::vector<double>> sums;
  std::map<std::uint64_t, Duration> summed_at;
  std::vector<std::pair<Rank, std::size_t>> takeovers;  // With the node.
  std::map<Sequence, std::pair<std::vector<Rank>, std::vector<Rank>>> left_and_came;
  std::size_t deadlines_missed = 0;
  std::vector<std::string> log;

 private:
  sim::Setup with_log(sim::Setup setup) {
    setup.warn = [this](std::string_view text) { log.emplace_back(text); };
    return setup;
  }

  void play(sim::Process& process) try {
    Communicator world = process.join();
    world.set_deadline(deadline);
    if (world.rejoined()) takeovers.emplace_back(world.rank(), index(process.id().node));
    while (world.successes() < kSteps) {
      const std::uint64_t step = world.successes();
      std::vector<double> field(3000);
      for (std::size_t at = 0; at < field.size(); ++at) {
        field[at] = std::sqrt(static_cast<double>(at + step) + 0.37 * world.rank());
      }
      const Outcome outcome = world.allreduce(field, field, Op::sum);
      if (needs_rejoin(outcome.error())) world = world.rejoin();
      if (outcome.error() == Error::deadline_missed) ++deadlines_missed;
      if (outcome.error() == Error::membership_changed)
        left_and_came[outcome.sequence()] = {outcome.left(), outcome.came()};
      if (!outcome) continue;
      EXPECT_EQ(std::ssize(outcome.members()), world.size());
      EXPECT_EQ(sums.try_emplace(step, field).first->second, field);
      summed_at[step] = process.now() - sim::kStart;
      process.sleep(1s);
    }
    expect_no_conflict(world);
  } catch (const JoinError& error) {
    log.emplace_back(error.what());
  }

  sim::Simulation simulation_;
};

TEST(Spares, ThatAreNeverNeededEndWithTheJobAndWithoutAWord) {
  Job job;
  job.run();
  EXPECT_THAT(job.takeovers, IsEmpty());
  EXPECT_THAT(job.log, IsEmpty());
}

TEST(Spares, ATakeoverFailsOneCallAndChangesNoBit) {
  Job job;
  job.kill(2500ms, 5);
  job.run();
  EXPECT_THAT(job.takeovers, ElementsAre(Pair(4, 7)));
  EXPECT_THAT(job.left_and_came, ElementsAre(Pair(3, Pair(ElementsAre(4), ElementsAre(4)))));
  EXPECT_THAT(job.log, ElementsAre("takes over rank 4 from node 5; spares left: 2"));
  EXPECT_EQ(job.sums, Job().run().sums);
}

TEST(Spares, TheDeathAndReturnOfAnIdleOneFailNoCall) {
  Job job;
  job.kill(2500ms, 7);
  job.restart(5500ms, 7);
  job.run();
  EXPECT_THAT(job.left_and_came, IsEmpty());
  EXPECT_EQ(job.sums, Job().run().sums);
}

TEST(Spares, OneOnTheDeadNodesMachineComesBeforeANearerOne) {
  sim::Setup setup = grid_with_spares();
  setup.placement = Placement({0, 0, 0, 0, 1, 1, 0, 1, 2, 2, 2, 2});
  Job job(setup);
  job.kill(2500ms, 6);
  EXPECT_THAT(job.run().takeovers, ElementsAre(Pair(5, 3)));
}

// Ranks 0 to 19, on a 6x5 grid whose last row and last column are spare.
sim::Setup grid_with_a_spare_row_and_column() {
  sim::Setup setup{.first_map = Map({6, 5})};
  std::vector<NodeId> spares;
  for (const int node : {4, 9, 14, 19, 24, 25, 26, 27, 28, 29}) spares.push_back(node_id(node));
  setup.first_map.set_holders(Holders(spares));
  setup.placement = Placement::row_on_each_machine(setup.first_map.shape());
  return setup;
}

TEST(Spares, ALostRowGoesToTheSpareRowThoughTheColumnIsNearer) {
  Job job(grid_with_a_spare_row_and_column());
  for (const std::size_t node : {10, 11, 12, 13, 14}) job.kill(2500ms, node);
  EXPECT_THAT(job.run().takeovers,
              UnorderedElementsAre(Pair(8, 25), Pair(9, 26), Pair(10, 27), Pair(11, 28)));
  EXPECT_EQ(job.sums, Job(grid_with_a_spare_row_and_column()).run().sums);
}

TEST(Spares, SingleDeathsAndALostColumnLeaveTheSpareRowWhole) {
  Job singles(grid_with_a_spare_row_and_column());
  singles.kill(2500ms, 21);
  singles.kill(12500ms, 22);
  EXPECT_THAT(singles.run().takeovers, ElementsAre(Pair(17, 24), Pair(18, 19)));
  Job column(grid_with_a_spare_row_and_column());
  for (const std::size_t node : {1, 6, 11, 16, 21, 26}) column.kill(2500ms, node);
  EXPECT_THAT(column.run().takeovers, UnorderedElementsAre(Pair(1, 4), Pair(5, 9), Pair(9, 14),
                                                           Pair(13, 19), Pair(17, 24)));
}

TEST(Spares, ARepairedNodeBecomesOneAndMayTakeAnotherNodesRank) {
  Job job;
  job.kill(2500ms, 5);
  job.restart(4500ms, 5);
  job.kill(15500ms, 4);
  EXPECT_THAT(job.run().takeovers, ElementsAre(Pair(4, 7), Pair(3, 5)));
  EXPECT_EQ(job.left_and_came.size(), 2);
  EXPECT_EQ(job.sums, Job().run().sums);
}

TEST(Spares, AHungNodeThatWakesHasLostItsRankForGood) {
  Job job;
  job.pause(2500ms, 5);
  EXPECT_THAT(job.run().takeovers, ElementsAre(Pair(4, 7)));
  EXPECT_THAT(job.log, Contains(HasSubstr("has lost its rank")));
}

TEST(Spares, AnIdleOneThatWasLeftOutComesBackByItself) {
  Job job;
  job.pause(2500ms, 7);
  job.kill(25s, 5);
  EXPECT_THAT(job.run().takeovers, ElementsAre(Pair(4, 7)));
}

TEST(Spares, WhenTheyRunOutTheJobSaysSoAndWaitsButHonoursDeadlines) {
  for (const bool has_deadline : {false, true}) {
    Job job;
    if (has_deadline) job.deadline = 5s;
    for (const std::size_t node : {3, 7, 11, 5}) job.kill(2500ms, node);
    job.restart(60s, 11);
    job.run();
    EXPECT_THAT(job.log, Contains(HasSubstr("no spare is left for rank 4")));
    EXPECT_GE(job.summed_at.at(3), 60s);
    EXPECT_EQ(job.deadlines_missed > 0, has_deadline);
    EXPECT_THAT(job.takeovers, ElementsAre(Pair(4, 11)));
    EXPECT_EQ(job.sums, Job().run().sums);
  }
}

// In the end three ranks lack a holder, with two nodes idle and only two dead.
TEST(Spares, EveryRankKeepsAHolderThoughMoreWaitForOneThanNodesAreDead) {
  sim::Setup setup{.first_map = Map({3, 3})};
  setup.first_map.set_holders(Holders({node_id(8)}));
  Job job(setup);
  job.kill(1500ms, 0);
  job.restart(3s, 0);
  job.kill(6500ms, 1);
  job.restart(8s, 1);
  job.kill(11500ms, 4);
  job.kill(11500ms, 5);
  job.restart(14s, 8);
  job.restart(20s, 4);
  EXPECT_EQ(job.run().sums, Job(setup).run().sums);
}

TEST(Spares, ARankThatLeavesWhileTheJobWaitsForOneCausesAMismatchAndNoHang) {
  std::vector<Error> errors;
  sim::Simulation simulation(grid_with_spares(), [&](sim::Process& process) {
    Communicator world = process.join();
    process.sleep(10s);
    EXPECT_EQ(world.barrier().error(), Error::membership_changed);
    if (world.rank() != 0) errors.push_back(world.barrier().error());
  });
  simulation.after(1s, [&] {
    for (const std::size_t node : {3, 7, 11, 5}) simulation.kill(node_id(node));
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(errors, std::vector(7, Error::mismatch));
}

TEST(Spares, StandInForANodeThatIsDeclaredDeadFromTheFirstMapOn) {
  sim::Setup setup = grid_with_spares();
  setup.first_map.set_live(node_id(5), false);
  Job job(setup);
  EXPECT_THAT(job.run().takeovers, IsEmpty());
  EXPECT_EQ(job.sums, Job().run().sums);
}

}  // namespace
}  // namespace gridcast
