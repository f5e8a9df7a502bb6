// Ranks that go home, nodes that retire, and ranks that are slow or hung.
#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

sim::Setup with_spares(Shape shape = {4, 4}, std::optional<std::size_t> only = {}) {
  sim::Setup setup{.first_map = Map(shape), .keeps_checkpoints = true};
  std::vector<NodeId> spares(only ? 1 : 0, node_id(only.value_or(0)));
  for (int row = 0; row < shape.rows && !only; ++row)
    spares.push_back(shape.node(row, shape.columns - 1));
  setup.first_map.set_holders(Holders(spares));
  return setup;
}

// Forty timesteps of a second, of which every fourth is saved. It restarts nodes as a launcher
// does.
class Job {
 public:
  explicit Job(sim::Setup setup = with_spares())
      : simulation(logged(std::move(setup)), [this](sim::Process& process) { play(process); }) {
    simulation.observe([this](NodeId node, const Event& event) {
      if (event.kind == EventKind::moved) moves.emplace_back(index(node), Wish(event.detail));
    });
  }

  Job& run() {
    EXPECT_EQ(simulation.run(), std::nullopt);
    return *this;
  }

  std::function<Duration(NodeId, Rank, int step)> work = [](auto...) { return 1s; };
  std::size_t doubles = 1000;
  std::size_t ballast = 0;  // More bytes to save.
  std::vector<std::string> log;
  std::vector<std::pair<std::size_t, Wish>> moves;
  std::map<Rank, std::size_t> last_holder;
  std::map<Rank, double> results;
  std::vector<int> restored;  // On rank 0.
  int timesteps = 0;          // Likewise, with those that were computed again.
  std::set<std::string> failures;
  sim::Simulation simulation;

 private:
  sim::Setup logged(sim::Setup setup) {
    setup.warn = [this](std::string_view line) { log.emplace_back(line); };
    return setup;
  }

  void play(sim::Process& process) {
    const NodeId node = process.id().node;
    Communicator world = process.join();
    int step = 0;
    std::vector<double> field(doubles, std::sqrt(world.rank() + 2.0));
    std::vector<double> sum(doubles);
    std::vector<std::byte> more(ballast);
    const RankState state{{"step", step}, {"field", field}, {"more", more}};
    Outcome outcome = world.rejoined() ? world.restore(state) : world.save(state);
    for (;;) {
      if (outcome && outcome.collective() == Collective::restore && world.rank() == 0)
        restored.push_back(step);
      while (outcome && step < 40) {
        process.sleep(work(node, world.rank(), step));
        timesteps += world.rank() == 0 ? 1 : 0;
        outcome = world.allreduce(field, sum, Op::sum);
        field.back() = std::sqrt(sum.back() + field.back());
        if (outcome && ++step % 4 == 0) outcome = world.save(state);
      }
      if (!outcome && process.id().slot == 0) failures.insert(outcome.message());
      EXPECT_EQ(std::ranges::count(outcome.left(), world.rank()), 0) << outcome;
      if (outcome.error() != Error::restore_needed) break;
      outcome = world.restore(state);
    }
    if (outcome) {
      results[world.rank()] = field.back();
      last_holder[world.rank()] = index(node);
      return expect_no_conflict(world);
    }
    EXPECT_EQ(outcome.error(), Error::moved) << outcome;
    EXPECT_EQ(world.barrier().error(), Error::moved);
    EXPECT_THROW(world.rejoin(), JoinError);
    if (process.id().slot == 0 &&
        std::ranges::count(moves, std::pair(index(node), Wish::retire)) == 0)
      simulation.after(1ms, [this, node] { simulation.restart(node); });
  }
};

