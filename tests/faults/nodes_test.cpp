#include "scenario.hpp"

namespace gridcast::faults {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST(Deaths, AgreementOutlivesEachOfItsLeadersInTurn) {
  for (const EventKind point : {EventKind::proposed, EventKind::accepted, EventKind::decided}) {
    Scenario job({4, 4});
    job.at(EventKind::prepared, [&](NodeId node) { job.kill(node, Death::kill); });
    for (int leaders = 0; leaders < 3; ++leaders) {
      job.at(point, [&](NodeId leader) { job.kill(leader, Death::amid_sending); });
    }
    job.play();
    EXPECT_THAT(job.last_members(), SizeIs(12));
  }
}

TEST(Deaths, ASuccessOnANodeThatDiesBeforeTellingAnyoneIsASuccessEverywhere) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Scenario job({3, 3}, seed);
    job.at(EventKind::committed, [&](NodeId node) { job.kill(node, Death::amid_sending); });
    job.play();
  }
}

TEST(Deaths, AWholeBlockMayGoAtOnceThoughNobodySeesItsInside) {
  for (const Death death : {Death::kill, Death::power_off}) {
    Scenario job({8, 8});
    job.at(EventKind::delivered, [&](NodeId) {
      for (int at = 0; at < 16; ++at) job.kill(Shape{8, 8}.node(2 + at / 4, 2 + at % 4), death);
    });
    job.play();
    EXPECT_THAT(job.last_members(), SizeIs(48));
  }
}

TEST(Deaths, EachMapNeedsAMajorityOnlyOfTheLast) {
  Scenario job({1, 7, false});
  for (int node = 6; node >= 2; --node) {
    job.later(7s - node * 1s, [&, node] { job.kill(node_id(node), Death::kill); });
  }
  job.play();
  EXPECT_THAT(job.last_members(), ElementsAre(0, 1));
  EXPECT_THAT(job.reached(EventKind::isolated), IsEmpty());
}

TEST(Pauses, OfTwoSecondsChangeNoMap) {
  Scenario job({4, 4});
  job.at(EventKind::delivered, [&](NodeId node) { job.pause(node, 2s); });
  EXPECT_FALSE(job.play().contains("outcomes.membership_changed"));
  EXPECT_THAT(job.reached(EventKind::installed), SizeIs(16));
}

TEST(Pauses, BeyondTheTimeoutEvictTheSleeperWhichLearnsSoAndReturns) {
  Scenario job({4, 4});
  job.at(EventKind::prepared, [&](NodeId) { job.pause(node_id(5), 10s); });
  job.play();
  EXPECT_THAT(job.reached(EventKind::evicted, 10s), ElementsAre(5));
  EXPECT_THAT(job.reached(EventKind::committed, 4s, 9s), testing::Not(IsEmpty()));
  EXPECT_THAT(job.last_members(), SizeIs(16));
}

TEST(Pauses, OfAWholeMachineEvictNobodyHoweverLong) {
  Scenario job({4, 4});
  job.at(EventKind::delivered, [&](NodeId) {
    for (int node = 0; node < 16; ++node) job.simulation().pause(node_id(node), 60s + node * 50ms);
  });
  EXPECT_FALSE(job.play().contains("outcomes.membership_changed"));
}

TEST(Pauses, ACrashDuringOneEvictsOnlyTheDead) {
  for (const Death death : {Death::kill, Death::power_off}) {
    Scenario job({4, 4});
    job.later(1s, [&] { job.kill(node_id(6), death); });
    job.later(death == Death::kill ? 900ms : 3900ms, [&] { job.pause(node_id(5), 2s); });
    job.play();
    EXPECT_THAT(job.reached(EventKind::evicted), IsEmpty());
    EXPECT_THAT(job.last_members(), SizeIs(15));
  }
}

TEST(Restarts, ANodeReturnsUnderItsOldRanksWhereverItWasStruck) {
  for (const EventKind point :
       {EventKind::started, EventKind::delivered, EventKind::prepared, EventKind::committed}) {
    for (std::uint64_t seed = 0; seed < 5; ++seed) {
      Scenario job({3, 4}, seed);
      job.at(point, [&](NodeId node) { job.restart(node); });
      job.play();
      EXPECT_THAT(job.reached(EventKind::admitted), SizeIs(13));
    }
  }
}

TEST(Restarts, ANewIncarnationHasNoVote) {
  for (const std::vector<int>& restarted : {std::vector{0, 1}, {0, 1, 2}, {1, 2, 3}}) {
    Scenario job({2, 2});
    job.at(EventKind::prepared, [&](NodeId) {
      for (const int node : restarted) job.restart(node_id(node));
    });
    job.play();
    EXPECT_THAT(job.reached(EventKind::decided), SizeIs(1));
  }
}

TEST(Shutdown, NeverLooksLikeACrash) {
  Scenario job({4, 4});
  job.play();
  EXPECT_THAT(job.reached(EventKind::frozen, 1ms), IsEmpty());
}

TEST(Shutdown, EndsThoughNodesCrashInIt) {
  for (const int victims : {1, 3, 6, 8}) {
    Scenario job({3, 3});
    job.at(EventKind::leaving, [&](NodeId) {
      for (int node = 0; node < victims; ++node) {
        job.kill(node_id(node), node % 2 == 0 ? Death::power_off : Death::kill);
      }
    });
    job.play();
  }
}

}  // namespace
}  // namespace gridcast::faults
