// A replay mends what a restore mends, and its newcomer costs the others no deadline.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::IsEmpty;

constexpr Rank kVictim = 3;
constexpr int kRanks = 6;

// One rank's process. Its timesteps all save, and the victim dies in the second.
struct Life {
  sim::Process& process;
  Communicator world;
  std::function<void()> die;
  int step = 0;
  std::optional<Communicator> team;
  std::optional<Communicator> inner;

  bool is_doomed() const { return step == 1 && world.rank() == kVictim && !world.rejoined(); }
  Outcome find_team(int colour) {
    team = world.reopen("team");
    if (team) return {};
    const Split made = world.split("team", colour);
    team = made.communicator;
    return made.outcome;
  }
  Outcome sum() {
    std::array total{step};
    return world.allreduce(total, total, Op::sum);
  }
  Outcome compute_beside_a_sum(Duration computing) {
    std::array total{step};
    Request request = world.start(Communicator::typed(Collective::allreduce, total, total));
    for (; computing > 0s; computing -= 100ms) {
      process.sleep(100ms);
      (void)request.test();
    }
    return request.wait();
  }
};

class AReplay : public testing::Test {
 protected:
  using Part = std::function<Outcome(Life&)>;

  AReplay() { setup_.first_map.set_holders(Holders({node_id(2), node_id(5), node_id(8)})); }

  // Returns how each rank has ended.
  std::vector<Error> run(const Part& timestep) {
    std::vector<Error> ends;
    simulation_.emplace(setup_, [&](sim::Process& process) {
      process.checkpoints.timing.most_timesteps = 1;
      const auto die = [&] {
        process.sleep(1ms);
        simulation_->kill(process.id().node);
        process.sleep(1s);
      };
      Life life{process, process.join(), die};
      before_restore_(life);
      const auto state = [&] { return RankState{{"step", life.step}}; };
      const auto work = [&] {
        Outcome outcome = after_restore_(life);
        for (; outcome && life.step < 4; ++life.step) {
          outcome = life.world.begin_timestep(state(), replayable);
          if (outcome) outcome = timestep(life);
        }
        if (outcome) outcome = life.world.save(state());
        if (outcome) outcome = at_end_(life);
        if (!outcome) failures_.push_back(outcome.error());
        return outcome;
      };
      ends.push_back(life.world
                         .survive(
                             state, [] {}, work)
                         .error());
    });
    simulation_->observe(
        [](NodeId /*node*/, const Event& event) { EXPECT_NE(event.kind, EventKind::hung_rank); });
    EXPECT_EQ(simulation_->run(), std::nullopt);
    EXPECT_EQ(ends.size(), kRanks);
    return ends;
  }

  void expect_no_failure(const Part& timestep) {
    EXPECT_THAT(run(timestep), Each(Error::none));
    EXPECT_THAT(failures_, IsEmpty());
  }

  sim::Setup setup_{.first_map = Map({3, 3}), .keeps_checkpoints = true};
  std::function<void(Life&)> before_restore_ = [](Life& /*life*/) {};
  Part after_restore_ = [](Life& /*life*/) { return Outcome(); };
  Part at_end_ = after_restore_;
  std::optional<sim::Simulation> simulation_;
  std::vector<Error> failures_;
};

Outcome leave_team_and_die(Life& life) {
  if (life.is_doomed()) {
    life.team.value().leave();
    life.die();
  }
  return life.sum();
}

Outcome only_die(Life& life) {
  if (life.is_doomed()) life.die();
  return life.sum();
}

TEST_F(AReplay, TakesBackWhatARankLeftAsItDied) {
  after_restore_ = [](Life& life) { return life.find_team(0); };
  at_end_ = [](Life& life) {
    EXPECT_TRUE(life.world.reopen("team"));
    return life.team.value().barrier();
  };
  expect_no_failure(leave_team_and_die);
}

TEST_F(AReplay, LetsMessagesComeFromARankThatLeftAsItDied) {
  after_restore_ = [this](Life& life) {
    const Outcome outcome = life.find_team(life.world.rank() % 3);
    if (life.world.rank() == kVictim) life.process.sleep(1s);  // So that its peer waits.
    return outcome && life.step == 0 ? at_end_(life) : outcome;
  };
  at_end_ = [](Life& life) {
    std::array word{1};
    if (life.world.rank() == kVictim) return life.team.value().send(word, 0);
    return life.world.rank() == 0 ? life.team.value().receive(word, 1) : Outcome();
  };
  expect_no_failure(leave_team_and_die);
}

