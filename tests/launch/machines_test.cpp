#include "launch/cluster/hosts.hpp"
#include "shell.hpp"

namespace gridcast::launch {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Machines = Shell;

TEST(Hosts, ExpandAsSlurmWritesThem) {
  EXPECT_THAT(expand_hosts("a,n[08-10,3],r[1-2]x[5] b"),
              ElementsAre("a", "n08", "n09", "n10", "n3", "r1x5", "r2x5", "b"));
  for (const char* bad : {"", "n[1-", "n]1[", "n[3-1]", "n[x]", "n[0-99999999]", "/no/file"}) {
    EXPECT_THROW(expand_hosts(bad), std::invalid_argument) << bad;
  }
}

TEST_F(Machines, AHostFileMayBeAsASchedulerOrAnEditorWroteIt) {
  const auto with = [&](const std::string& text) {
    return run(fmt::format(R"(printf "{}" > hosts; for m in 0 1; do
        gridcast run --grid 2x1 {} --machine $m --patience 20s -- echo up 2>&1 & done | sort)",
                           text, among("hosts")))
        .output;
  };
  for (const char* text :
       {R"($A 4\n$B 4\n)", R"($A\n$A\n$B\n$B\n$A\n)", "$A 4 $B 4",
        R"($A 4 all.q@$A UNDEFINED\n$B 4 all.q@$B 0,0:0,1\n)", R"($A slots = 4\nme@$B slots= 4\n)",
        R"(\357\273\277$A\r\n$B\r\n)", R"(# ours\r$A\r$B\r)", "$A:4,$B:4"}) {
    EXPECT_EQ(with(text), "[0] up\n[1] up\n") << text;
  }
  EXPECT_THAT(with(R"(\377\376a\000)"), HasSubstr("line 1"));
}

TEST_F(Machines, ABenchmarkThatCannotStartSaysWhy) {
  const Result result = run(R"(echo '[ $GRIDCAST_RANK = 1 ] && exit 0; exec "$@"' > wrap
      gridcast bench --grid 1x2 --op barrier --wrapper 'sh wrap' 2>&1)");
  EXPECT_THAT(result.output, HasSubstr("before it joined"));
}

TEST_F(Machines, EachStartsItsOwnShareInAnyOrder) {
  EXPECT_EQ(run(fmt::format(R"(for m in $C $A $B; do
          gridcast run --grid 3x2 {} --machine $m --event-log $m.log -- true & sleep 0.3
        done; wait
        for m in $A $B $C; do echo $(grep '"start",' $m.log | grep -o '"rank":.'); done)",
                            among("$A,$B,$C")))
                .output,
            "\"rank\":0 \"rank\":1\n\"rank\":2 \"rank\":3\n\"rank\":4 \"rank\":5\n");
}

TEST_F(Machines, AllExitWithTheFailureOfAnyOne) {
  EXPECT_EQ(run(fmt::format(R"(for m in $(seq 0 11); do
          (gridcast run --grid 12x1 {} --machine $m -- sh -c 'exit $((GRIDCAST_RANK == 7 ? 9 : 0))'
           echo $?) 2>/dev/null &
        done | uniq -c | xargs)",
                            among("${A%.1}.[1-12]")))
                .output,
            "12 9\n");
}

TEST_F(Machines, OneThatNeverComesIsNamedAndNothingStarts) {
  const Result result = run(fmt::format(R"(
      gridcast run --grid 3x2 {} --machine 0 --patience 1s -- echo started 2>&1 | sed "s/$B/B/")",
                                        among("$A,$B")));
  EXPECT_THAT(result.output, HasSubstr("never came: B."));
  EXPECT_THAT(result.output, Not(HasSubstr("[0]")));
}

TEST_F(Machines, OneWithAnotherKeyIsNotHeard) {
  const Result result =
      run(fmt::format(R"(umask 077; mkdir other; head -c 32 /dev/urandom > other/key
      (cd other; gridcast run --grid 2x2 {0} --machine 1 --patience 2s -- true) &
      gridcast run --grid 2x2 {0} --machine 0 --patience 2s -- true; code=$?; wait; exit $code)",
                      among("$A,$B")));
  EXPECT_EQ(result.code, 1);
  EXPECT_THAT(result.output, AllOf(HasSubstr("has another key"), Not(HasSubstr("never came"))));
}

TEST_F(Machines, ThatWereGivenDifferentGridsRefuseToStart) {
  const Result result = run(fmt::format(R"(gridcast run --grid 2x3 {0} --machine 1 -- true &
      gridcast run --grid 2x2 {0} --machine 0 -- true; code=$?; wait; exit $code)",
                                        among("$A,$B")));
  EXPECT_EQ(result.code, 2);
  EXPECT_THAT(result.output, HasSubstr("differ"));
}

