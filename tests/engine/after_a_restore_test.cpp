// Survivors and newcomers must go on alike from a restore.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

// Restarts node 4 in each second of the program in turn, and then node 0 likewise.
void with_a_death_in_each_of(int seconds,
                             const std::function<void(Communicator&, sim::Process&)>& program) {
  for (const std::size_t node : {4, 0}) {
    for (int second = 0; second < seconds; ++second) {
      SCOPED_TRACE(testing::Message() << "node " << node << " dies in second " << second);
      int finished = 0;
      sim::Simulation simulation({.first_map = Map({2, 3}), .keeps_checkpoints = true},
                                 [&](sim::Process& process) {
                                   Communicator world = process.join();
                                   program(world, process);
                                   ++finished;
                                 });
      simulation.after(second * 1s + 500ms, [&] { simulation.restart(node_id(node)); });
      EXPECT_EQ(simulation.run(), std::nullopt);
      EXPECT_EQ(finished, 6);
    }
  }
}

// The loop of docs/checkpoints.md. It returns how often it has restored.
int loop(Communicator& world, const RankState& state, const std::function<Outcome()>& model) {
  for (int tries = 1;; ++tries) {
    Outcome outcome = world.restore(state);
    if (outcome.error() == Error::no_checkpoint) outcome = world.start_over(state);
    EXPECT_TRUE(outcome) << outcome;
    if (outcome) outcome = model();
    if (outcome.error() == Error::restore_needed && tries < 9) continue;
    EXPECT_TRUE(outcome) << outcome;
    return tries;
  }
}

Outcome expect_all_to_have(Communicator& all, int value) {
  std::array most = {value, -value};
  Outcome outcome = all.allreduce(most, most, Op::max);
  EXPECT_TRUE(!outcome || most[0] == -most[1]);
  return outcome;
}

enum class Next : std::uint8_t { sum, save, start_save, flush, batch, split, restore };

Outcome make(Next call, Communicator& world, const RankState& state) {
  if (call == Next::save) return world.save(state);
  if (call == Next::start_save) return world.start_save(state).wait();
  if (call == Next::flush) return world.flush();
  if (call == Next::batch) return world.batch([&] { world.barrier().error(); });
  if (call == Next::split) return world.split_rows().outcome;
  return call == Next::restore ? world.restore(state) : world.barrier();
}

TEST(GoingBack, ADeathJustBeforeItIsToldBeforeAnyResult) {
  for (const Next next : {Next::sum, Next::save, Next::start_save, Next::flush, Next::batch,
                          Next::split, Next::restore}) {
    with_a_death_in_each_of(1, [&](Communicator& world, sim::Process& process) {
      int timestep = 8;
      int height = 0;
      const RankState state{{"timestep", timestep}, {"height", height}};
      loop(world, state, [&] {
        height += timestep;
        process.sleep(1s);
        Outcome outcome = world.restore(state);
        timestep /= 2;
        if (outcome) outcome = make(next, world, state);
        return outcome ? expect_all_to_have(world, timestep) : outcome;
      });
    });
  }
}

TEST(GoingBack, RanksThatBeginEachTrialWithARestoreDoNotTakeTurnsToHideADeath) {
  with_a_death_in_each_of(3, [](Communicator& world, sim::Process& process) {
    int height = 0;
    const RankState state{{"height", height}};
    loop(world, state, [&] {
      for (int trial = 1;; ++trial) {
        process.sleep(1s);
        Outcome outcome = world.restore(state);
        if (outcome) outcome = expect_all_to_have(world, height += trial);
        if (!outcome || trial == 3) return outcome;
      }
    });
  });
}

TEST(GoingBack, ADeathFailsEvenARestoreThatHasNothingToUndo) {
  with_a_death_in_each_of(1, [](Communicator& world, sim::Process& process) {
    int step = 0;
    const RankState state{{"step", step}};
    EXPECT_TRUE(world.rejoined() || world.save(state));
    process.sleep(1s);
    if (!world.rejoined()) {
      EXPECT_EQ(world.restore(state).error(), Error::restore_needed);
    }
    EXPECT_TRUE(world.restore(state));
    ++step;
    EXPECT_TRUE(world.save(state));
    EXPECT_TRUE(world.flush());
    EXPECT_TRUE(world.barrier());
  });
}