TEST_F(AReplay, KeepsASurvivorsDropThoughTheDeadRanksWasEarlier) {
  after_restore_ = [](Life& life) { return life.find_team(0); };
  at_end_ = [](Life& life) {
    EXPECT_FALSE(life.world.reopen("team"));
    return Outcome();
  };
  expect_no_failure([](Life& life) {
    if (life.step == 1 && life.world.rank() == 0) {
      life.process.sleep(500us);
      life.team.value().leave();
    }
    return leave_team_and_die(life);
  });
}

TEST_F(AReplay, GivesBackWhatTheNewcomerLeftBeforeItsRestore) {
  after_restore_ = [](Life& life) { return life.find_team(0); };
  before_restore_ = [](Life& life) {
    life.process.sleep(1s);
    if (std::optional<Communicator> team = life.world.reopen("team")) team->leave();
  };
  at_end_ = [](Life& life) { return life.team.value().barrier(); };
  expect_no_failure(only_die);
}

TEST_F(AReplay, AnswersTheSplitOfARankThatWasLeftOut) {
  after_restore_ = [](Life& life) { return life.find_team(life.world.rank() == kVictim ? -1 : 0); };
  expect_no_failure(only_die);
}

// The restore closes "team", which has been regrouped. The split of its first teams stands.
TEST_F(AReplay, OrARestoreAnswersANestedSplitThoughItsParentIsMadeAgain) {
  after_restore_ = [](Life& life) {
    life.inner = life.world.reopen("team/inner");
    Outcome outcome = life.find_team(life.world.rank() / 3);
    if (!outcome || life.inner) return outcome;
    const Split made = life.team.value().split("inner", life.team->rank() == 2 ? -1 : 0);
    life.inner = made.communicator;
    return made.outcome;
  };
  const auto regroup_and_die = [](Life& life) {
    const Outcome outcome =
        life.step == 1 ? life.world.split("team", life.world.rank() % 2).outcome : Outcome();
    return outcome ? only_die(life) : outcome;
  };
  EXPECT_THAT(run(regroup_and_die), Each(Error::none));
}

Outcome overlap(Life& life) {
  life.process.sleep(4s);
  if (life.is_doomed()) life.die();
  Outcome outcome = life.compute_beside_a_sum(8s);
  if (outcome) outcome = life.compute_beside_a_sum(1s);
  return outcome ? life.sum() : outcome;
}

Outcome set_deadline(Life& life) {
  life.world.set_deadline(2s);
  return {};
}

TEST_F(AReplay, CostsNoDeadlineOfSurvivorsThatComputedBesideARequest) {
  after_restore_ = set_deadline;
  expect_no_failure(overlap);
}

TEST_F(AReplay, CostsNoDeadlineOfSurvivorsThatWereFarIntoABatch) {
  after_restore_ = set_deadline;
  expect_no_failure([](Life& life) {
    const Rank mate = life.world.rank() ^ 1;
    const Pattern pairs{"pairs", {{mate, 1}}, {{mate, 1}}};
    return life.world.batch([&] {
      for (int turn = 0; turn < 40; ++turn) {
        if (turn == 35 && life.is_doomed()) life.die();
        life.process.sleep(100ms);
        const std::array own{turn};
        std::array other{0};
        if (!life.world.exchange(pairs, own, other)) return;
      }
    });
  });
}

TEST_F(AReplay, LetsNoSurvivorsLeadPassForAHangOfTheNewcomer) {
  setup_.timeouts.hang = 5s;
  expect_no_failure([](Life& life) {
    life.process.sleep(20s);
    if (life.is_doomed()) life.die();
    const Outcome outcome = life.compute_beside_a_sum(20s);
    return outcome ? life.sum() : outcome;
  });
}

class ALateRank : public AReplay, public testing::WithParamInterface<Rank> {};

// A survivor is found by the newcomer's deadline, and the newcomer by theirs once it is in step.
TEST_P(ALateRank, StillMissesItsDeadlineAfterAReplay) {
  after_restore_ = set_deadline;
  const auto timestep = [](Life& life) {
    if (life.is_doomed()) life.die();
    Outcome outcome = life.compute_beside_a_sum(1s);
    if (outcome && GetParam() == kVictim) outcome = life.sum();
    if (life.step == 1 && life.world.rank() == GetParam()) life.process.sleep(5s);
    return outcome ? life.sum() : outcome;
  };
  EXPECT_THAT(run(timestep), Each(Error::deadline_missed));
}

INSTANTIATE_TEST_SUITE_P(SurvivorOrNewcomer, ALateRank, testing::Values(0, kVictim));

}  // namespace
}  // namespace gridcast