// As when a stranger passes calls on to another job that has the same key.
TEST_F(Machines, OneOfAnotherJobIsNotHeard) {
  const Result result = run(fmt::format(R"(
      gridcast run --grid 2x2 {} --machine 1 --patience 2s -- true &
      gridcast run --grid 2x2 {} --machine 0 --patience 2s -- true; code=$?; wait; exit $code)",
                                        among("$C,$B"), among("$A,$B")));
  EXPECT_EQ(result.code, 1);
  EXPECT_THAT(result.output, HasSubstr("never came"));
}

TEST_F(Machines, OneThatIsLostIsNamedAndWhatItSaidStillCounts) {
  const Result result = run(fmt::format(R"(
      gridcast run --grid 2x2 {0} --machine 1 -- \
        sh -c '[ $GRIDCAST_RANK = 2 ] && exit 4; sleep 9999' 2> said & lost=$!
      gridcast run --grid 2x2 {0} --machine 0 -- true & 
      await grep -qs code said; sleep 0.5; kill -9 $lost; wait $!)",
                                        among("$A,$B") + " --programs-differ"));
  EXPECT_EQ(result.code, 4);
  EXPECT_THAT(result.output, HasSubstr("were lost"));
}

TEST_F(Machines, OneThatComesBackRejoinsAndHearsWhatItMissed) {
  const Result result = run(fmt::format(R"(
      program='[ -e again ] && exec touch back; touch up; sleep 9999'
      gridcast run --grid 2x2 {0} --machine 1 -- sh -c "$program" & lost=$!
      gridcast run --grid 2x2 {0} --machine 0 -- \
        bash -c '[ $GRIDCAST_RANK = 1 ] && exit 4; await test -e back' 2> said &
      await test -e up; await grep -q code said; kill -9 $lost
      await "! grep -qs 'State:.[^Z]' /proc/$lost/status"
      touch again; gridcast run --grid 2x2 {0} --machine 1 --rejoin $(gridcast status --run) -- sh -c "$program"
      code=$?; wait; cat said; exit $code)",
                                        among("$A,$B") + " --programs-differ"));
  EXPECT_EQ(result.code, 4);
  EXPECT_THAT(result.output, Not(HasSubstr("were lost")));
}

TEST_F(Machines, AWiringFileSaysWhichNodesEachOneRunsAndTurnsEmulationOff) {
  EXPECT_EQ(run(fmt::format(R"(printf "$A:9001\n$B:9001\n$B:9002\n$A:9002\n" > wiring
        for m in $A $B; do
          gridcast run --grid 2x2 --wiring wiring {} --machine $m -- printenv GRIDCAST_EMULATE > $m &
        done; wait; sort $B)",
                            among("''")))
                .output,
            "[1] false\n[2] false\n");
}

TEST_F(Machines, AllRefuseAWiringThatTakesOneLaunchersPort) {
  EXPECT_THAT(run(R"(printf "$A:9001\n$B:9001\n" > wiring
        gridcast run --grid 1x2 --wiring wiring --port 9000 --key-file key --patience 1s \
          --machine $A -- true 2>&1)")
                  .output,
              HasSubstr("the launchers use ports 9000 to 9001"));
}

TEST_F(Machines, ThePlacementCountsHostsAndNotTasks) {
  EXPECT_EQ(run(fmt::format(R"(export SLURM_STEP_NUM_TASKS=4 SLURM_STEP_NODELIST=$A,$B
        for task in 0 1 2 3; do
          SLURM_PROCID=$task SLURM_LOCALID=$((task % 2)) \
            gridcast run --grid 4x3 {} --no-labels -- printenv GRIDCAST_PLACEMENT &
        done | uniq)",
                            among("''")))
                .output,
            "found:2x3\n");
}

TEST_F(Machines, APlacementThatIsGivenIsKeptAndFollowedIfItHasAsManyMachines) {
  const auto second_share = [&](const char* placement) {
    return run(fmt::format(R"(for m in $A $B; do
          gridcast run --grid 2x2 {} --machine $m --placement {} -- printenv GRIDCAST_PLACEMENT > $m &
        done; wait; sort $B)",
                           among("$A,$B"), placement))
        .output;
  };
  EXPECT_EQ(second_share("columns"), "[1] columns\n[3] columns\n");
  EXPECT_EQ(second_share("nodes"), "[2] nodes\n[3] nodes\n");
}

TEST_F(Machines, SlurmTasksShareOutANodesRanks) {
  EXPECT_EQ(run(fmt::format(R"(export SLURM_STEP_NUM_TASKS=4 SLURM_STEP_NODELIST=$A,$B
        for task in 0 1 2 3; do
          SLURM_PROCID=$task SLURM_LOCALID=$((task % 2)) \
            gridcast run --grid 2x1 --ranks-per-node 2 {} --programs-differ -- echo task $task &
        done | sort)",
                            among("''")))
                .output,
            "[0] task 0\n[1] task 1\n[2] task 2\n[3] task 3\n");
}

}  // namespace
}  // namespace gridcast::launch
