// begin_timestep(): when it saves, and when it is refused.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

// Six ranks and two spares, whose saves take half a second.
class TimedJob {
 public:
  // Returns the timesteps before which it saved, which must be the same on all ranks.
  std::vector<int> saves(int timesteps) {
    simulation.emplace(setup(),
                       [this, timesteps](sim::Process& process) { play(process, timesteps); });
    EXPECT_EQ(simulation->run(), std::nullopt);
    std::vector<int> steps;
    for (const auto& [sequence, begun] : begun_) {
      if (begun.second) steps.push_back(begun.first);
    }
    return steps;
  }

  checkpoint::SaveTiming timing;
  std::function<Duration(Rank, int)> work = [](Rank /*rank*/, int /*step*/) { return 1s; };
  std::map<int, std::function<void()>> in_timestep;  // Each happens once, as rank 0 begins to work.
  std::vector<int> restored;                         // On rank 0.
  // In each timestep. With any, the timesteps are replayable.
  std::size_t bytes_to_broadcast = 0;
  engine::Memory* memory = nullptr;
  std::vector<int> moved_at;
  std::optional<sim::Simulation> simulation;

 private:
  sim::Setup setup() const {
    sim::Setup made{.first_map = Map({2, 4}), .keeps_checkpoints = true, .memory = memory};
    made.speed.bytes_per_second = 1e6;
    made.first_map.set_holders(Holders({NodeId{3}, NodeId{7}}));
    return made;
  }

