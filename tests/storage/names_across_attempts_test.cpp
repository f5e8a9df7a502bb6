// What names mean in a job that goes on from another's checkpoint. See engine/stored_names.hpp.
#include <gmock/gmock.h>

#include "disk_job.hpp"
#include "engine/families.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using Part = std::optional<Communicator>;

Outcome restore(Communicator& world) { return world.restore(Marked(world.rank(), 0).state()); }

void start_over(Communicator& world) {
  EXPECT_TRUE(world.start_over(Marked(world.rank(), 0).state()));
}

void begin(Communicator& world) {
  EXPECT_EQ(restore(world).error(), Error::no_checkpoint);
  start_over(world);
}

void save_to_disk(Communicator& world) {
  EXPECT_TRUE(world.save(Marked(world.rank(), 1).state()));
  EXPECT_TRUE(world.flush());
}

// Six ranks pair up in two ways, by a split or by subgroups. The last pair is the same in both.
class NamesAcrossAttempts : public testing::TestWithParam<bool> {
 protected:
  static constexpr int kFirst = 1;
  static constexpr int kSecond = 2;

  static Rank mate(Rank rank, int way) { return rank ^ (rank < 4 ? way : kFirst); }

  static Part pair_up(Communicator& all, int way, const std::string& name = "pair") {
    const Rank other = mate(all.rank(), way);
    const std::array ranks{std::min(all.rank(), other), std::max(all.rank(), other)};
    if (GetParam() && way == kSecond && all.rank() >= 4) {
      if (Part same = all.reopen(name)) return same;
    }
    const Split made = GetParam() ? all.subgroup(name, ranks) : all.split(name, ranks[0]);
    EXPECT_TRUE(made.outcome) << made.outcome;
    return made.communicator;
  }

  static void expect_pairs(Communicator& all, Part pair, int way) {
    ASSERT_TRUE(pair);
    std::array sum{all.rank()};
    EXPECT_TRUE(pair->allreduce(sum, sum, Op::sum));
    EXPECT_EQ(sum[0], all.rank() + mate(all.rank(), way));
  }

  static void expect_closed(Communicator& all, Part& handle, const char* path = "pair") {
    EXPECT_FALSE(all.reopen(path)) << path;
    EXPECT_EQ(handle.value().barrier().error(), Error::refused) << path;
  }

  // Each attempt makes the first pairs before it restores. `all` is kept, and must always work.
  void attempt(const std::function<void(Communicator&, Communicator&, Part&)>& story) const {
    job_.run([&](Communicator& world) {
      Communicator all = world.duplicate("all").communicator.value();
      Part first = pair_up(all, kFirst);
      story(world, all, first);
      EXPECT_TRUE(all.barrier());
    });
  }

  void regroup_in_an_attempt() const {
    attempt([](Communicator& world, Communicator& all, Part& pair) {
      begin(world);
      pair = pair_up(all, kSecond);
      save_to_disk(world);
    });
  }

  void expect_the_next_to_close_it() const {
    attempt([](Communicator& world, Communicator& all, Part& first) {
      EXPECT_TRUE(restore(world));
      expect_closed(all, first);
      expect_pairs(all, pair_up(all, kSecond), kSecond);
    });
  }

  void expect_the_next_to_keep_it() const {
    attempt([](Communicator& world, Communicator& all, Part& first) {
      EXPECT_TRUE(restore(world));
      expect_pairs(all, first, kFirst);
      save_to_disk(world);
      start_over(world);
      expect_pairs(all, first, kFirst);
    });
  }

  static void use_up_names(Communicator& world) {
    for (std::size_t name = 0; name <= engine::NameSet::kMostNames; ++name)
      EXPECT_TRUE(world.duplicate(std::to_string(name)).outcome);
  }

  DiskJob job_;
};
INSTANTIATE_TEST_SUITE_P(, NamesAcrossAttempts, testing::Bool());

TEST_P(NamesAcrossAttempts, OneThatHadChangedIsClosed) {
  regroup_in_an_attempt();
  expect_the_next_to_close_it();
}

TEST_P(NamesAcrossAttempts, OneThatHadChangedBeforeTheFirstSaveIsClosed) {
  attempt([](Communicator& world, Communicator& all, Part& /*first*/) {
    EXPECT_EQ(restore(world).error(), Error::no_checkpoint);
    const Part second = pair_up(all, kSecond);
    start_over(world);
    save_to_disk(world);
  });
  attempt([](Communicator& world, Communicator& all, Part& first) {
    EXPECT_TRUE(restore(world));
    if (GetParam() && all.rank() >= 4) return expect_pairs(all, first, kSecond);
    expect_closed(all, first);
  });
}

TEST_P(NamesAcrossAttempts, OneThatHadBeenClosedIsClosed) {
  attempt([](Communicator& world, Communicator& all, Part& first) {
    begin(world);
    expect_pairs(all, first, kFirst);  // One that is unused since a restore would stand.
    first.reset();
    save_to_disk(world);
    EXPECT_TRUE(restore(world));
    EXPECT_FALSE(all.reopen("pair"));
  });
  expect_the_next_to_close_it();
}

