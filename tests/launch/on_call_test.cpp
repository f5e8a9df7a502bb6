// What an operator sees and can do when one of three machines is in trouble.
#include "shell.hpp"

namespace gridcast::launch {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class OnCall : public Shell {
 protected:
  // `on HOST` becomes that machine's launcher, with a temporary folder of its own, and `back HOST`
  // one that rejoins. `start` starts all three as $a, $b and $c, whose output goes to files of
  // those names, and awaits their ranks.
  Result play(const std::string& script) const {
    return run(fmt::format(R"(set -m; mkdir $A $B $C
        on() {{ TMPDIR=$PWD/$1 exec gridcast run --grid 3x2 {} --machine $1 $more -- {} l l l l l l; }}
        back() {{ more+=" --rejoin "$(TMPDIR=$A gridcast status --run); on $1; }}
        start() {{
          on $A &> a & a=$!; on $B &> b & b=$!; on $C &> c & c=$!
          await test -s pid0 -a -s pid1 -a -s pid2 -a -s pid3 -a -s pid4 -a -s pid5
        }}
        codes() {{ for pid; do wait $pid 2> /dev/null; printf "code $?, "; done; echo; }}
        {{ {}
        }} > told 2>&1; sed "s/$A/A/g; s/$B/B/g; s/$C/C/g" told)",
                           among("$A,$B,$C"), GRIDCAST_PLANNED_RANK, script));
  }
};

TEST_F(OnCall, ALostMachineIsNamedByTheLaunchersByStatusAndInTheStory) {
  const Result result = play(R"(more="--state state"; start; kill -9 $c
      await grep -q silent a; TMPDIR=$A gridcast status; rm pid4 pid5
      back $C & c=$!; await test -s pid4 -a -s pid5; await grep -q "'is back'" a
      touch enough; codes $a $b $c; cat a; gridcast story state)");
  EXPECT_THAT(
      result.output,
      AllOf(HasSubstr("C has fallen silent, with nodes 4-5"), HasSubstr("C is back"),
            HasSubstr(
                "To do       no answer from nodes 4-5, so run this on C: gridcast run --rejoin "),
            HasSubstr("no answer from node 5 either"), HasSubstr("this machine rejoins"),
            HasSubstr("lost the link to node 4 at (2,0) of C"),
            HasSubstr("code 0, code 0, code 0")));
}

TEST_F(OnCall, ACutIsNamedWithItsHostsAndItsCostInOneWarningAndByStatus) {
  const Result result =
      play(R"(echo 'fault = [{kind = "cut", after = "1s", links = [[1, 3]]}]' > cut.toml
      more="--faults cut.toml"; start; await grep -q "'is cut'" a; TMPDIR=$A gridcast status
      touch enough; codes $a $b $c; echo warnings $(cat a b c | grep -c "is cut"))");
  EXPECT_THAT(result.output, AllOf(HasSubstr("Weak spots  the link from node 1 at (0,1) of A to "
                                             "node 3 at (1,1) of B is cut; that costs "),
                                   HasSubstr("code 0, code 0, code 0, \nwarnings 1\n")));
}

TEST_F(OnCall, ARestartIsAdvisedForANodeThatHasEndedAndNotForOneThatIsStopped) {
  EXPECT_THAT(play(R"(start; export TMPDIR=$A; kill -STOP $(cat pid5)
      await 'gridcast status | grep "To do"'; kill -9 $(cat pid5); await grep -q SIGKILL c
      await 'gridcast status | grep "To do"'; gridcast stop; wait)")
                  .output,
              AllOf(HasSubstr("a stopped process on C, which is up: no answer from node 5"),
                    HasSubstr("no answer from node 5, so run this on C: gridcast run --rejoin ")));
}

TEST_F(OnCall, StopEndsTheJobOnEveryMachine) {
  EXPECT_THAT(
      play("start; TMPDIR=$B gridcast stop; codes $a $b $c; cat c").output,
      AllOf(HasSubstr("code 143, code 143, code 143"), HasSubstr("`gridcast stop` was run")));
}

TEST_F(OnCall, StatusAndStopNameTheMachinesThatTheLauncherCannotReach) {
  EXPECT_THAT(play(R"(on $A &> a & a=$!; await grep -qs waiting a; export TMPDIR=$A
      gridcast status; gridcast stop; echo stop $?; codes $a)")
                  .output,
              AllOf(HasSubstr("The launcher here waits for B, C"),
                    HasSubstr("but B, C could not be reached"), HasSubstr("stop 1")));
}

TEST_F(OnCall, AMachineThatReachesNoMajorityIsNotToldToRestartTheOthers) {
  EXPECT_THAT(
      play(R"(start; kill -STOP $(cat pid2) $(cat pid3) $(cat pid4) $(cat pid5); export TMPDIR=$A
      await 'gridcast status | grep "To do.*network"'; gridcast stop; wait)")
          .output,
      HasSubstr("To do       check this machine's network"));
}

TEST_F(OnCall, TheStoryOfARunningJobNeedsNoStateFolder) {
  EXPECT_THAT(play(R"(start; kill -9 $(cat pid4); export TMPDIR=$A
      await 'gridcast story 2> /dev/null | grep "rank 4.*left"'; gridcast stop; wait)")
                  .output,
              HasSubstr("rank 4 on node 4 at (2,0) of C left"));
}