TEST(Moves, ARepairedNodeGetsItsRanksBackInTheNextSaveAndNothingIsComputedTwice) {
  sim::Setup setup = with_spares();
  setup.ranks_per_node = 2;
  Job job(setup);
  job.simulation.after(5500ms, [&] { job.simulation.kill(node_id(5)); });
  job.simulation.after(11s, [&] { job.simulation.restart(node_id(5)); });
  job.simulation.after(30s, [&] { EXPECT_TRUE(job.simulation.status(node_id(7))->member); });
  EXPECT_EQ(job.run().results, Job(setup).run().results);
  EXPECT_THAT(job.moves, ElementsAre(Pair(7, Wish::go_home)));
  EXPECT_EQ(job.last_holder[8], 5U);
  EXPECT_THAT(job.restored, ElementsAre(4, 12));
  EXPECT_EQ(job.timesteps, 42);  // The death cost two.
  EXPECT_THAT(job.log, Contains("gives ranks 8 to 9 back to node 5"));
  EXPECT_THAT(job.failures, Contains(HasSubstr("moved: all must restore()")));
}

TEST(Moves, NodesThatWereRepairedOrToldToRetireTogetherGoInOneSave) {
  const sim::Setup setup = with_spares({8, 5});
  Job job(setup);
  for (const std::size_t node : {1, 11, 21}) {
    job.simulation.after(5500ms, [&, node] { job.simulation.kill(node_id(node)); });
    job.simulation.after(11s, [&, node] { job.simulation.restart(node_id(node)); });
  }
  job.simulation.after(20s, [&] {
    for (const std::size_t node : {7, 27}) job.simulation.retire(node_id(node));
  });
  EXPECT_EQ(job.run().results, Job(setup).run().results);
  EXPECT_THAT(job.moves, testing::SizeIs(5));
  EXPECT_THAT(job.restored, ElementsAre(4, 12, 20));
}

TEST(Moves, NodesThatAreToldToRetireGoInASaveAndAnIdleOneAtOnce) {
  Job job;
  job.simulation.after(1500ms, [&] {
    for (const std::size_t node : {0, 6, 15}) job.simulation.retire(node_id(node));
  });
  EXPECT_EQ(job.run().results, Job().run().results);
  ASSERT_THAT(job.moves, testing::SizeIs(3));
  EXPECT_THAT(job.moves.front(), Pair(15, Wish::retire));
  EXPECT_EQ(job.last_holder[0], 3U);
  EXPECT_EQ(job.last_holder[5], 7U);
  EXPECT_EQ(job.timesteps, 40);
}

TEST(Moves, EveryRankOfAMoverGetsMovedThoughAnotherNodeGoesFirst) {
  sim::Setup setup = with_spares();
  setup.ranks_per_node = 3;
  setup.jitter = 20ms;
  for (setup.seed = 0; setup.seed < 10; ++setup.seed) {
    Job job(setup);
    job.work = [](NodeId, Rank, int step) { return step == 0 ? 10s : 0s; };
    job.simulation.after(5s, [&] {
      for (const std::size_t node : {0, 6}) job.simulation.retire(node_id(node));
    });
    EXPECT_THAT(job.run().moves, testing::SizeIs(2));
  }
}

// With no spare left, node 1 is repaired first and takes the ranks of node 0, which then takes its.
TEST(Moves, RanksComeHomeThoughTheirHomesHoldEachOthers) {
  Job job(with_spares({3, 4}, 11));
  job.simulation.after(1500ms, [&] { job.simulation.kill(node_id(11)); });
  job.simulation.after(2500ms, [&] { job.simulation.kill(node_id(1)); });
  job.simulation.after(3500ms, [&] { job.simulation.restart(node_id(11)); });
  job.simulation.after(8s, [&] { job.simulation.kill(node_id(0)); });
  job.simulation.after(9s, [&] { job.simulation.restart(node_id(1)); });
  job.simulation.after(14s, [&] { job.simulation.kill(node_id(11)); });
  job.simulation.after(15s, [&] { job.simulation.restart(node_id(0)); });
  job.simulation.after(20s, [&] {
    EXPECT_THAT(job.simulation.status(node_id(5))->moves,
                ElementsAre(Pair(node_id(0), node_id(1)), Pair(node_id(1), node_id(0))));
    job.simulation.restart(node_id(11));
  });
  for (const auto& [rank, node] : job.run().last_holder) EXPECT_EQ(node, rank);
  EXPECT_EQ(job.results, Job(with_spares({3, 4}, 11)).run().results);
}