TEST_P(NamesAcrossAttempts, OneThatIsKeptWorksInEach) {
  attempt([](Communicator& world, Communicator& /*all*/, Part& /*first*/) {
    begin(world);
    save_to_disk(world);
  });
  for (int times = 0; times < 2; ++times) expect_the_next_to_keep_it();
}

TEST_P(NamesAcrossAttempts, OneThatIsKeptWorksHoweverManyWereClosed) {
  attempt([](Communicator& world, Communicator& all, Part& /*first*/) {
    Part other = pair_up(all, kFirst, "other");
    begin(world);
    use_up_names(world);
    other = pair_up(all, kSecond, "other");
    save_to_disk(world);
  });
  attempt([](Communicator& world, Communicator& all, Part& first) {
    Part other = pair_up(all, kFirst, "other");
    EXPECT_TRUE(restore(world));
    expect_closed(all, other, "other");
    const Part later = pair_up(all, kFirst, "later");
    EXPECT_TRUE(restore(world));
    expect_pairs(all, first, kFirst);
    expect_pairs(all, later, kFirst);
  });
}

TEST_P(NamesAcrossAttempts, OneThatChangedOnlyAfterTheCheckpointStands) {
  attempt([](Communicator& world, Communicator& all, Part& pair) {
    begin(world);
    EXPECT_TRUE(world.save(Marked(world.rank(), 1).state()));
    pair = pair_up(all, kSecond);
    EXPECT_TRUE(world.flush());
  });
  expect_the_next_to_keep_it();
}

TEST_P(NamesAcrossAttempts, OneThatChangedBackBesideAnOpenSaveIsClosed) {
  attempt([](Communicator& world, Communicator& all, Part& pair) {
    begin(world);
    pair = pair_up(all, kSecond);
    Marked model(world.rank(), 1);
    Request saving = world.start_save(model.state());
    pair = all.split("pair", all.rank() & ~kFirst).communicator;
    EXPECT_TRUE(saving.wait());
    EXPECT_TRUE(world.flush());
  });
  expect_the_next_to_close_it();
}

TEST_P(NamesAcrossAttempts, OneThatAnAttemptDidNotUseIsStillClosedInTheNext) {
  regroup_in_an_attempt();
  job_.save(2);
  expect_the_next_to_close_it();
}

TEST_P(NamesAcrossAttempts, OneIsStillClosedOnceItsCheckpointWasWrittenAgain) {
  regroup_in_an_attempt();
  std::filesystem::remove_all(job_.disk(1));
  for (int times = 0; times < 3; ++times) expect_the_next_to_close_it();
}

TEST_P(NamesAcrossAttempts, AChildIsClosedIfItHadChangedAndStandsIfNot) {
  attempt([](Communicator& world, Communicator& all, Part& pair) {
    Part changing = pair->duplicate("changing").communicator;
    const Part kept = pair->duplicate("kept").communicator;
    begin(world);
    pair = pair_up(all, kSecond);
    changing = pair->duplicate("changing").communicator;
    save_to_disk(world);
  });
  attempt([](Communicator& world, Communicator& all, Part& first) {
    Part changing = first->duplicate("changing").communicator;
    const Part kept = first->duplicate("kept").communicator;
    EXPECT_TRUE(restore(world));
    expect_closed(all, changing, "pair/changing");
    expect_pairs(all, all.reopen("pair/kept"), kFirst);
  });
}

TEST_P(NamesAcrossAttempts, StartingOverClosesOneThatAnEarlierAttemptChanged) {
  regroup_in_an_attempt();
  job_.run([](Communicator& world) {
    EXPECT_TRUE(restore(world));
    Communicator all = world.duplicate("all").communicator.value();
    Part second = pair_up(all, kSecond);
    EXPECT_TRUE(restore(world));
    expect_pairs(all, second, kSecond);
    start_over(world);
    expect_closed(all, second);
    expect_pairs(all, pair_up(all, kFirst), kFirst);
  });
}

// Rank 0 is the one that tells the others what to record.
TEST_P(NamesAcrossAttempts, ANewcomerFindsItClosedAndRecordsThat) {
  regroup_in_an_attempt();
  int finished = 0;
  sim::Simulation simulation(job_.setup(), [&](sim::Process& process) {
    Communicator world = job_.join(process);
    Part all;
    Part first;
    if (!world.rejoined()) {
      all = world.duplicate("all").communicator;
      first = pair_up(all.value(), kFirst);
      EXPECT_TRUE(restore(world));
      if (world.rank() == 0) simulation.after(1s, [&] { simulation.restart(node_id(0)); });
      process.sleep(3s);
      EXPECT_EQ(world.barrier().error(), Error::restore_needed);
    }
    EXPECT_TRUE(restore(world));
    EXPECT_FALSE(world.reopen("all/pair"));
    EXPECT_TRUE(world.reopen("all"));
    EXPECT_TRUE(world.flush());
    ++finished;
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finished, 6);
  expect_the_next_to_close_it();
}

}  // namespace
}  // namespace gridcast