TEST_F(OnCall, ARerunAfterACrashRestartsTheNodesThatEnded) {
  const Result result = play(R"(start; (back $C); echo too soon $?
      kill -9 $(cat pid4) $(cat pid5); rm pid4 pid5; await grep -q "'rank 4'" a; await grep -q "'rank 5'" a
      (back $C); echo rerun $?; await test -s pid4 -a -s pid5; touch enough; codes $a $b $c; cat a)");
  EXPECT_THAT(result.output, AllOf(HasSubstr("too soon 2"), HasSubstr("has restarted nodes 4-5"),
                                   HasSubstr("rerun 0"),
                                   HasSubstr("rank 4 on node 4 at (2,0) of C was ended by SIGKILL"),
                                   HasSubstr("code 0, code 0, code 0")));
}

TEST_F(OnCall, DeathsThatARerunMadeGoodAreNeitherToldAgainNorCounted) {
  const Result result = play(R"(start; kill -9 $(cat pid4); await grep -q SIGKILL c
      kill -INT $c; codes $c; grep -o "gridcast stop" c; await grep -q interrupted a; rm pid4 pid5
      back $C & c=$!; await test -s pid4 -a -s pid5; touch enough; codes $a $b $c)");
  EXPECT_THAT(result.output,
              AllOf(HasSubstr("code 130"), HasSubstr("gridcast stop"), Not(HasSubstr("never")),
                    HasSubstr("code 0, code 0, code 0"), Not(HasSubstr("SIGKILL"))));
}

TEST_F(OnCall, ANewKeyInTheSamePlaceBreaksNeitherRestartsNorStatus) {
  const Result result = play(R"(more="--restarts 1"; start; head -c 32 /dev/urandom > key
      old=$(cat pid4); rm pid4; kill -9 $old; await test -s pid4
      TMPDIR=$A gridcast status
      old=$(cat pid4); rm pid4; kill -9 $old; await grep -q "'rank 4'" a
      (back $C); await test -s pid4; touch enough; codes $a $b $c)");
  EXPECT_THAT(result.output,
              AllOf(HasSubstr("Answers     6 nodes"), HasSubstr("has restarted node 4"),
                    HasSubstr("code 0, code 0, code 0")));
}

TEST_F(OnCall, AMachineThatComesBackWithANewKeyIsToldSo) {
  EXPECT_THAT(play(R"(start; kill -9 $c; codes $c; head -c 32 /dev/urandom > key
      more="--patience 3s"; (back $C); touch enough; codes $a $b)")
                  .output,
              HasSubstr("nothing was started, because the launcher on A, B answers, but has "
                        "another key"));
}

// Of four launchers, the second never calls the first.
TEST_F(OnCall, EveryLauncherHearsWhichOneHasAnotherKey) {
  const Result result =
      run(fmt::format(R"(on() {{ exec gridcast run --grid 4x1 {} --machine $1 -- true; }}
      mkdir odd; (cd odd; umask 077; head -c 32 /dev/urandom > key; on $A &> a) &
      on $B &> b & on $C &> c & on $D &> d &
      await grep -qs "'on $A answers'" b; kill $(jobs -p); wait; cat b)",
                      among("$A,$B,$C,$D")));
  EXPECT_THAT(result.output, AllOf(HasSubstr("has another key"), Not(HasSubstr("never: "))));
}

TEST_F(OnCall, WhatACrashedMachineLeftBehindIsNotTakenForAJob) {
  EXPECT_THAT(play("start; cp -r $B/gridcast-* $A/gridcast-stale; TMPDIR=$A gridcast stop; "
                   "touch enough; codes $a; wait")
                  .output,
              HasSubstr("code 143"));
}

TEST_F(OnCall, AWarningNamesTheHostAtTheFarEndOfALink) {
  const Result result = play(R"(more="--impair 1-3:300000:1000000:0s:0s"; start
      await grep -q carries a b; touch enough; wait; cat a b)");
  EXPECT_THAT(result.output,
              HasSubstr("the link from node 1 at (0,1) of A to node 3 at (1,1) of B carries"));
}

TEST_F(OnCall, ALauncherSaysWhomItWaitsFor) {
  EXPECT_THAT(play("on $A &> a & await grep -qs waiting a; kill $!; wait; cat a").output,
              HasSubstr("these machines have not come yet: B, C."));
}

TEST_F(OnCall, AHostFileForMpirunWillDo) {
  EXPECT_EQ(run(fmt::format(R"(printf "$A slots=4 max_slots=8\n$B:4\n" > hosts
      for m in $A $B; do gridcast run --grid 2x1 {} --machine $m -- echo & done | sort)",
                            among("hosts")))
                .output,
            "[0] \n[1] \n");
}

TEST_F(OnCall, DifferentCommandsStartNothing) {
  const Result result = run(fmt::format(R"(for m in 0 1; do
        gridcast bench {1}/workloads/one-broadcast.toml --grid 2x2 --scale 1000 {0} --machine $m --seed $m &
      done; wait $!; echo code $?; wait
      for m in 0 1; do gridcast run --grid 2x2 {0} --machine $m -- echo started $m & done; wait)",
                                        among("$A,$B"), GRIDCAST_SOURCE));
  EXPECT_THAT(result.output,
              AllOf(HasSubstr("workload and its options differ"), HasSubstr("code 2"),
                    HasSubstr("the program or its arguments differ"), Not(HasSubstr("] started"))));
}

}  // namespace
}  // namespace gridcast::launch
