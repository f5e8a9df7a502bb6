// A share of the two campaigns that tests/README.md describes.
#include <gmock/gmock.h>
#include <unistd.h>

#include "real_trial.hpp"
#include "replay_trial.hpp"
#include "schedule.hpp"

namespace gridcast::faults {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class SeededSchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SeededSchedules, KeepEveryPromise) {
  for (std::uint64_t seed = GetParam() * 50; seed < (GetParam() + 1) * 50; ++seed) {
    EXPECT_THAT(run_schedule(seed).complaints, IsEmpty()) << "see: fault-schedules " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Share, SeededSchedules, testing::Range<std::uint64_t>(0, 20));

class LinkSchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(LinkSchedules, KeepEveryPromise) {
  const std::uint64_t first = kFirstLinkSchedule + GetParam() * 10;
  for (std::uint64_t seed = first; seed < first + 10; ++seed) {
    EXPECT_THAT(run_schedule(seed).complaints, IsEmpty()) << "see: fault-schedules " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Share, LinkSchedules, testing::Range<std::uint64_t>(0, 50));

class CommunicatorSchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(CommunicatorSchedules, KeepEveryPromise) {
  const std::uint64_t first = kFirstCommunicatorSchedule + GetParam() * 2;
  for (std::uint64_t seed = first; seed < first + 2; ++seed) {
    EXPECT_THAT(run_schedule(seed).complaints, IsEmpty()) << "see: fault-schedules " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Share, CommunicatorSchedules, testing::Range<std::uint64_t>(0, 20));

class ReplaySchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ReplaySchedules, GoBackOnlyForACauseAndKeepEveryPromise) {
  const std::uint64_t first = kFirstReplaySchedule + GetParam() * 25;
  std::size_t replayed = 0;
  for (std::uint64_t seed = first; seed < first + 25; ++seed) {
    Verdict verdict = run_schedule(seed);
    EXPECT_THAT(verdict.complaints, IsEmpty()) << "see: fault-schedules " << seed;
    replayed += verdict.tally["deaths.replayed"];
  }
  EXPECT_GE(replayed, 10);
}

TEST_P(ReplaySchedules, KeepTheirTeamsAndMissNoDeadline) {
  const std::uint64_t first = kFirstTeamSchedule + GetParam() * 6;
  for (std::uint64_t seed = first; seed < first + 6; ++seed)
    EXPECT_THAT(run_schedule(seed).complaints, IsEmpty()) << "see: fault-schedules " << seed;
}

// In the first two, a newcomer keeps more blocks for a later one than it had counted. In the rest,
// one decision ends a move's replay and the era.
TEST(ReplaySchedulesThatFailed, KeepEveryPromise) {
  for (const std::uint64_t place : {5502, 7824, 2754, 5383, 6249})
    EXPECT_THAT(run_replays(kFirstReplaySchedule + place, nullptr, /*has_messages=*/false,
                            /*may_batch=*/false)
                    .complaints,
                IsEmpty())
        << place;
}

// A rank dies in another's replay, just after its digests have gone to that newcomer.
TEST(ReplaySchedulesThatFailed, LoseNoDigestsBetweenTwoKeepers) {
  EXPECT_THAT(run_schedule(kFirstReplaySchedule + 296).complaints, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Share, ReplaySchedules, testing::Range<std::uint64_t>(0, 6));

class SpareSchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SpareSchedules, KeepEveryPromiseThroughTakeovers) {
  const std::uint64_t first = kFirstSpareSchedule + GetParam() * 40;
  std::size_t with_takeovers = 0;
  for (std::uint64_t seed = first; seed < first + 40; ++seed) {
    Verdict verdict = run_schedule(seed);
    EXPECT_THAT(verdict.complaints, IsEmpty()) << "see: fault-schedules " << seed;
    with_takeovers += verdict.tally["runs.with_a_takeover"];
  }
  EXPECT_GE(with_takeovers, 10);
}

INSTANTIATE_TEST_SUITE_P(Share, SpareSchedules, testing::Range<std::uint64_t>(0, 4));

// A rank dies as it leaves, the other leaves, and newcomers take both over.
TEST(SeededSchedule, EndsAJobThatSparesGoOnWithAfterItsRanksHaveLeft) {
  EXPECT_THAT(run_schedule(kFirstSpareSchedule + 2699).complaints, IsEmpty());
}

// Spares come in between a split and its subgroups, while another rank has no holder.
TEST(SeededSchedule, HasSparesNameTheSameSubgroupsAsTheOthers) {
  EXPECT_THAT(run_schedule(kFirstSpareSchedule + 5916).complaints, IsEmpty());
}

class SchedulesWithSharedBuffers : public testing::TestWithParam<std::uint64_t> {
  void SetUp() override { setenv("SHARED_BUFFERS", "1", 1); }
  void TearDown() override { unsetenv("SHARED_BUFFERS"); }
};

TEST_P(SchedulesWithSharedBuffers, KeepEveryPromise) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 20; ++seed) {
    EXPECT_THAT(run_schedule(seed).complaints, IsEmpty())
        << "see: SHARED_BUFFERS=1 fault-schedules " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Share, SchedulesWithSharedBuffers,
                         testing::Values(0, kFirstSpareSchedule, kFirstBatchSchedule));

class CompressedSchedules : public testing::TestWithParam<std::uint64_t> {
  void SetUp() override { setenv("SHRINKING_DATA", "1", 1); }
  void TearDown() override { unsetenv("SHRINKING_DATA"); }
};

TEST_P(CompressedSchedules, KeepEveryPromise) {
  std::size_t compressed = 0;
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 15; ++seed) {
    Verdict verdict = run_schedule(seed);
    EXPECT_THAT(verdict.complaints, IsEmpty()) << "see: SHRINKING_DATA=1 fault-schedules " << seed;
    compressed += verdict.tally["runs.with_compression"];
  }
  EXPECT_GE(compressed, 5);
}

