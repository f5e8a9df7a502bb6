// How finish() ends a job, wherever a death falls.
#include <gmock/gmock.h>

#include <set>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

enum class Repair : std::uint8_t { by_a_spare, by_a_restart };

// Each process empties its rank's result as it starts, and writes it after a sum that follows the
// last save. One node dies at the given event of the job's end.
class JobThatFinishes {
 public:
  JobThatFinishes(Repair repair, Slot slots)
      : repair_(repair),
        simulation_(setup(repair, slots), [this](sim::Process& it) { play(it); }) {}

  // Returns false if the job has too few events for the death.
  bool run(NodeId victim, int event) {
    simulation_.observe([&](NodeId /*node*/, const Event& /*what*/) {
      if (is_ending_ && event-- == 0) strike(victim);
    });
    EXPECT_EQ(simulation_.run(), std::nullopt);
    EXPECT_EQ(std::ssize(results_), ranks_);
    for (const auto& [rank, sum] : results_) EXPECT_EQ(sum, ranks_ * (ranks_ - 1) / 2) << rank;
    EXPECT_GE(std::ssize(finishers_), ranks_ - ranks_ / 6);
    return event < 0;
  }
  bool went_back() const { return works_ > ranks_; }

 private:
  static sim::Setup setup(Repair repair, Slot slots) {
    sim::Setup made{.first_map = Map({2, 4}), .ranks_per_node = slots, .keeps_checkpoints = true};
    if (repair == Repair::by_a_spare) made.first_map.set_holders(Holders({NodeId{3}, NodeId{7}}));
    return made;
  }

  void strike(NodeId victim) {
    simulation_.kill(victim);
    if (repair_ == Repair::by_a_restart) simulation_.restart(victim);
  }

  void play(sim::Process& process) try {
    Communicator world = process.join();
    EXPECT_THAT(finishers_, testing::IsEmpty());
    ranks_ = world.size();
    results_.erase(world.rank());
    std::array<int, 1> mine{};
    const auto work = [&] {
      ++works_;
      std::array<int, 1> sum{};
      Outcome summed = world.allreduce(mine, sum, Op::sum);
      is_ending_ = true;
      if (summed) results_[world.rank()] = sum[0];
      return summed;
    };
    const auto state = [&] { return RankState{{"mine", mine}}; };
    const auto begin = [&] { mine[0] = world.rank(); };
    const Outcome outcome = world.survive(state, begin, work);
    ASSERT_TRUE(outcome) << outcome;
    finishers_.insert(world.rank());
    EXPECT_EQ(outcome.collective(), Collective::finish);
    EXPECT_EQ(world.barrier().error(), Error::evicted);
    EXPECT_FALSE(world.stopped());
  } catch (const JoinError&) {
    EXPECT_GT(process.incarnation(), 0);
  }

  Repair repair_;
  int ranks_ = 0;
  int works_ = 0;
  bool is_ending_ = false;
  std::map<Rank, int> results_;
  std::set<Rank> finishers_;
  sim::Simulation simulation_;
};

TEST(Finish, EveryResultIsWrittenWhereverADeathFallsAtTheEnd) {
  for (const Repair repair : {Repair::by_a_spare, Repair::by_a_restart}) {
    for (const auto& [victim, slots] : {std::pair(0U, 1U), std::pair(5U, 2U), std::pair(6U, 1U)}) {
      std::set<bool> went_back;
      for (int event = 0;; ++event) {
        SCOPED_TRACE(testing::Message() << "node " << victim << " at event " << event);
        JobThatFinishes job(repair, slots);
        if (!job.run(node_id(victim), event)) break;
        went_back.insert(job.went_back());
      }
      EXPECT_THAT(went_back, testing::ElementsAre(false, true));
    }
  }
}

// The request meets its other member's leaving, which must not cut the job short: the commit may
// have yet to reach distant ranks.
TEST(Finish, SucceedsOnAllThoughARequestIsStillOpen) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    sim::Setup setup{
        .first_map = Map({8, 8}), .keeps_checkpoints = true, .seed = seed, .delay = 2ms};
    setup.warn = [](std::string_view text) { ADD_FAILURE() << text; };
    simulate(setup, [&](Communicator& world) {
      Communicator pair = world.split("pair", world.rank() / 2).communicator.value();
      std::optional<Request> open;
      if (pair.rank() == Rank(seed % 2)) open = pair.start({});
      const Outcome end = world.finish();
      EXPECT_TRUE(end) << end << " with seed " << seed;
      EXPECT_FALSE(open && open->wait());
    });
  }
}

TEST(Finish, NeedsNoCheckpointsAndTellsOfADeathLikeAnyCall) {
  int finishers = 0;
  sim::Simulation simulation({.first_map = Map({2, 2})}, [&](sim::Process& process) {
    Communicator world = process.join();
    if (world.rank() == 3) process.sleep(1h);
    EXPECT_THAT(world.finish().left(), testing::ElementsAre(3));
    finishers += world.finish() ? 1 : 0;
  });
  simulation.after(5s, [&] { simulation.kill(NodeId{3}); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finishers, 3);
}

TEST(Finish, AWrongCallOfItEndsNothing) {
  simulate({.first_map = Map({2, 2}), .keeps_checkpoints = true}, [](Communicator& world) {
    Communicator rows = world.split_rows().communicator.value();
    EXPECT_EQ(rows.finish().error(), Error::refused);
    EXPECT_EQ(world.batch([&] { (void)world.finish(); }).error(), Error::refused);
    const Outcome alone = world.rank() == 1 ? world.finish() : world.barrier();
    EXPECT_EQ(alone.error(), Error::mismatch);
    EXPECT_THAT(alone.culprits(), testing::ElementsAre(1));
    EXPECT_TRUE(rows.barrier());
    EXPECT_TRUE(world.finish());
  });
}

}  // namespace
}  // namespace gridcast