// Three spares are left for its four ranks, so the job must wait for it anyway.
TEST(Moves, ARowThatReturnsToAWaitingJobGetsItsRanksWithoutAMove) {
  Job job(with_spares({4, 5}));
  for (std::size_t node = 5; node < 10; ++node) {
    job.simulation.after(5500ms, [&, node] { job.simulation.kill(node_id(node)); });
    job.simulation.after(15s, [&, node] { job.simulation.restart(node_id(node)); });
  }
  EXPECT_EQ(job.run().results, Job(with_spares({4, 5})).run().results);
  EXPECT_THAT(job.moves, IsEmpty());
  EXPECT_THAT(job.restored, ElementsAre(4));
  EXPECT_THAT(job.log, Contains(HasSubstr("calls wait until a node is restarted")));
}

TEST(Moves, ARowThatStaysAwayLiesInOrderDownTheSpareColumnOnceThatIsLongEnough) {
  Job job(with_spares({6, 6}));
  job.simulation.after(500ms, [&] { job.simulation.kill(node_id(29)); });
  for (std::size_t node = 12; node < 18; ++node)
    job.simulation.after(5500ms, [&, node] { job.simulation.kill(node_id(node)); });
  job.simulation.after(15s, [&] { job.simulation.restart(node_id(29)); });
  EXPECT_EQ(job.run().results, Job(with_spares({6, 6})).run().results);
  std::vector<std::size_t> holders;
  for (Rank rank = 10; rank < 15; ++rank) holders.push_back(job.last_holder[rank]);
  EXPECT_THAT(holders, ElementsAre(23, 29, 35, 5, 11));
}

// Node 7 is a corner. Its link to node 6 works again, but maps leave it out for a while.
TEST(Moves, RanksGoHomeThoughOnlyALinkOnProbationLeadsRoundTheirHolder) {
  Job job(with_spares({2, 4, false}, 3));
  for (const auto at : {1s, 10s, 25s}) {
    job.simulation.after(at, [&] { job.simulation.cut({node_id(6), node_id(7)}); });
    job.simulation.after(at + 4s, [&] { job.simulation.heal({node_id(6), node_id(7)}); });
  }
  job.simulation.after(30s, [&] { job.simulation.kill(node_id(2)); });
  job.simulation.after(31s, [&] { job.simulation.restart(node_id(2)); });
  EXPECT_THAT(job.run().moves, ElementsAre(Pair(3, Wish::go_home)));
  EXPECT_EQ(job.last_holder[2], 2U);
  EXPECT_EQ(job.last_holder[6], 7U);
}

TEST(Moves, RanksStayAwayWhileNoLinkLeadsRoundTheirHolder) {
  Job job(with_spares({2, 4, false}, 3));
  job.simulation.after(1500ms, [&] { job.simulation.kill(node_id(2)); });
  job.simulation.after(2s, [&] { job.simulation.restart(node_id(2)); });
  job.simulation.after(4s, [&] { job.simulation.cut({node_id(6), node_id(7)}); });
  EXPECT_THAT(job.run().moves, IsEmpty());
  EXPECT_EQ(job.last_holder[2], 3U);
}

TEST(Moves, ANodeStaysIfNoSpareIsLeftOrTheGridWouldFallApart) {
  Job spent(with_spares({3, 3}, 8));
  spent.simulation.after(500ms, [&] { spent.simulation.kill(node_id(8)); });
  Job line(with_spares({1, 5, false}, 4));
  for (Job* job : {&spent, &line}) {
    job->simulation.after(1500ms, [job] { job->simulation.retire(node_id(2)); });
    EXPECT_THAT(job->run().moves, IsEmpty());
    EXPECT_THAT(job->failures, IsEmpty());
  }
}

// The mover's partner, the rank whose partner it is, its spare and the stand-ins are among them.
TEST(Moves, TheCheckpointOutlivesAnyRowOrNodeThatDiesAsARankMoves) {
  const auto undisturbed = Job(with_spares({5, 4})).run().results;
  for (std::size_t victim = 0; victim < 25; ++victim) {
    SCOPED_TRACE(victim);
    Job job(with_spares({5, 4}));
    job.simulation.after(1500ms, [&] { job.simulation.retire(node_id(5)); });
    job.simulation.observe([&](NodeId /*node*/, const Event& event) {
      if (event.kind != EventKind::moved || job.moves.size() > 1) return;
      for (std::size_t node = 0; node < 20; ++node) {
        if (node != 5 && (node == victim || 20 + node / 4 == victim))
          job.simulation.kill(node_id(node));
      }
    });
    EXPECT_EQ(job.run().results, undisturbed);
    EXPECT_THAT(job.restored, ElementsAre(4));
  }
}