// The first family's calls are mostly too short to be compressed.
INSTANTIATE_TEST_SUITE_P(Share, CompressedSchedules, testing::Values(kFirstLinkSchedule));

class FourPortSchedules : public testing::TestWithParam<std::uint64_t> {
  void SetUp() override { setenv("FOUR_PORTS", "1", 1); }
  void TearDown() override { unsetenv("FOUR_PORTS"); }
};

TEST_P(FourPortSchedules, KeepEveryPromise) {
  std::size_t packed = 0;
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 20; ++seed) {
    Verdict verdict = run_schedule(seed);
    EXPECT_THAT(verdict.complaints, IsEmpty()) << "see: FOUR_PORTS=1 fault-schedules " << seed;
    packed += verdict.tally["runs.with.link-packing"];
  }
  EXPECT_GE(packed, 8);
}

INSTANTIATE_TEST_SUITE_P(Share, FourPortSchedules,
                         testing::Values(0, kFirstLinkSchedule, kFirstSpareSchedule));

// Spares run out as the job ends, so some ranks leave and the rest wait.
TEST(SeededSchedule, FindsAMismatchWhileARankHasNoHolder) {
  EXPECT_THAT(run_schedule(kFirstSpareSchedule + 667).complaints, IsEmpty());
}

// A rank comes back, and finds a nested communicator whose parent has been closed.
TEST(SeededSchedule, ReopensAChildOfAClosedParent) {
  EXPECT_THAT(run_schedule(9'002'002'320).complaints, IsEmpty());
}

// A rank comes back between the making of a parent and a subgroup of it.
TEST(SeededSchedule, HasAllRanksNameTheSameSubgroup) {
  EXPECT_THAT(run_schedule(kFirstCommunicatorSchedule + 500'018).complaints, IsEmpty());
}

// A node is isolated while its rank waits for a subgroup, and then rejoins.
TEST(SeededSchedule, LeavesNoRequestForADecisionOverFromAnEarlierIncarnation) {
  EXPECT_THAT(run_schedule(kFirstCommunicatorSchedule + 7'300'135).complaints, IsEmpty());
}

// Faults and their maps then often come while nodes wait for their plans.
TEST(SeededSchedule, KeepsEveryPromiseWhenPlanningTakesTime) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    for (const std::uint64_t first : {std::uint64_t{0}, kFirstLinkSchedule}) {
      EXPECT_THAT(run_schedule(first + seed, nullptr, 100us).complaints, IsEmpty()) << first + seed;
    }
  }
}

class ExchangeSchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ExchangeSchedules, KeepEveryPromise) {
  const std::uint64_t first = kFirstExchangeSchedule + GetParam() * 10;
  for (std::uint64_t seed = first; seed < first + 10; ++seed) {
    EXPECT_THAT(run_schedule(seed).complaints, IsEmpty()) << "see: fault-schedules " << seed;
    if (seed % 5 != 0) continue;
    EXPECT_THAT(run_schedule(seed, nullptr, 100us).complaints, IsEmpty()) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Share, ExchangeSchedules, testing::Range<std::uint64_t>(0, 20));

class BatchSchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(BatchSchedules, KeepEveryPromise) {
  const std::uint64_t first = kFirstBatchSchedule + GetParam() * 8;
  for (std::uint64_t seed = first; seed < first + 8; ++seed) {
    const Duration planning_step = seed % 5 == 0 ? 100us : 0us;
    EXPECT_THAT(run_schedule(seed, nullptr, planning_step).complaints, IsEmpty()) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Share, BatchSchedules, testing::Range<std::uint64_t>(0, 10));

class MessageSchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(MessageSchedules, KeepEveryPromise) {
  const std::uint64_t first = kFirstMessageSchedule + GetParam() * 8;
  std::size_t received = 0;
  for (std::uint64_t seed = first; seed < first + 8; ++seed) {
    Verdict verdict = run_schedule(seed);
    EXPECT_THAT(verdict.complaints, IsEmpty()) << "see: fault-schedules " << seed;
    received += verdict.tally["outcomes.of_receives.none"];
  }
  EXPECT_GT(received, 0U);
}

// In each, requests that had their messages stay open over a restore.
TEST(MessageSchedulesThatFailed, GiveNoMessageAfterItsLife) {
  for (const std::uint64_t place : {89, 414, 489})
    EXPECT_THAT(run_schedule(kFirstMessageSchedule + place).complaints, IsEmpty()) << place;
}

INSTANTIATE_TEST_SUITE_P(Share, MessageSchedules, testing::Range<std::uint64_t>(0, 5));

class RecurringSchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RecurringSchedules, KeepEveryPromise) {
  const std::uint64_t first = kFirstRecurringSchedule + GetParam() * 10;
  for (std::uint64_t seed = first; seed < first + 10; ++seed) {
    EXPECT_THAT(run_schedule(seed).complaints, IsEmpty()) << "see: fault-schedules " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Share, RecurringSchedules, testing::Range<std::uint64_t>(0, 4));

TEST(HalfSchedules, KeepEveryPromise) {
  for (std::uint64_t seed = kFirstHalfSchedule; seed < kFirstHalfSchedule + 100; ++seed) {
    EXPECT_THAT(run_schedule(seed).complaints, IsEmpty()) << "see: fault-schedules " << seed;
  }
}

TEST(HalfSchedules, GoOnWithoutTheLowestNodeIfItsLauncherLives) {
  for (std::uint64_t place = 0; place < 60; ++place) {
    EXPECT_THAT(run_schedule(kFirstLowerHalfSchedule + place).complaints, IsEmpty()) << place;
  }
}

TEST(HalfSchedules, KeepInStepOnASubgroupThatStartsAfresh) {
  for (const std::uint64_t place : {800565, 800994, 801491}) {
    EXPECT_THAT(run_schedule(kFirstHalfSchedule + place).complaints, IsEmpty()) << place;
  }
}

class BlightSchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(BlightSchedules, KeepEveryPromise) {
  const std::uint64_t seed = kFirstBlightSchedule + GetParam();
  EXPECT_THAT(run_schedule(seed).complaints, IsEmpty()) << "see: fault-schedules " << seed;
}

INSTANTIATE_TEST_SUITE_P(Share, BlightSchedules, testing::Range<std::uint64_t>(0, 4));

// Links of 12.5 kB/s are given up there, each with over three seconds of backlog.
TEST(BlightSchedule, MayGiveUpASlowLinkForItsBacklog) {
  EXPECT_THAT(run_schedule(kFirstBlightSchedule + 149).complaints, IsEmpty());
}

class PortSchedules : public testing::TestWithParam<std::uint64_t> {};

TEST_P(PortSchedules, KeepEveryPromise) {
  const std::uint64_t first = kFirstPortSchedule + GetParam() * 10;
  for (std::uint64_t seed = first; seed < first + 10; ++seed) {
    EXPECT_THAT(run_schedule(seed).complaints, IsEmpty()) << "see: fault-schedules " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Share, PortSchedules, testing::Range<std::uint64_t>(0, 4));

// Each of these once found a bug. A seed's draws change with the library, and neither meets its bug
// any longer, so each bug has a test of its own: in found_bugs_test.cpp and emulator_test.cpp.
TEST(SeededSchedule, ThatOnceFailedKeepsEveryPromise) {
  EXPECT_THAT(run_schedule(kFirstLinkSchedule + 12'234).complaints, IsEmpty());
  EXPECT_THAT(run_schedule(82'973).complaints, IsEmpty());
}

TEST(Alibis, ComplainOfAHealthyLinkOrPortThatIsBlamedOrDropped) {
  Alibis alibis(Map({3, 3}));
  alibis.trouble({NodeId{1}, NodeId{0}});
  alibis.slow_port(NodeId{2});
  alibis.take_away(NodeId{8});
  alibis.observe(NodeId{0}, {.kind = EventKind::link_distrusted, .subject = 1});
  alibis.observe(NodeId{7}, {.kind = EventKind::link_down, .subject = 8});
  alibis.observe(NodeId{7}, {.kind = EventKind::link_distrusted, .subject = 8});
  alibis.observe(NodeId{2}, {.kind = EventKind::link_down, .subject = 5});
  Rates rates;
  for (const NodeId node : {NodeId{1}, NodeId{2}}) rates.set(node, Share{50});
  alibis.judge(rates);
  EXPECT_THAT(alibis.complaints(), testing::ElementsAre("the healthy link 2-5 was dropped",
                                                        "the healthy link 7-8 was blamed",
                                                        "the healthy port of node 1 was blamed"));
}

TEST(Alibis, ReadTheSameFromANodesLog) {
  Alibis alibis(Map({3, 3}));
  EXPECT_FALSE(alibis.read(NodeId{0}, "gridcast info, node 0: the link to node 3 is up"));
  alibis.read(NodeId{0}, "gridcast info, node 0: the link to node 1 is down");
  alibis.read(NodeId{0}, "gridcast info, node 0: the link to node 2 at (0,2) is lossy");
  alibis.read(NodeId{4}, "gridcast warning, node 4: the port of node 4 at (1,1) carries 20% of");
  EXPECT_THAT(alibis.complaints(), testing::ElementsAre("the healthy link 0-1 was dropped",
                                                        "the healthy link 0-2 was blamed",
                                                        "the healthy port of node 4 was blamed"));
}

TEST(SeededSchedule, ReplaysExactly) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(run_schedule(kFirstLinkSchedule + seed).fingerprint,
              run_schedule(kFirstLinkSchedule + seed).fingerprint);
    EXPECT_EQ(run_schedule(seed).fingerprint, run_schedule(seed).fingerprint);
  }
}

void expect_every_promise_kept(RealTrial trial) {
  trial.mix.mean_gap = 400ms;
  trial.mix.kinds = kOutages;
  trial.faults = 12;
  Verdict verdict = run(trial);
  EXPECT_THAT(verdict.complaints, IsEmpty());
  EXPECT_GT(verdict.tally["outcomes.none"], 0U);
  EXPECT_GT(verdict.tally["outcomes.membership_changed"], 0U);
}

TEST(RealProcesses, KeepEveryPromiseInExchangesAndAllToAlls) {
  expect_every_promise_kept(
      {.shape = {3, 4}, .ranks_per_node = 2, .mix = {.seed = 7}, .exchanges = true});
}

TEST(RealProcesses, KeepEveryPromiseInBatches) {
  expect_every_promise_kept(
      {.shape = {3, 4}, .ranks_per_node = 2, .mix = {.seed = 9}, .batches = true});
}

TEST(RealProcesses, KeepEveryPromiseWithMessages) {
  expect_every_promise_kept(
      {.shape = {3, 3}, .ranks_per_node = 2, .mix = {.seed = 11}, .messages = true});
}

TEST(RealProcesses, KeepEveryPromiseOverSharedMemory) {
  expect_every_promise_kept({.shape = {4, 4}, .mix = {.seed = 1}});
}

TEST(RealProcesses, KeepEveryPromiseOverTcpWithTwoRanksANode) {
  expect_every_promise_kept({.shape = {3, 3, false},
                             .ranks_per_node = 2,
                             .settings = {{"transport", "tcp"}},
                             .mix = {.seed = 2}});
}

void expect_takeovers(std::map<std::string, std::string> settings) {
  Verdict verdict = run({.shape = {3, 4},
                         .ranks_per_node = 2,
                         .settings = std::move(settings),
                         .mix = {.seed = 2, .mean_gap = 300ms, .kinds = kOutages},
                         .faults = 16,
                         .spares = Holders({node_id(5)})});
  EXPECT_THAT(verdict.complaints, IsEmpty());
  EXPECT_GT(verdict.tally["ranks.taken_over"], 0U);
}

TEST(RealProcesses, KeepEveryPromiseThroughTakeovers) { expect_takeovers({}); }

// A takeover has 6 s, so that a loaded host passes. Here that is a tenth of the timeout.
TEST(RealProcesses, WaitForNoTimeoutInATakeover) {
  expect_takeovers({{"suspicion-timeout", "60s"}});
}

// The same grid. Only a simulated clock can hold a takeover to much less than a timeout.
TEST(ATakeover, WaitsForNoTimeoutWhicheverHolderIsKilled) {
  Map map(Shape{3, 4});
  map.set_holders(Holders({node_id(5)}));
  for (const std::size_t victim : {0, 1, 2, 3, 4, 6, 7, 8, 9, 10, 11}) {
    int taken_over = 0;
    sim::Simulation simulation({.first_map = map, .ranks_per_node = 2}, [&](sim::Process& process) {
      Communicator world = process.join();
      taken_over += world.rejoined() ? 1 : 0;
      while (world.successes() < 100) {
        if (world.barrier()) process.sleep(20ms);
      }
    });
    simulation.after(1s, [&] { simulation.kill(node_id(victim)); });
    int in_time = 0;
    simulation.after(1300ms, [&] { in_time = taken_over; });
    EXPECT_EQ(simulation.run(), std::nullopt);
    EXPECT_EQ(in_time, 2) << "node " << victim;
  }
}

TEST(RealProcesses, HaveASpareTakeOverFromAHolderThatIsKilled) {
  Verdict verdict = run({.shape = {3, 3},
                         .ranks_per_node = 2,
                         .mix = {.seed = 2, .kinds = {launch::FaultKind::kill}},
                         .faults = 1,
                         .spares = Holders({node_id(4)})});
  EXPECT_THAT(verdict.complaints, IsEmpty());
  EXPECT_EQ(verdict.tally["ranks.taken_over"], 2U);
}

// As when the program is being rebuilt.
TEST(RealProcesses, EndWithAComplaintIfARankCannotBeStartedAgain) {
  const std::string started = testing::TempDir() + "started-" + std::to_string(getpid());
  std::filesystem::create_directory(started);
  const Verdict verdict =
      run({.shape = {3, 3},
           .mix = {.seed = 1, .kinds = {launch::FaultKind::restart}},
           .faults = 1,
           .wrapper = {"sh", "-c", R"(mkdir "$0/$GRIDCAST_RANK" && exec "$@")", started}});
  std::filesystem::remove_all(started);
  EXPECT_THAT(verdict.complaints, testing::Contains(testing::HasSubstr("ended by itself")));
}

// Otherwise `process-faults` would find no false blame, merely because the log's words had changed.
TEST(RealProcesses, AreHeardToDropTheLinksOfANodeThatRestarts) {
  Verdict verdict = run({.shape = {3, 3},
                         .mix = {.seed = 1, .kinds = {launch::FaultKind::kill}},
                         .faults = 1,
                         .judges_links = true});
  EXPECT_GT(verdict.tally["links.found_at_fault"], 0U);
}

TEST(RealProcesses, NoTroubledLinkChangesTheMembers) {
  for (const char* transport : {"auto", "tcp"}) {
    Verdict verdict = run({.shape = {4, 4},
                           .settings = {{"transport", transport}},
                           .most_bytes = 1 << 20,
                           .mix = {.seed = 4, .mean_gap = 200ms, .kinds = kLinkTroubles},
                           .faults = 12});
    EXPECT_THAT(verdict.complaints, IsEmpty());
    EXPECT_GT(verdict.tally["outcomes.none"], 0U);
    EXPECT_EQ(verdict.tally["outcomes.membership_changed"], 0U);
  }
}

// This seed's program is mostly nonblocking calls, whose buffers it watches while they are open.
TEST(RealProcesses, AFurtherRankSeesNoByteOfACallWhileTheOneBeforeIsOpen) {
  expect_every_promise_kept({.shape = {4, 5, false}, .ranks_per_node = 2, .mix = {.seed = 3003}});
}

}  // namespace
}  // namespace gridcast::faults