  void play(sim::Process& process, int timesteps) {
    process.checkpoints.timing = timing;
    Communicator world = process.join();
    int step = 0;
    std::vector<char> field(500'000);
    std::vector<char> shared(bytes_to_broadcast);
    const auto state = [&] { return RankState{{"step", step}, {"field", field}}; };
    const auto go_on = [&] {
      if (world.rank() == 0) restored.push_back(step);
      for (; step < timesteps; ++step) {
        Outcome outcome =
            world.begin_timestep(state(), shared.empty() ? Timestep::ordinary : replayable);
        if (outcome || outcome.saved()) {
          const std::pair begun(step, outcome.saved());
          EXPECT_EQ(begun_.try_emplace(outcome.sequence(), begun).first->second, begun);
        }
        EXPECT_EQ(outcome.collective(), Collective::begin_timestep);
        if (!outcome) return outcome;
        if (world.rank() == 0 && in_timestep.contains(step)) in_timestep.extract(step).mapped()();
        process.sleep(work(world.rank(), step));
        if (!shared.empty()) outcome = world.broadcast(shared, 0);
        if (!outcome) return outcome;
      }
      return shared.empty() ? Outcome() : world.save(state());
    };
    const Outcome end = world.survive(
        state, [] {}, go_on);
    EXPECT_TRUE(end || end.error() == Error::moved) << end;
    if (!end) moved_at.push_back(step);
  }

  std::map<Sequence, std::pair<int, bool>> begun_;
};

// The square root of 2 x 0.5 s x 15 minutes is 30 s.
TEST(TimedSaves, WithNoSettingComeAsOftenAsWastesLeast) {
  EXPECT_THAT(TimedJob().saves(70), ElementsAre(31, 63));
}

TEST(TimedSaves, ComeAtLeastAsOftenAsTheSettingSays) {
  TimedJob job;
  job.timing.most_timesteps = 4;
  EXPECT_THAT(job.saves(14), ElementsAre(4, 8, 12));
}

TEST(TimedSaves, TakeAllTheSlackOfAJobThatIsOnTime) {
  TimedJob roomy;
  roomy.timing.window = 2s;
  EXPECT_THAT(roomy.saves(5), ElementsAre(1, 2, 3, 4));
  TimedJob tight;
  tight.timing.window = 1170ms;
  EXPECT_THAT(tight.saves(11), ElementsAre(1, 4, 7, 10));
}

TEST(TimedSaves, GoByTheSlowestRankOfEachTimestep) {
  TimedJob job;
  job.timing.window = 1170ms;
  job.work = [](Rank rank, int step) { return rank == step % 6 ? 1s : 0s; };
  EXPECT_THAT(job.saves(11), ElementsAre(1, 4, 7, 10));
}

TEST(TimedSaves, LeaveAThirdOfTheSlackToAJobThatIsBehind) {
  TimedJob job;
  job.timing.window = 1300ms;
  job.work = [](Rank /*rank*/, int step) { return step == 0 ? 20s : 1s; };
  EXPECT_THAT(job.saves(12), ElementsAre(4, 7, 10));
}

TEST(TimedSaves, AreRareInAJobThatHasNoSlack) {
  TimedJob job;
  job.timing.window = 800ms;
  EXPECT_THAT(job.saves(40), ElementsAre(31));
}

// It is then behind by the timestep that it lost, and by the restore.
TEST(TimedSaves, WaitAfterADeathUntilSomeTimeIsMadeUp) {
  TimedJob job;
  job.timing.window = 1600ms;
  job.in_timestep[2] = [&] { job.simulation->kill(NodeId{5}); };
  EXPECT_THAT(job.saves(6), ElementsAre(1, 2, 4));
  EXPECT_THAT(job.restored, ElementsAre(0, 2));
}

TEST(TimedSaves, ComeInTheEndThoughEachDeathIsSoonerThanTheNextSave) {
  TimedJob job;
  std::function<void()> strike = [&] {
    job.simulation->kill(NodeId{5});
    job.simulation->restart(NodeId{5});
    if (job.restored.back() == 0) job.in_timestep[12] = strike;
  };
  job.in_timestep[12] = strike;
  job.saves(20);
  EXPECT_GT(job.restored.back(), 0);
  EXPECT_LE(job.restored.size(), 6U);
}

TEST(TimedSaves, ComeAtOnceForAMoveAndNoTimestepIsMadeTwice) {
  TimedJob job;
  job.in_timestep[2] = [&] { job.simulation->retire(NodeId{5}); };
  EXPECT_THAT(job.saves(8), ElementsAre(3));
  EXPECT_THAT(job.restored, ElementsAre(0, 3));
}

TEST(TimedSaves, ComeOnlyOnceForAMoveThatHasNoSpare) {
  TimedJob job;
  job.in_timestep[0] = [&] { job.simulation->kill(NodeId{3}); };
  job.in_timestep[1] = [&] { job.simulation->kill(NodeId{7}); };
  job.in_timestep[4] = [&] { job.simulation->retire(NodeId{5}); };
  EXPECT_THAT(job.saves(12), ElementsAre(5));
  EXPECT_THAT(job.restored, ElementsAre(0));
}

TEST(TimedSaves, ComeBeforeTheRecordOutgrowsWhatASpareHasRoomFor) {
  struct SmallRoom final : engine::LocalMemory {
    std::size_t room_for_record(std::size_t /*held*/) const override { return 2'000'000; }
  } small;
  TimedJob roomy;
  roomy.bytes_to_broadcast = 600'000;
  EXPECT_THAT(roomy.saves(8), ElementsAre(0));
  TimedJob tight;
  tight.bytes_to_broadcast = 600'000;
  tight.memory = &small;
  tight.in_timestep[5] = [&] { tight.simulation->kill(NodeId{5}); };
  EXPECT_THAT(tight.saves(8), ElementsAre(0, 3, 6));
  EXPECT_THAT(tight.restored, ElementsAre(0));
}

// A save takes 0.5 s, and each timestep makes up 0.3 s.
TEST(TimedSaves, WaitWhileAJobIsBehindUntilAReplayWouldRedoTwoSavesTime) {
  TimedJob job;
  job.bytes_to_broadcast = 1'000'000;
  job.timing.window = 1500ms;
  job.work = [](Rank /*rank*/, int step) { return step == 0 ? 20s : 120ms; };
  const std::vector<int> saves = job.saves(24);
  ASSERT_GE(saves.size(), 3U);
  EXPECT_EQ(saves[2] - saves[1], 9);
}

TEST(TimedSaves, LetRanksGoHomeOnlyOnceTheJobHasCaughtUp) {
  TimedJob job;
  job.timing.window = 1600ms;
  job.work = [](Rank /*rank*/, int step) { return step == 3 ? 6s : 1s; };
  job.in_timestep[1] = [&] { job.simulation->kill(NodeId{5}); };
  job.in_timestep[3] = [&] { job.simulation->restart(NodeId{5}); };
  const std::vector<int> saves = job.saves(40);
  ASSERT_EQ(job.moved_at.size(), 1U);
  EXPECT_GT(job.moved_at.front(), 12);
  EXPECT_LT(*std::ranges::upper_bound(saves, 3), job.moved_at.front());
}

// No timestep makes up any time, so going home need not wait for that.
TEST(TimedSaves, LetNoRanksGoHomeInTheTimestepOfAnotherDeath) {
  TimedJob job;
  job.bytes_to_broadcast = 1000;
  job.timing = {.window = 900ms, .most_timesteps = 4};
  job.in_timestep[1] = [&] { job.simulation->kill(NodeId{5}); };
  job.in_timestep[5] = [&] { job.simulation->restart(NodeId{5}); };
  job.in_timestep[7] = [&] { job.simulation->kill(NodeId{2}); };
  EXPECT_THAT(job.saves(14), ElementsAre(0, 4, 8, 12));
  EXPECT_THAT(job.moved_at, ElementsAre(12));
}

// Nearly all the time is spent in the broadcast, which no newcomer would wait for.
TEST(TimedSaves, StayRareAfterADeathThatWasReplayed) {
  TimedJob job;
  job.bytes_to_broadcast = 1'000'000;
  job.work = [](Rank /*rank*/, int /*step*/) { return 0s; };
  job.in_timestep[25] = [&] { job.simulation->kill(NodeId{5}); };
  EXPECT_THAT(job.saves(40), ElementsAre(0));
}

// The other spare has come since the last save, so a second death would send all back.
TEST(TimedSaves, ComeAsWithoutReplayOnceNoSpareHasTheWholeRecord) {
  TimedJob job;
  job.bytes_to_broadcast = 1'000'000;
  job.work = [](Rank /*rank*/, int /*step*/) { return 0s; };
  job.in_timestep[1] = [&] { job.simulation->kill(NodeId{3}); };
  job.in_timestep[3] = [&] { job.simulation->restart(NodeId{3}); };
  job.in_timestep[5] = [&] { job.simulation->kill(NodeId{5}); };
  job.in_timestep[36] = [&] { job.simulation->kill(NodeId{2}); };
  EXPECT_LE(job.saves(40).at(1), 36);
  EXPECT_THAT(job.restored, ElementsAre(0));
}

// The program gets a state that is saved, so that no save is due.
void with_a_checkpoint(const std::function<void(Communicator&, const RankState&)>& program) {
  simulate({.first_map = Map({2, 2}), .keeps_checkpoints = true}, [&](Communicator& world) {
    int step = 0;
    const RankState state{{"step", step}};
    EXPECT_TRUE(world.begin_timestep(state).saved());
    program(world, state);
    const Outcome next = world.begin_timestep(state);
    EXPECT_TRUE(next && !next.saved()) << next;
  });
}

void expect_refusal(const Outcome& outcome, const std::string& reason) {
  EXPECT_EQ(outcome.error(), Error::refused);
  EXPECT_THAT(outcome.reason(), HasSubstr(reason));
  EXPECT_FALSE(outcome.saved());
}

TEST(BeginTimestep, IsRefusedOnAllWhileOneRankHasYetToWaitForARequest) {
  with_a_checkpoint([](Communicator& world, const RankState& state) {
    Communicator rows = world.split_rows().communicator.value();
    for (int kind = 0; kind < 3; ++kind) {
      Request request = kind == 0 ? world.start_save(state) : (kind == 1 ? world : rows).start({});
      EXPECT_TRUE(world.rank() == 2 || request.wait());
      EXPECT_TRUE(world.barrier());  // The request has its outcome by now.
      for (int attempt = 0; attempt < 2; ++attempt) {
        const Outcome outcome = world.begin_timestep(state);
        expect_refusal(outcome, "while a request is open");
        EXPECT_THAT(outcome.culprits(), ElementsAre(2));
      }
      EXPECT_EQ(request.wait().saved(), kind == 0);
    }
    const Request dropped = world.start({});
    EXPECT_TRUE(world.barrier());
  });
}

TEST(BeginTimestep, IsRefusedInABatchOnAnotherCommunicatorAndWithAWrongState) {
  with_a_checkpoint([](Communicator& world, const RankState& state) {
    expect_refusal(world.batch([&] { (void)world.begin_timestep(state); }), "inside a batch");
    Communicator rows = world.split_rows().communicator.value();
    EXPECT_EQ(rows.batch([&] { (void)world.begin_timestep(state); }).error(), Error::refused);
    expect_refusal(rows.begin_timestep(state), "on the world");
    int value = 0;
    const RankState twice{{"value", value}, {"value", value}};
    expect_refusal(world.begin_timestep(world.rank() == 1 ? twice : state), "two parts");
    const Outcome mixed = world.rank() == 1 ? world.save(state) : world.begin_timestep(state);
    EXPECT_EQ(mixed.error(), Error::mismatch);
  });
}

TEST(BeginTimestep, IsRefusedOnAllThoughOnlyOneRowIsInABatch) {
  with_a_checkpoint([](Communicator& world, const RankState& state) {
    Communicator rows = world.split_rows().communicator.value();
    Outcome outcome;
    const auto begin = [&] { outcome = world.begin_timestep(state); };
    if (world.rank() < 2) {
      EXPECT_EQ(rows.batch(begin).error(), Error::refused);
    } else {
      begin();
    }
    expect_refusal(outcome, "inside a batch");
    EXPECT_THAT(outcome.culprits(), ElementsAre(0, 1));
  });
}

TEST(BeginTimestep, IsRefusedInAJobWithoutCheckpoints) {
  simulate({.first_map = Map({2, 2})}, [](Communicator& world) {
    expect_refusal(world.begin_timestep({}, replayable), "keeps no checkpoints");
    EXPECT_TRUE(world.finish());
  });
}

TEST(AReplayableTimestep, RefusesFinishUntilASaveARestoreOrAnOrdinaryTimestep) {
  for (int ending = 0; ending < 4; ++ending) {
    simulate({.first_map = Map({2, 2}), .keeps_checkpoints = true}, [&](Communicator& world) {
      int step = 0;
      const RankState state{{"step", step}};
      EXPECT_TRUE(world.begin_timestep(state, world.rank() == 3 ? replayable : Timestep::ordinary));
      EXPECT_TRUE(world.flush());
      const Outcome refused = world.finish();
      expect_refusal(refused, "declared replayable");
      EXPECT_THAT(refused.culprits(), ElementsAre(3));
      EXPECT_TRUE(ending == 0   ? world.save(state)
                  : ending == 1 ? world.start_save(state).wait()
                  : ending == 2 ? world.restore(state)
                                : world.begin_timestep(state));
      EXPECT_TRUE(world.finish());
    });
  }
}

}  // namespace
}  // namespace gridcast