// The row and the two movers are five of the nine voters.
TEST(Moves, MoversVoteUntilAMapLeavesThemOut) {
  const auto undisturbed = Job(with_spares({3, 3})).run().results;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    sim::Setup setup = with_spares({3, 3});
    setup.seed = seed;
    Job job(setup);
    bool is_armed = false;
    job.simulation.after(1500ms, [&] {
      for (const std::size_t node : {3, 4}) job.simulation.retire(node_id(node));
      is_armed = true;
    });
    job.simulation.observe([&](NodeId /*node*/, const Event& event) {
      if (event.kind != EventKind::frozen || !std::exchange(is_armed, false)) return;
      for (const std::size_t node : {0, 1, 2}) {
        job.simulation.kill(node_id(node));
        job.simulation.after(seed % 2 == 0 ? 1us : 10s,
                             [&, node] { job.simulation.restart(node_id(node)); });
      }
    });
    EXPECT_EQ(job.run().results, undisturbed);
    EXPECT_EQ(job.timesteps, 40);
  }
}

TEST(Moves, ANodeStaysIfItsSpareHasJustFallenSilent) {
  Job job(with_spares({3, 3}, 8));
  job.simulation.after(1500ms, [&] { job.simulation.retire(node_id(1)); });
  job.simulation.observe([&](NodeId /*node*/, const Event& event) {
    if (event.kind == EventKind::frozen && event.epoch == Epoch{1})
      job.simulation.power_off(node_id(8));
  });
  EXPECT_THAT(job.run().moves, IsEmpty());
  EXPECT_THAT(job.failures, IsEmpty());
}

// Row 0 then hangs on row 1 alone, and goes with it.
TEST(NewPartners, AreChosenOnceIdleSparesOrCutsHaveOpenedATorus) {
  sim::Setup setup{.first_map = Map({7, 2}), .keeps_checkpoints = true};
  setup.first_map.set_holders(Holders({node_id(12), node_id(13)}));
  for (const bool by_cuts : {false, true}) {
    Job job(setup);
    for (const std::size_t node : {0, 1}) {
      job.simulation.after(5500ms, [&, node] {
        by_cuts ? job.simulation.cut({node_id(node), node_id(12 + node)})
                : job.simulation.kill(node_id(12 + node));
      });
    }
    for (const std::size_t node : {0, 1, 2, 3}) {
      job.simulation.after(18500ms, [&, node] { job.simulation.kill(node_id(node)); });
      job.simulation.after(30s, [&, node] { job.simulation.restart(node_id(node)); });
    }
    EXPECT_EQ(job.run().results, Job(setup).run().results);
    EXPECT_THAT(job.restored, Contains(by_cuts ? 12 : 16));  // Cuts take a while to notice.
  }
}

sim::Setup retiring_below_half() {
  sim::Setup setup = with_spares();
  setup.timeouts.retire_below = 0.5;
  return setup;
}

TEST(Moves, ANodeWithASlowPortRetiresOnlyByTheSetting) {
  for (const bool is_set : {false, true}) {
    Job job(is_set ? retiring_below_half() : with_spares());
    job.doubles = 500'000;
    job.simulation.slow_port(node_id(9), 0.3);
    job.simulation.slow_port(node_id(2), 0.7);
    job.run();
    EXPECT_EQ(job.moves, decltype(job.moves)(is_set ? 1 : 0, {9, Wish::retire}));
  }
}

TEST(SlowRanks, OneThatRunsATenthOfTheTimeIsNamedAndItsNodeRetires) {
  Job job(retiring_below_half());
  job.work = [](NodeId node, Rank, int) { return index(node) == 6 ? 10s : 1s; };
  job.simulation.after(30s, [&] {
    const auto slow = job.simulation.status(node_id(6))->slow_rank;
    EXPECT_TRUE(slow && slow->rank == 5 && slow->percent_lost > 80);
  });
  EXPECT_EQ(job.run().results, Job().run().results);
  EXPECT_THAT(job.moves, ElementsAre(Pair(6, Wish::retire)));
  EXPECT_EQ(std::ranges::count_if(job.log, [](auto& it) { return it.starts_with("rank "); }), 1);
  EXPECT_THAT(job.log, Contains(HasSubstr("rank 5 is slow or hung")));
}

