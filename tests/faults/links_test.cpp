#include "scenario.hpp"

namespace gridcast::faults {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

// Cuts a 4x4 mesh between two columns at 1 s, and heals it at 20 s.
void partition_after(Scenario& job, int column) {
  for (int west = column; west < 16; west += 4) {
    job.later(1s, [&job, west] { job.cut(link(west, west + 1), false); });
    job.later(20s, [&job, west] { job.heal(link(west, west + 1)); });
  }
}

TEST(Cuts, SilentOrOneWayFailNothing) {
  for (const bool one_way : {false, true}) {
    Scenario job({4, 4});
    job.at(EventKind::started, [&](NodeId) { job.cut(link(5, 6), one_way); });
    EXPECT_FALSE(job.play().contains("outcomes.membership_changed"));
  }
}

TEST(Cuts, TwoHalvesWorkOverOneLink) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    Scenario job({4, 4, false}, seed);
    job.at(EventKind::started, [&](NodeId) {
      for (const int west : {1, 5, 9}) job.cut(link(west, west + 1), false);
    });
    job.run_at_least(10);
    EXPECT_FALSE(job.play().contains("outcomes.membership_changed"));
  }
}

TEST(Cuts, AnEvenSplitWaitsAndGoesOnAfterAHeal) {
  Scenario job({4, 4, false});
  partition_after(job, 1);
  EXPECT_FALSE(job.play().contains("outcomes.membership_changed"));
  EXPECT_THAT(job.reached(EventKind::installed, 1s, 20s), IsEmpty());
  EXPECT_THAT(job.reached(EventKind::committed, 5s, 20s), IsEmpty());
  EXPECT_THAT(job.reached(EventKind::committed, 20s), Not(IsEmpty()));
}

TEST(Cuts, AMinorityNeverProceedsAndLearnsThatItWasEvicted) {
  Scenario job({4, 4, false});
  partition_after(job, 0);
  job.play();
  EXPECT_THAT(job.reached(EventKind::committed, 5s, 20s), Not(IsEmpty()));
  EXPECT_THAT(job.reached(EventKind::committed, 5s, 20s), Each(Not(AnyOf(0, 4, 8, 12))));
  EXPECT_THAT(job.reached(EventKind::evicted, 20s), ElementsAre(0, 4, 8, 12));
  EXPECT_THAT(job.last_members(), SizeIs(16));
}

// The first leader is cut off with a vote that nobody else has. The second is cut off just as it
// has decided otherwise and told its own ranks, and the first comes back.
TEST(Cuts, AnOldLeadersVoteCannotUndoADecision) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Scenario job({3, 3}, seed);
    std::vector<Link> around_leader;
    const auto cut_off_instead = [&](NodeId leader) {
      for (const Link& healed : std::exchange(around_leader, {})) job.heal(healed);
      for (const Direction side : kDirections) {
        around_leader.emplace_back(leader, Shape{3, 3}.neighbour(leader, side).value_or(leader));
        job.cut(around_leader.back(), false);
      }
    };
    job.at(EventKind::started, [&](NodeId) { job.cut_briefly(link(0, 1), false, 1s); });
    job.at(EventKind::proposed, cut_off_instead);
    job.at(EventKind::decided, cut_off_instead);
    job.play();
  }
}

TEST(Cuts, AHealedLinkCarriesDataAgain) {
  Scenario job({1, 4});
  const auto node_one = [&] {
    return job.simulation().status(node_id(1)).value_or(engine::Status());
  };
  std::uint64_t carried = 0;
  job.later(1s, [&] { job.cut(link(1, 2), false); });
  job.later(10s, [&] {
    EXPECT_THAT(node_one().cuts, ElementsAre(link(1, 2)));
    carried = node_one().neighbours.at(0).sent.data_bytes;
    job.heal(link(1, 2));
  });
  job.later(30s, [&] {
    EXPECT_THAT(node_one().cuts, IsEmpty());
    EXPECT_GT(node_one().neighbours.at(0).sent.data_bytes, carried);
  });
  job.play();
}

TEST(Cuts, AFlappingLinkIsKeptOut) {
  Scenario job({3, 3});
  for (int flap = 1; flap <= 30; ++flap) job.later(flap * 2s, [&] { job.reset(link(0, 1)); });
  EXPECT_FALSE(job.play().contains("outcomes.membership_changed"));
  EXPECT_THAT(job.reached(EventKind::decided, 1s, 10s), Not(IsEmpty()));
  EXPECT_THAT(job.reached(EventKind::decided, 10s, 60s), IsEmpty());
}

// Between its bad spells, the link is well for longer than the first back-off.
TEST(Cuts, ALinkThatRelapsesIsKeptOutForLongerEachTime) {
  for (const bool silently : {false, true}) {
    SCOPED_TRACE(silently);
    Scenario job({3, 3});
    for (Duration spell = 1s; spell < 90s; spell += 10s) {
      if (silently) {
        job.later(spell, [&] { job.cut(link(0, 1), false); });
        job.later(spell + 4s, [&] { job.heal(link(0, 1)); });
      } else {
        for (const Duration after : {0ms, 100ms, 200ms}) {
          job.later(spell + after, [&] { job.reset(link(0, 1)); });
        }
      }
    }
    EXPECT_FALSE(job.play().contains("outcomes.membership_changed"));
    EXPECT_THAT(job.reached(EventKind::decided, 1s, 20s), SizeIs(3));  // Out, back, and out again.
    EXPECT_THAT(job.reached(EventKind::decided, 20s, 90s), IsEmpty());
  }
}

}  // namespace
}  // namespace gridcast::faults
