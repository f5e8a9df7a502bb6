// Jobs that lose their majority for good, and jobs that only seem to.
#include "launch/process/majority_check.hpp"
#include "shell.hpp"

namespace gridcast::launch {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kEnded = "no majority can ever form again";
// Ranks 1 and 2 are both stopped before either dies, so neither votes on the other.
constexpr const char* kKillTwo = R"sh((await test -s pid0 -a -s pid1 -a -s pid2
    two="$(cat pid1) $(cat pid2)"; kill -STOP $two
    for p in $two; do await "! grep -q '^State:.[RSD]' /proc/$p/task/*/status"; done
    kill -KILL $two) &
)sh";

class Stranded : public Shell {
 protected:
  // In `script`, `job OPTIONS... -- PLAN...` runs planned_rank.cpp with a plan for each rank.
  Result run_job(const std::string& script) const {
    return run(R"(job() { o=(); while [ "$1" != -- ]; do o+=("$1"); shift; done; shift
        timeout 60 gridcast run "${o[@]}" -- )" GRIDCAST_PLANNED_RANK " \"$@\"; }\n" +
               script);
  }

  void expect_ended(const std::string& script, const std::string& count) const {
    const Result result = run_job(script);
    EXPECT_EQ(result.code, 7) << result.output;
    EXPECT_THAT(result.output, AllOf(HasSubstr(kEnded), HasSubstr(count)));
  }

  void expect_finished(const std::string& script, const std::string& line) const {
    const Result result = run_job(script);
    EXPECT_EQ(result.code, 7) << result.output;
    EXPECT_THAT(result.output, AllOf(Not(HasSubstr(kEnded)), HasSubstr(line)));
  }
};

TEST_F(Stranded, TwoNodesEndWithTheCodeOfTheOneThatFailed) {
  expect_ended("job --grid 1x2 --ranks-per-node 2 -- mm mm mm mx",
               "only 1 of the 2 nodes of map 1");
}

TEST_F(Stranded, ARestartedNodeIsNoVoter) {
  const Result result = run_job(std::string(kKillTwo) + "job --grid 1x3 --restarts 1 -- ml ml ml");
  EXPECT_EQ(result.code, 137) << result.output;
  EXPECT_THAT(result.output, AllOf(HasSubstr(kEnded), HasSubstr("only 1 of the 3 nodes of map 1")));
}

TEST_F(Stranded, HalfThatDieAgainAfterTheirLastRestartAreNotAwaited) {
  expect_ended("job --grid 1x2 --restarts 1 -- mmm mx", "only 1 of the 2 nodes of map 2");
}

TEST_F(Stranded, HalfWithoutTheLowestNodeGoesOnUntilItsRestartsAreUsedUp) {
  expect_ended("job --grid 1x2 --restarts 1 -- mx mmm", "only 1 of the 2 nodes of map 2");
}

// Node 1 is the lowest, so node 2 gets back in, and dies again.
TEST_F(Stranded, TheLowestNodeIsThatOfTheLastMap) {
  expect_ended("job --grid 1x3 --dead 0 --restarts 1 -- m mmm mx",
               "only 1 of the 2 nodes of map 2");
}

TEST_F(Stranded, DeathsCountAgainstTheLastMap) {
  expect_ended("job --grid 1x3 -- mmm mmx mx", "only 1 of the 2 nodes of map 2");
}

TEST_F(Stranded, EveryMachineEndsAlike) {
  const Result result = run_job(
      kKillTwo +
      fmt::format(
          R"(for m in 0 1 2; do (job --grid 3x1 {} --machine $m -- ml ml ml; echo code $?) & done 2>&1 |
         grep -o '^code .*\|{}' | sort -u | xargs)",
          among("$A,$B,$C"), kEnded));
  EXPECT_EQ(result.output, fmt::format("code 137 {}\n", kEnded));
}