TEST(SlowRanks, OneThatHasCaughtUpIsNoLongerNamed) {
  Job job;
  job.doubles = 5'000'000 / 8;
  job.work = [](NodeId, Rank rank, int step) { return rank == 5 && step == 2 ? 30s : 0s; };
  job.simulation.after(29s, [&] { EXPECT_TRUE(job.simulation.status(node_id(6))->slow_rank); });
  job.simulation.after(32500ms,
                       [&] { EXPECT_FALSE(job.simulation.status(node_id(6)).value().slow_rank); });
  job.run();
}

TEST(SlowRanks, ANodeThatIsStoppedInItsCallsIsNamed) {
  Job job;
  job.doubles = 500'000;
  job.work = [](auto...) { return 0s; };
  for (int beat = 1; beat < 100; ++beat)
    job.simulation.after(beat * 500ms, [&] { job.simulation.pause(node_id(6), 450ms); });
  EXPECT_THAT(job.run().log, ElementsAre(HasSubstr("rank 5 is slow or hung")));
}

TEST(SlowRanks, ALongSaveDoesNotMakeItsNodeStay) {
  sim::Setup setup = retiring_below_half();
  setup.speed.bytes_per_second = 100e3;
  Job job(setup);
  job.ballast = 500'000;
  job.work = [](NodeId node, Rank, int) { return index(node) == 6 ? 10s : 1s; };
  EXPECT_THAT(job.run().moves, ElementsAre(Pair(6, Wish::retire)));
}

TEST(SlowRanks, OneThatIsSlowWhereverItRunsCostsOneSpare) {
  Job job(retiring_below_half());
  job.work = [](NodeId, Rank rank, int) { return rank == 5 ? 10s : 1s; };
  EXPECT_THAT(job.run().moves, ElementsAre(Pair(6, Wish::retire)));
}

TEST(SlowRanks, NoneIsBlamedWhileAllComputeForLongOrTakeTurnsToBeLast) {
  sim::Setup setup = retiring_below_half();
  setup.timeouts.hang = 5s;
  Job even(setup);
  even.work = [](NodeId, Rank rank, int) { return 20s + rank * 100ms; };
  EXPECT_THAT(even.run().log, IsEmpty());
  Job in_turn(setup);
  in_turn.work = [](NodeId, Rank rank, int step) { return step % 12 == rank ? 2s : 0s; };
  EXPECT_THAT(in_turn.run().log, IsEmpty());
}

TEST(SlowRanks, AHungOneIsReplacedAfterTheTimeout) {
  sim::Setup setup = with_spares();
  setup.ranks_per_node = 2;
  setup.timeouts.hang = 20s;
  Job job(setup);
  job.work = [](NodeId node, Rank rank, int step) {
    return index(node) == 6 && rank == 11 && step == 9 ? 100'000s : 1s;
  };
  EXPECT_EQ(job.run().results, Job(setup).run().results);
  EXPECT_THAT(job.log, Contains(HasSubstr("rank 11 has made no call for 2")));
  EXPECT_EQ(job.last_holder[11], 7U);
}

TEST(CheckpointClock, CountsLostTimeUntilItIsMadeUp) {
  sim::Setup setup = with_spares();
  setup.timeouts.checkpoint_window = 5s;
  Job job(setup);
  job.work = [](NodeId, Rank, int step) { return step == 5 ? 5s : 1s; };
  std::vector<long> behind;
  for (const auto when : {3s, 13s, 17s, 21s, 25s}) {
    job.simulation.after(
        when, [&] { behind.push_back(job.simulation.status(node_id(1))->behind.value() / 1s); });
  }
  job.run();
  EXPECT_THAT(behind, ElementsAre(0, 3, 2, 1, 0));
}

}  // namespace
}  // namespace gridcast
