// The tester must excuse what the promises allow, and nothing more. A fault that is struck on the
// simulation, behind the trial's back, stands for a mistake of the system.
#include "cpu_limit.hpp"
#include "scenario.hpp"

namespace gridcast::faults {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Node 2 is evicted, and comes back at 6 s over a link that still counts as cut.
struct ReturnOverDamage : Scenario {
  ReturnOverDamage() : Scenario({1, 3, false}) {
    later(1s, [this] { cut(link(1, 2), false); });
    later(6s, [this] {
      simulation().heal(link(1, 2));
      corrupt(link(1, 2), 1.2 * kBearableCorruption, std::nullopt);
    });
  }
};

TEST(Trial, ExcusesANodeThatCameBackOverADamagedLinkAndWasCutOffAgain) {
  ReturnOverDamage job;
  job.later(10s, [&] { job.cut(link(1, 2), false); });
  job.later(16s, [&] { job.heal(link(1, 2)); });
  job.play();
  EXPECT_EQ(job.reached(EventKind::evicted), (std::multiset{2, 2}));
}

TEST(Trial, DoesNotExcuseThatNodeLongAfterItsLinkWasHealed) {
  ReturnOverDamage job;
  job.later(10s, [&] { job.heal(link(1, 2)); });
  job.later(30s, [&] { job.simulation().pause(node_id(2), 5s); });
  job.later(40s, [] {});
  EXPECT_THAT(job.run().complaints, Contains(HasSubstr("rank 2 was left out for no fault")));
}

// The cut may excuse an eviction, but is healed before there is one.
TEST(Trial, DoesNotExcuseAnEvictionLongAfterAFaultThatCausedNone) {
  Scenario job({1, 3, false});
  job.later(1s, [&] { job.cut(link(1, 2), false); });
  job.later(2s, [&] { job.heal(link(1, 2)); });
  job.later(15s, [&] { job.simulation().pause(node_id(2), 5s); });
  job.later(25s, [] {});
  EXPECT_THAT(job.run().complaints, testing::ElementsAre(HasSubstr("left out node 2")));
}

TEST(Trial, NorLongAfterTheMajorityWasInDoubt) {
  Scenario job({2, 2});
  job.later(1s, [&] {
    for (const int node : {0, 1}) job.pause(node_id(node), 4s);
  });
  job.later(20s, [&] { job.simulation().pause(node_id(2), 5s); });
  job.later(30s, [] {});
  EXPECT_THAT(job.run().complaints, testing::ElementsAre(HasSubstr("left out node 2")));
}

// Node 2 is back long before the others wake with their votes against it.
TEST(Trial, ExcusesAnEvictionThatWasVotedOnInTime) {
  Scenario job({1, 3, false});
  job.later(1s, [&] { job.cut(link(1, 2), false); });
  job.at(EventKind::accepted, [&](NodeId) {
    for (const int node : {0, 1}) job.simulation().pause(node_id(node), 20s);
    job.later(1s, [&] { job.heal(link(1, 2)); });
  });
  job.play();
  EXPECT_EQ(job.reached(EventKind::evicted, 20s), (std::multiset{2}));
}

// A Scenario's patience is 384 s.
TEST(Trial, FindsAHangBehindASlowLinkWithNoWayRound) {
  Scenario job({1, 3, false});
  job.later(1s, [&] { job.slow(link(1, 2), 0.02, std::nullopt); });
  job.later(2s, [&] {
    for (int node = 0; node < 3; ++node) job.simulation().pause(node_id(node), 390s);
  });
  EXPECT_THAT(job.run().complaints, Contains(HasSubstr("hung")));
}

TEST(Trial, FindsASpin) {
  const auto spin = [] {
    const CpuLimit limit(500ms);
    Scenario job({1, 3, false});
    job.later(2s, [] {
      for (std::atomic<bool> spins = true; spins;) {
      }
    });
    job.run();
  };
  EXPECT_EXIT(spin(), testing::ExitedWithCode(1), "of CPU time for only [0-9]+ packets");
}

}  // namespace
}  // namespace gridcast::faults