// What a newcomer's last call gives. The dead rank gave 1, and died after that call.
struct LastSum {
  std::optional<Error> error;
  double result = 0;
};

LastSum last_sum(Shape shape, std::size_t victim, Op op, double input, bool finishes) {
  LastSum newcomers;
  sim::Setup setup{.first_map = Map(shape), .keeps_checkpoints = true};
  setup.forwarding = Forwarding::port;
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    const bool is_victim = world.rank() == static_cast<Rank>(victim);
    int step = 0;
    loop(world, {{"step", step}}, [&] {
      if (Outcome flushed = world.flush(); !flushed) return flushed;
      std::array own{world.rejoined() ? input : is_victim ? 1 : 0.25};
      const Error error = world.allreduce(own, own, op).error();
      if (world.rejoined()) newcomers = {error, own[0]};
      if (is_victim) process.sleep(2s);
      return finishes ? world.finish() : Outcome();
    });
  });
  simulation.after(1s, [&] { simulation.restart(node_id(victim)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  return newcomers;
}

// The first two grids commit by rounds, and the last by its trees.
TEST(ALastSum, IsMadeAnewByAllBeforeFinishAndNeverRepeatedByRanksThatHaveLeft) {
  for (const Shape shape : {Shape{2, 2}, Shape{2, 3}, Shape{5, 6}}) {
    for (const std::size_t victim : {0, 3}) {
      for (const auto& [op, input] : {std::pair(Op::max, 1), std::pair(Op::sum, 1),
                                      std::pair(Op::max, 2), std::pair(Op::sum, 2)}) {
        EXPECT_EQ(last_sum(shape, victim, op, input, false).error, Error::mismatch);
        const LastSum again = last_sum(shape, victim, op, input, true);
        EXPECT_EQ(again.error, Error::none);
        EXPECT_EQ(again.result, input + (op == Op::sum ? 0.25 * double(shape.size() - 1) : 0));
      }
    }
  }
}

using Part = std::optional<Communicator>;

// Then a barrier on the part, a second later.
Outcome reopen_or_split(Communicator& parent, sim::Process& process, Part& part, int colour) {
  part = parent.reopen("part");
  if (!part) {
    Split split = parent.split("part", colour);
    if (!split.outcome) return split.outcome;
    part = split.communicator;
  }
  EXPECT_EQ(part.has_value(), colour >= 0);
  process.sleep(1s);
  if (Outcome outcome = parent.barrier(); !outcome || !part) return outcome;
  process.sleep(1s);
  return part->barrier();
}

enum class Habit : std::uint8_t { keeps_it, drops_it, drops_it_late, closes_it };

void check(Habit habit, bool in_each_step, int (*colour_of)(Rank)) {
  with_a_death_in_each_of(5, [&](Communicator& world, sim::Process& process) {
    int step = 0;
    Part kept;
    loop(world, {{"step", step}}, [&] {
      if (habit == Habit::drops_it_late) kept.reset();
      Part part;
      Outcome outcome = world.barrier();
      for (bool needs_it = true; outcome && step < 3; needs_it = in_each_step) {
        if (needs_it) outcome = reopen_or_split(world, process, part, colour_of(world.rank()));
        if (habit == Habit::keeps_it) kept = part;
        if (habit == Habit::closes_it && part) part->leave();
        if (in_each_step) part.reset();
        process.sleep(1s);
        if (outcome) outcome = world.save({{"step", ++step}});
      }
      if (habit == Habit::drops_it_late) kept = part;
      return outcome;
    });
  });
}

void check_all_habits(int (*colour_of)(Rank)) {
  for (const Habit habit :
       {Habit::keeps_it, Habit::drops_it, Habit::drops_it_late, Habit::closes_it}) {
    for (const bool in_each_step : {false, true}) {
      // The rank that is left out would split alone in the second step, even with no death.
      if (habit == Habit::keeps_it && in_each_step && colour_of(0) < 0) continue;
      SCOPED_TRACE(testing::Message() << "habit " << int(habit) << ", " << in_each_step);
      check(habit, in_each_step, colour_of);
    }
  }
}

TEST(ReopenOrSplit, OutlivesADeathWithAPartForEachRow) {
  check_all_habits([](Rank rank) { return rank / 3; });
}

TEST(ReopenOrSplit, OutlivesADeathWithAPartForEachNode) {
  check_all_habits([](Rank rank) { return rank; });
}

TEST(ReopenOrSplit, OutlivesADeathWithARankLeftOut) {
  check_all_habits([](Rank rank) { return rank == 0 ? -1 : 0; });
}

// The teams change in every step, and a started save is waited for only after the next change.
Outcome change_teams(Communicator& world, sim::Process& process, Part& team, int& step) {
  Outcome outcome = reopen_or_split(world, process, team, world.rank() / (step % 3 + 1));
  std::optional<Request> save;
  while (outcome && step < 6) {
    EXPECT_EQ(team.value().size(), step % 3 + 1);
    process.sleep(1s);
    ++step;
    Split split = world.split("part", world.rank() / (step % 3 + 1));
    outcome = split.outcome;
    if (outcome) team = split.communicator;
    if (save) save->wait().error();
    if (outcome && step % 2 == 0) save = world.start_save({{"step", step}});
  }
  return outcome && save ? save->wait() : outcome;
}

TEST(ReopenOrSplit, GivesNoSplitOfALaterStep) {
  with_a_death_in_each_of(8, [](Communicator& world, sim::Process& process) {
    int step = 0;
    Part team;
    loop(world, {{"step", step}}, [&] { return change_teams(world, process, team, step); });
  });
}

// Ranks 0 and 4 are a parent of their own. Rank 4 dies first, so it has not seen the first split
// that it must compare the second with. It is the only one to know both when rank 0 dies.
void check_two_deaths(int colour_of_four, bool changes) {
  int finished = 0;
  const auto program = [&](sim::Process& process) {
    Communicator world = process.join();
    const Rank rank = world.rank();
    Part pair =
        world.rejoined() ? world.reopen("pair") : world.split("pair", rank % 4).communicator;
    const int colour = rank == 4 ? colour_of_four : 0;
    int step = 0;
    Part team;
    loop(world, {{"step", step}}, [&] {
      if (rank == 0 && world.rejoined()) {
        EXPECT_EQ(pair->reopen("part").has_value(), !changes);
      }
      Outcome outcome = reopen_or_split(pair.value(), process, team, colour);
      process.sleep(10s);
      if (outcome) outcome = world.barrier();
      if (!outcome) return outcome;
      const int same_team = colour < 0 ? colour : 7 - colour;
      team = pair->split("part", changes ? 0 : same_team).communicator;
      process.sleep(20s);
      return world.barrier();
    });
    ++finished;
  };
  sim::Simulation simulation({.first_map = Map({2, 3}), .keeps_checkpoints = true}, program);
  simulation.after(5s, [&] { simulation.restart(node_id(4)); });
  simulation.after(35s, [&] { simulation.restart(node_id(0)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finished, 6);
}

TEST(ReopenOrSplit, ANewcomerTellsWhetherALaterSplitHasOtherTeams) {
  for (const int colour_of_four : {-1, 1}) {
    for (const bool changes : {false, true}) {
      SCOPED_TRACE(testing::Message() << "colour " << colour_of_four << ", " << changes);
      check_two_deaths(colour_of_four, changes);
    }
  }
}

// Ranks 0 and 3 discard theirs. The others of a part may keep it, and the victim may be either
// kind.
TEST(ReopenOrSplit, OutlivesADeathWithPartsThatOnlySomeRanksKeep) {
  for (const int colours : {1, 3}) {
    with_a_death_in_each_of(6, [&](Communicator& world, sim::Process& process) {
      int step = 0;
      Part part;
      loop(world, {{"step", step}}, [&] {
        Outcome outcome = reopen_or_split(world, process, part, world.rank() % colours);
        if (world.rank() % 3 == 0) part.reset();
        while (outcome && step < 4) {
          process.sleep(1s);
          outcome = world.save({{"step", ++step}});
        }
        return outcome;
      });
    });
  }
}

}  // namespace
}  // namespace gridcast
