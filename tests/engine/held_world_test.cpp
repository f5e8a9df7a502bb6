// What a node does while the world is held for a replay (engine/replay.hpp).
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kVictim = node_id(4);
constexpr int kTimesteps = 3;

// Each timestep computes and then sums. Only the first saves.
class HeldWorld : public testing::Test {
 protected:
  HeldWorld() {
    setup_.first_map.set_holders(Holders({node_id(2), node_id(5), node_id(8)}));
    setup_.timeouts.isolation = 30s;
  }

  void run() {
    simulation_.emplace(setup_, [this](sim::Process& process) { play(process); });
    simulation_->observe([this](NodeId node, const Event& event) {
      if (event.kind == EventKind::hung_rank) hung_.push_back(node);
      on_event_(node, event);
    });
    EXPECT_EQ(simulation_->run(), std::nullopt);
    EXPECT_EQ(finishers_, 6);
  }

  // The victim does this in place of its sum of that timestep.
  void die_in(int timestep) {
    before_sum_ = [=, this](sim::Process& process, Communicator& /*world*/, int step) {
      if (step != timestep || process.id().node != kVictim) return;
      simulation_->kill(kVictim);
      process.sleep(1s);
    };
  }

  sim::Setup setup_{.first_map = Map({3, 3}), .keeps_checkpoints = true};
  std::optional<sim::Simulation> simulation_;
  std::function<void(sim::Process&, Communicator&, int)> before_sum_ = [](auto&, auto&, int) {};
  sim::Observer on_event_ = [](NodeId, const Event&) {};
  Duration computing_ = 10ms;
  std::optional<Duration> deadline_;
  std::vector<Duration> newcomers_delays_;  // After their restores, in turn.
  std::vector<Error> failures_;
  std::vector<NodeId> hung_;

 private:
  Outcome timestep(sim::Process& process, Communicator& world, int& step) {
    Outcome outcome = world.begin_timestep({{"step", step}}, replayable);
    if (!outcome) return outcome;
    process.sleep(computing_);
    before_sum_(process, world, step);
    std::array total{step};
    world.set_deadline(deadline_);
    outcome = world.allreduce(total, total, Op::sum);
    world.set_deadline(std::nullopt);
    ++step;
    return outcome;
  }

  void play(sim::Process& process) try {
    Communicator world = process.join();
    int step = 0;
    const auto work = [&] {
      if (world.rejoined() && newcomers_ < newcomers_delays_.size())
        process.sleep(newcomers_delays_[newcomers_++]);
      Outcome outcome;
      while (outcome && step < kTimesteps) outcome = timestep(process, world, step);
      if (outcome) outcome = world.save({{"step", step}});
      if (!outcome && !needs_rejoin(outcome.error())) failures_.push_back(outcome.error());
      return outcome;
    };
    const Outcome end = world.survive([&] { return RankState{{"step", step}}; }, [] {}, work);
    if (end) ++finishers_;
    EXPECT_TRUE(end || needs_rejoin(end.error())) << end;
  } catch (const JoinError& error) {
    ADD_FAILURE() << error.what();
  }

  std::size_t newcomers_ = 0;
  int finishers_ = 0;
};

TEST_F(HeldWorld, LetsNoDeadlinePass) {
  deadline_ = 1s;
  newcomers_delays_ = {10s};
  die_in(1);
  run();
  EXPECT_THAT(failures_, testing::IsEmpty());
}

TEST_F(HeldWorld, DoesNotTakeANewcomerThatComputesAloneToHaveHung) {
  setup_.timeouts.hang = 5s;
  computing_ = 20s;
  die_in(1);
  run();
  EXPECT_THAT(hung_, testing::IsEmpty());
  EXPECT_THAT(failures_, testing::IsEmpty());
}

TEST_F(HeldWorld, PausesTheTimeoutForANewcomerThatIsSlowToStart) {
  setup_.timeouts.hang = 5s;
  newcomers_delays_ = {150s};
  die_in(1);
  run();
  EXPECT_THAT(hung_, testing::IsEmpty());
  EXPECT_THAT(failures_, testing::IsEmpty());
}

class HungNewcomer : public HeldWorld {
 protected:
  void expect_it_replaced_after(Duration limit, int timestep = 1) {
    setup_.patience = limit + 100s;
    newcomers_delays_ = {2 * limit};
    std::map<EventKind, Time> first;
    on_event_ = [&](NodeId, const Event& event) { first.emplace(event.kind, simulation_->now()); };
    die_in(timestep);
    run();
    ASSERT_THAT(hung_, testing::SizeIs(1));
    EXPECT_THAT(failures_, testing::IsEmpty());
    const std::chrono::duration<double> late =
        first.at(EventKind::hung_rank) - first.at(EventKind::held) - limit;
    EXPECT_NEAR(late.count(), 1, 1);  // The others tell each other once a second that they wait.
  }
};

TEST_F(HungNewcomer, IsReplacedAfterTenMinutes) {
  setup_.timeouts.hang = 5s;
  expect_it_replaced_after(10min);
}

TEST_F(HungNewcomer, IsReplacedAfterTheTimeoutIfThatIsLonger) {
  setup_.timeouts.hang = 12min;
  expect_it_replaced_after(12min);
}

TEST_F(HungNewcomer, GetsTwiceTheCheckpointsAgeMore) {
  setup_.timeouts.hang = 5s;
  computing_ = 4s;
  expect_it_replaced_after(10min + 2 * computing_, 0);
}

// The spares have no result yet as they report. The decision itself commits their first.
TEST_F(HeldWorld, GivesTheRanksToAListenerThoughTheirHomeIsBack) {
  bool is_summing = false;
  before_sum_ = [&](sim::Process& /*process*/, Communicator& /*world*/, int step) {
    is_summing = step == 0;
  };
  bool has_struck = false;
  on_event_ = [&](NodeId node, const Event& event) {
    if (!is_summing || event.kind != EventKind::committed || std::exchange(has_struck, true))
      return;
    simulation_->power_off(node);
    simulation_->after(100ms, [this, node] { simulation_->restart(node); });
  };
  run();
  EXPECT_TRUE(has_struck);
  EXPECT_THAT(failures_, testing::IsEmpty());
}

// It learns of the replay only as it begins a batch, so it asks to go back with no call open.
TEST_F(HeldWorld, TellsARankThatWaitsToGoBackOfItsEviction) {
  static constexpr NodeId kSleeper = node_id(7);  // Neither keeps the other's checkpoint.
  std::optional<Error> told;
  die_in(1);
  before_sum_ = [&, die = before_sum_](sim::Process& process, Communicator& world, int step) {
    die(process, world, step);
    if (step != 1 || process.id().node != kSleeper) return;
    process.sleep(1s);
    (void)world.statistics();
    simulation_->after(0s, [this] { simulation_->pause(kSleeper, 10s); });
    told = world.batch([] {}).error();
  };
  run();
  EXPECT_EQ(told, Error::evicted);
}

}  // namespace
}  // namespace gridcast
