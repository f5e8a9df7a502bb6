#include "os/cores.hpp"
#include "shell.hpp"

namespace gridcast::launch {
namespace {

using testing::HasSubstr;
using GridcastRun = Shell;

TEST_F(GridcastRun, LabelsEveryLineWithItsRank) {
  EXPECT_EQ(run("gridcast run --grid 1x2 --ranks-per-node 2 -- sh -c "
                "'printf \"I am \"; sleep 0.1; printf $GRIDCAST_RANK' | sort")
                .output,
            "[0] I am 0\n[1] I am 1\n[2] I am 2\n[3] I am 3\n");
}

TEST_F(GridcastRun, KeepsStandardErrorApartAndGivesRankZeroTheInput) {
  EXPECT_EQ(
      run("echo hello | gridcast run --grid 1x2 -- sh -c 'cat; echo no >&2' 2>/dev/null").output,
      "[0] hello\n");
}

TEST_F(GridcastRun, TurnsRoundsOffOnlyIfRanksOutnumberCoresAndNobodyAskedForThem) {
  const auto rounds_on_one_core = [&](const std::string& options) {
    return run("taskset -c $(awk '{print $39}' /proc/self/stat) gridcast run --no-labels " +
               options + " -- sh -c 'echo ${GRIDCAST_ROUNDS:-true}' | sort -u")
        .output;
  };
  EXPECT_EQ(rounds_on_one_core("--emulate false --grid 1x2"), "false\n");
  EXPECT_EQ(rounds_on_one_core("--emulate false --grid 1x1"), "true\n");
  EXPECT_EQ(rounds_on_one_core("--emulate false --grid 1x2 --rounds true"), "true\n");
}

TEST_F(GridcastRun, CountsNoCoreForAnIdleSpare) {
  const std::vector<int> cores = os::cores_of_this_thread();
  if (os::available_cores() < 2) GTEST_SKIP() << "it takes two cores";
  EXPECT_EQ(run(fmt::format("taskset -c {},{} gridcast run --no-labels --emulate false --grid 1x3 "
                            "--spares 1 -- sh -c 'echo ${{GRIDCAST_ROUNDS:-true}}' | grep -c false",
                            cores[0], cores[1]))
                .output,
            "0\n");
}

TEST_F(GridcastRun, LinksOneMachinesNodesThroughMemoryUnlessToldOtherwise) {
  const auto transport_with = [&](const std::string& options) {
    return run("gridcast run --no-labels --grid 1x2 --emulate false " + options +
               " -- printenv GRIDCAST_TRANSPORT | sort -u")
        .output;
  };
  EXPECT_EQ(transport_with(""), "memory\n");
  EXPECT_EQ(transport_with("--transport tcp"), "tcp\n");
}

TEST_F(GridcastRun, StartsNoDeadNode) {
  EXPECT_EQ(run("gridcast run --grid 2x2 --dead 1 -- echo | sort").output, "[0] \n[2] \n[3] \n");
}

TEST_F(GridcastRun, ExitsWithTheCodeOfTheFirstFailureAndLetsTheOthersFinish) {
  const Result result = run(
      "gridcast run --grid 2x2 -- sh -c '[ $GRIDCAST_RANK = 2 ] && exit 7; sleep 0.3; echo done'");
  EXPECT_EQ(result.code, 7);
  EXPECT_THAT(result.output, HasSubstr("rank 2 on node 2 at (1,0) exited with code 7"));
  EXPECT_THAT(result.output, HasSubstr("[3] done"));
}

// The launcher is stopped meanwhile, so that it finds all four ends at once.
TEST_F(GridcastRun, BlamesTheRankThatFailedFirstAndNotThoseThatFollowed) {
  const Result result = run(R"script(gridcast run --grid 2x2 -- bash -c '
      echo $$ > pid$GRIDCAST_RANK
      ended() { grep -qs ") Z" /proc/$(cat pid$1 2>/dev/null)/stat; }
      [ $GRIDCAST_RANK != 3 ] && { await ended 3; exit 1; }
      await test -s pid0 -a -s pid1 -a -s pid2; sleep 0.2; kill -STOP $PPID
      (await "ended 0 && ended 1 && ended 2"; kill -CONT $PPID) & exit 7')script");
  EXPECT_EQ(result.code, 7);
  EXPECT_THAT(result.output, HasSubstr("first, rank 3"));
}

TEST_F(GridcastRun, ReportsASignalAsShellsDo) {
  const Result result = run("gridcast run -- sh -c 'kill -SEGV $$'");
  EXPECT_EQ(result.code, 128 + SIGSEGV);
  EXPECT_THAT(result.output, HasSubstr("SIGSEGV"));
}

TEST_F(GridcastRun, FailFastEndsTheOthers) {
  EXPECT_EQ(run("gridcast run --grid 2x2 --fail-fast -- "
                "sh -c '[ $GRIDCAST_RANK = 2 ] && exit 3; sleep 9999'")
                .code,
            3);
}

TEST_F(GridcastRun, RestartsADeadNodeWithAllItsRanksAndItsFolder) {
  const Result result = run(R"(gridcast run --ranks-per-node 2 --restarts 1 -- bash -c '
      mark=$GRIDCAST_STATE/node-0/$GRIDCAST_RANK; [ -e $mark ] && exec echo back; touch $mark
      [ $GRIDCAST_RANK = 0 ] && sleep 9999; await test -e ${mark%1}0; exit 1')");
  EXPECT_EQ(result.code, 0);
  EXPECT_THAT(result.output, AllOf(HasSubstr("[0] back"), HasSubstr("[1] back")));
}

TEST_F(GridcastRun, GivesUpRestartingAfterTheStatedNumber) {
  EXPECT_EQ(run("gridcast run --restarts 2 -- sh -c 'echo try; exit 5' 2>/dev/null").output,
            "[0] try\n[0] try\n[0] try\n");
}

TEST_F(GridcastRun, EndsAJobWhoseLibraryIsOfAnotherVersion) {
  const Result result = run("gridcast run -- sh -c 'touch $GRIDCAST_MAILBOX/joined; sleep 30'");
  EXPECT_EQ(result.code, 2);
  EXPECT_THAT(result.output, HasSubstr("is of another version than the gridcast command"));
}

TEST_F(GridcastRun, FailsSuchAJobThoughItEndsAtOnce) {
  for (int time = 0; time < 5; ++time) {
    const Result result = run("gridcast run -- sh -c ': > $GRIDCAST_MAILBOX/joined'");
    EXPECT_EQ(result.code, 2);
    EXPECT_THAT(result.output, HasSubstr("is of another version than the gridcast command"));
  }
}

TEST_F(GridcastRun, EndsSuchAJobThoughAProgramOfThisVersionCameFirst) {
  const Result result = run("gridcast run -- sh -c '" GRIDCAST_PLANNED_RANK
                            " p; touch $GRIDCAST_MAILBOX/joined; sleep 30'");
  EXPECT_EQ(result.code, 2);
  EXPECT_THAT(result.output, HasSubstr("is of another version than the gridcast command"));
}

TEST_F(GridcastRun, ALibraryRefusesALauncherOfAnotherVersion) {
  const Result result =
      run("gridcast run -- sh -c 'rm -f $GRIDCAST_MAILBOX/launcher-version-*; "
          "exec " GRIDCAST_PLANNED_RANK " p'");
  EXPECT_NE(result.code, 0);
  EXPECT_THAT(result.output, HasSubstr("is of another version than this program's library"));
}

class Ended : public Shell, public testing::WithParamInterface<const char*> {};

TEST_P(Ended, LeavesNoProcessOrFile) {
  EXPECT_EQ(run(fmt::format(R"sh(set -m
      gridcast run --grid 2x2 --grace-period 2s -- sh -c 'trap "" INT TERM; sleep 9999 & echo $$ $! >> pids; wait' 2> said &
      await '[ "$(cat pids 2>/dev/null | wc -w)" = 8 ]'; set +m
      {{ kill -{} $!; wait $!; }} 2>/dev/null; echo $(($? > 128))
      for pid in $(cat pids); do await "! grep -qs 'State:.[^Z]' /proc/$pid/status"; done
      await '[ -z "$(ls tmp)" ]')sh",
                            GetParam()))
                .output,
            "1\n");
}
INSTANTIATE_TEST_SUITE_P(BySignal, Ended, testing::Values("INT", "TERM", "KILL"));

TEST_F(GridcastRun, RefusesBadInputWithOneMessageBeforeAnythingStarts) {
  const std::pair<const char*, const char*> cases[] = {
      {"gridcast run --grid 3 -- touch ran", "ROWSxCOLUMNS"},
      {"gridcast run --grid 2x2 --dead 9 -- touch ran", "no node 9"},
      {"gridcast run -- no-such-program", "no program no-such-program"},
      {"gridcast run --grid 2x2", "program is required"},
      {"ulimit -n 200; gridcast run --grid 16x16 -- touch ran", "open files"},
      {"gridcast run --grid 2x2 --hosts $A,$B --machine 0 -- touch ran", "--key-file"},
      {"gridcast run --grid 2x2 --hosts $A,$B --key-file key -- touch ran", "--machine"},
      {"gridcast run --hosts $A,$B --key-file key --machine 0 -- touch ran", "too many"},
      {"gridcast run --random-faults 1 --fault-kinds kill -- touch ran", "survive none"},
  };
  for (const auto& [command, message] : cases) {
    const Result result =
        run(fmt::format("{}; code=$?; ls tmp; test ! -e ran && exit $code", command));
    EXPECT_EQ(result.code, 2) << command;
    EXPECT_THAT(result.output, HasSubstr(message));
    EXPECT_EQ(std::ranges::count(result.output, '\n'), 1) << result.output;
  }
}

}  // namespace
}  // namespace gridcast::launch