TEST_F(Stranded, TasksOfMpirunDoNotWaitForHalfToComeBack) {
  const Result result = run_job(fmt::format(
      R"(export OMPI_COMM_WORLD_SIZE=3 OMPI_COMM_WORLD_LOCAL_SIZE=1 OMPI_COMM_WORLD_LOCAL_RANK=0
         for m in 0 1 2; do (export OMPI_COMM_WORLD_RANK=$m
           job --grid 3x1 {} -- mmm mmx mx; echo code $?) & done 2>&1 |
         grep -o '^code .*\|{}' | sort -u | xargs)",
      among("$A,$B,$C"), kEnded));
  EXPECT_EQ(result.output, fmt::format("code 7 {}\n", kEnded));
}

TEST_F(Stranded, RanksThatOnlyWaitToLeaveEndWellAndKeepTheirOutput) {
  expect_finished("job --grid 1x4 --wrap false -- mwwx mwx mwwp mwwp", "[3] done");
}

TEST_F(Stranded, ARankThatNeedsNoMoreCallsIsLeftToFinish) {
  expect_finished("job --grid 1x2 -- mwwwwp mwx", "[0] done");
}

TEST_F(Stranded, DeathsThatAddUpOverSeveralMapsEndNothing) {
  expect_finished("job --grid 1x5 -- mmmmwwwwmp mmmmmp mmmx mmx mx", "[1] done");
}

// Nodes 0 and 1 have no majority while node 2 is stopped.
TEST_F(Stranded, APausedNodeMayStillVote) {
  expect_finished(R"((await test -s stopped; sleep 8; kill -CONT $(cat stopped)) &
                     job --grid 2x2 -- mmp mmp msmp mwx)",
                  "[2] done");
}

TEST_F(Stranded, AShortIsolationTimeoutIsLeftToRunOut) {
  expect_finished("job --grid 1x2 --isolation-timeout 4s -- mmp mx", "[0] done");
}

TEST(NodeCount, TakesNodesThatHoldAnEarlierMapForVoters) {
  NodeCount count{.epoch = Epoch{1}, .map_size = 9, .nodes = 2, .voters = 0};
  count.add({.epoch = Epoch{2}, .map_size = 5, .nodes = 2, .voters = 1});
  EXPECT_FALSE(count.lacks_majority());
  EXPECT_EQ(
      count,
      (NodeCount{.epoch = Epoch{2}, .map_size = 5, .nodes = 4, .voters = 3, .has_lowest = true}));
}

TEST(MajorityCheck, TrustsNoReportUntilEveryMachineHasAskedAfresh) {
  asio::io_context io;
  const config::Digest secret = config::random_digest();
  MajorityCheck census(io, {}, config::Key(std::as_bytes(std::span(secret))));
  const NodeCount one{.epoch = Epoch{1}, .map_size = 4, .nodes = 1, .voters = 1};
  EXPECT_FALSE(census.judge({{9, one}, {9, one}}));
  EXPECT_FALSE(census.judge({{99, one}, {10, one}}));
  EXPECT_FALSE(census.judge({{99, one}, {}}));
  EXPECT_FALSE(census.judge({{100, one}, {20, one}}));
  EXPECT_TRUE(census.judge({{103, one}, {23, one}}));
}

TEST(MajorityCheck, AsksAfreshOnceTheRestartThatItAwaitedHasCome) {
  asio::io_context io;
  const config::Digest secret = config::random_digest();
  MajorityCheck census(io, {}, config::Key(std::as_bytes(std::span(secret))));
  const NodeCount half{
      .epoch = Epoch{1}, .map_size = 2, .nodes = 1, .voters = 1, .has_lowest = true};
  EXPECT_FALSE(census.judge({{1, half}}, true));
  EXPECT_FALSE(census.judge({{9, half}}, true));
  EXPECT_FALSE(census.judge({{10, half}}, false));
  EXPECT_TRUE(census.judge({{13, half}}, false));
}

}  // namespace
}  // namespace gridcast::launch
