// Which names a restore closes, and which it gives back. See engine/register.hpp.
#include <gmock/gmock.h>

#include "engine/families.hpp"
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using Story = std::function<void(Communicator&)>;

void save(Communicator& world) {
  int step = 0;
  EXPECT_TRUE(world.save({{"step", step}}));
}

// The ranks save and play `before`. Then these nodes die, and all restore, or else start over, and
// play `after`. With no victims they go back unasked. Returns whether they started over.
bool across_a_restore(const std::vector<std::size_t>& victims, const Story& before,
                      const Story& after) {
  int finished = 0;
  bool has_started_over = false;
  const auto program = [&](sim::Process& process) {
    Communicator world = process.join();
    Story own_before = before;  // What it captures by value is this rank's, and lasts to the end.
    if (!world.rejoined()) {
      save(world);
      own_before(world);
      process.sleep(2s);
      EXPECT_EQ(world.barrier().error(), victims.empty() ? Error::none : Error::restore_needed);
    }
    int step = 0;
    Outcome outcome = world.restore({{"step", step}});
    has_started_over = outcome.error() == Error::state_lost;
    if (has_started_over) outcome = world.start_over({{"step", step}});
    EXPECT_TRUE(outcome) << outcome;
    after(world);
    ++finished;
  };
  sim::Simulation simulation({.first_map = Map({3, 4}), .keeps_checkpoints = true}, program);
  for (const std::size_t node : victims)
    simulation.after(1s, [&, node] { simulation.restart(node_id(node)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finished, 12);
  return has_started_over;
}

// Each test runs with nobody, one rank and a whole pair as the victims.
class NamesAcrossARestore : public testing::TestWithParam<std::vector<std::size_t>> {};
INSTANTIATE_TEST_SUITE_P(, NamesAcrossARestore,
                         testing::Values(std::vector<std::size_t>{}, std::vector<std::size_t>{0},
                                         std::vector<std::size_t>{0, 1}));

using Part = std::optional<Communicator>;

Part pair_up(Communicator& all, int distance) {
  const Rank mate = all.rank() ^ distance;
  const Split made =
      all.subgroup("pair", std::array{std::min(all.rank(), mate), std::max(all.rank(), mate)});
  EXPECT_TRUE(made.outcome) << made.outcome;
  return made.communicator;
}

void expect_to_work(Communicator& world, const char* name) {
  Part part = world.reopen(name);
  EXPECT_TRUE(part && part->barrier()) << name;
}

TEST_P(NamesAcrossARestore, SubgroupsThatPairedUpAnewAreClosedAndMayBeMadeAgain) {
  const auto before = [all = Part(), pair = Part()](Communicator& world) mutable {
    all = world.duplicate("all").communicator;
    pair = pair_up(all.value(), 1);
    save(world);
    pair = pair_up(all.value(), 2);
  };
  across_a_restore(GetParam(), before, [](Communicator& world) {
    Communicator all = world.reopen("all").value();
    EXPECT_FALSE(all.reopen("pair"));
    for (const int distance : {1, 2}) EXPECT_TRUE(pair_up(all, distance).value().barrier());
  });
}

TEST_P(NamesAcrossARestore, ASubgroupOfAStepThatIsDoneAgainMayBeReopenedOrMadeAgain) {
  const auto before = [all = Part()](Communicator& world) mutable {
    all = world.duplicate("all").communicator;
    pair_up(all.value(), 1);
  };
  across_a_restore(GetParam(), before, [](Communicator& world) {
    expect_to_work(world, "all/pair");
    Communicator all = world.reopen("all").value();
    EXPECT_TRUE(pair_up(all, 1).value().barrier());
  });
}

TEST_P(NamesAcrossARestore, ANameIsClosedForAllThoughOnlyOneParentHasChangedIt) {
  const auto before = [pair = Part(), team = Part()](Communicator& world) mutable {
    pair = world.split("pair", world.rank() / 2).communicator;
    team = pair.value().split("team", 0).communicator;
    save(world);
    if (world.rank() < 2) team = pair.value().split("team", world.rank()).communicator;
  };
  across_a_restore(GetParam(), before, [](Communicator& world) {
    expect_to_work(world, "pair");
    EXPECT_FALSE(world.reopen("pair/team"));
  });
}

TEST_P(NamesAcrossARestore, ANameStandsIfItChangedBeforeTheSaveAndOnlyItsColoursSince) {
  const auto before = [team = Part()](Communicator& world) mutable {
    for (const int teams : {2, 3}) team = world.split("team", world.rank() % teams).communicator;
    save(world);
    team = world.split("team", 7 - world.rank() % 3).communicator;
  };
  across_a_restore(GetParam(), before, [](Communicator& world) { expect_to_work(world, "team"); });
}

TEST_P(NamesAcrossARestore, OnlyASaveClosesWhatAllHaveDestroyedOrLeft) {
  const auto before = [](Communicator& world) {
    world.split_rows("earlier").outcome.error();
    Part left = world.split_rows("left").communicator;
    Part destroyed = world.split_columns("destroyed").communicator;
    save(world);
    left.value().leave();
    destroyed.reset();
    EXPECT_TRUE(world.barrier());
    EXPECT_FALSE(world.reopen("left") || world.reopen("destroyed"));
  };
  across_a_restore(GetParam(), before, [](Communicator& world) {
    EXPECT_FALSE(world.reopen("earlier"));
    expect_to_work(world, "left");
    expect_to_work(world, "destroyed");
  });
}

TEST_P(NamesAcrossARestore, ASplitStandsWholeThoughSomeDiscardedTheirPartsBeforeTheSave) {
  const auto before = [row = Part()](Communicator& world) mutable {
    row = world.split_rows().communicator;
    if (world.rank() < 5) row.reset();
    save(world);
  };
  across_a_restore(GetParam(), before, [](Communicator& world) { expect_to_work(world, "rows"); });
}

// The closed name is one of more than the nodes remember.
TEST(ClosedNames, ThatAreUsedAgainCountAsChangedHoweverManyThereWere) {
  engine::NameHistory history;
  history.note_closed("world/team");
  EXPECT_TRUE(history.has_been_closed("world/team"));
  EXPECT_FALSE(history.has_been_closed("world/last"));
  for (std::size_t i = 0; i < 3 * engine::NameHistory::kMostNames; ++i)
    history.note_closed(std::to_string(i));
  history.note_closed("world/last");
  EXPECT_TRUE(history.has_been_closed("world/last"));
  EXPECT_LT(base::encode(history).size(), 11 * engine::NameHistory::kMostNames);
}

TEST_P(NamesAcrossARestore, AClosedNameThatWasUsedAgainIsClosed) {
  const auto before = [team = Part()](Communicator& world) mutable {
    world.split_rows("team").outcome.error();
    save(world);
    team = world.split_columns("team").communicator;
  };
  across_a_restore(GetParam(), before,
                   [](Communicator& world) { EXPECT_FALSE(world.reopen("team")); });
}

TEST(StartingOver, ClosesEveryNameThatEverChangedAndNoOther) {
  const auto before = [rows = Part(), team = Part()](Communicator& world) mutable {
    rows = world.split_rows().communicator;
    for (const int teams : {2, 3}) team = world.split("team", world.rank() % teams).communicator;
    save(world);
    save(world);
  };
  EXPECT_TRUE(across_a_restore({0, 5, 6, 7, 9}, before, [](Communicator& world) {
    expect_to_work(world, "rows");
    EXPECT_FALSE(world.reopen("team"));
  }));
}

sim::Setup keeping_checkpoints() { return {.first_map = Map({2, 3}), .keeps_checkpoints = true}; }

TEST(StartingOver, LeavesAloneWhatChangedBeforeTheFirstSave) {
  simulate(keeping_checkpoints(), [](Communicator& world) {
    Part team;
    for (const int teams : {2, 3}) team = world.split("team", world.rank() % teams).communicator;
    int step = 0;
    EXPECT_EQ(world.restore({{"step", step}}).error(), Error::no_checkpoint);
    EXPECT_TRUE(world.start_over({{"step", step}}));
    EXPECT_TRUE(team.value().barrier());
  });
}

TEST(HandlesOfAClosedName, RefuseEveryCallAtOnce) {
  simulate(keeping_checkpoints(), [](Communicator& world) {
    Communicator older = world.split_rows("team").communicator.value();
    save(world);
    Communicator later = world.split_columns("team").communicator.value();
    int step = 0;
    EXPECT_TRUE(world.restore({{"step", step}}));
    for (Communicator* const team : {&older, &later}) {
      if (world.rank() == 1) continue;
      EXPECT_THAT(team->barrier().reason(), testing::HasSubstr("a restore has closed"));
      EXPECT_EQ(team->duplicate("copy").outcome.error(), Error::refused);
      EXPECT_EQ(team->subgroup("own", std::array{team->rank()}).outcome.error(), Error::refused);
      EXPECT_EQ(team->batch([&] { team->barrier().error(); }).error(), Error::refused);
    }
    EXPECT_TRUE(world.barrier());
  });
}

TEST(APartThatIsOnlySetAside, StillFailsTheOtherMembersCalls) {
  simulate(keeping_checkpoints(), [](Communicator& world) {
    Part row = world.split_rows().communicator;
    EXPECT_TRUE(row.value().barrier());
    if (world.rank() == 0) row.reset();
    if (row) {
      EXPECT_EQ(row->barrier().error(), world.rank() < 3 ? Error::mismatch : Error::none);
    }
    EXPECT_TRUE(world.barrier());
  });
}

}  // namespace
}  // namespace gridcast
