// The mistakes that a new user makes on one machine, and what they are told.
#include "shell.hpp"

namespace gridcast::launch {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class FirstHour : public Shell {
 protected:
  Result with_rank(const std::string& script) const {
    return run(fmt::format("export rank={} workloads={}/workloads\n{}", GRIDCAST_PLANNED_RANK,
                           GRIDCAST_SOURCE, script));
  }
};

TEST_F(FirstHour, ProcessesOfMpirunOrSrunAreToldHowToBeOneJob) {
  for (const std::string count : {"OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "SLURM_STEP_NUM_TASKS",
                                  "WORLD_SIZE", "FLUX_JOB_SIZE", "JSM_NAMESPACE_SIZE"}) {
    EXPECT_THAT(with_rank(count + "=4 $rank p").output,
                AllOf(HasSubstr("gridcast run --grid 1x4 -- "), Not(HasSubstr("done"))));
    EXPECT_EQ(with_rank(count + "=4 GRIDCAST_GRID=1x1 $rank p").output, "done\n");
    EXPECT_EQ(with_rank(count + "=1 $rank p").output, "done\n");
  }
}

TEST_F(FirstHour, AProcessThatIsNotToldHowManyWereStartedDoesNotRunAlone) {
  for (const std::string sign : {"PMIX_RANK=0", "PMIX_RANK=3", "PALS_RANKID=0", "PMI_ID=0",
                                 "PMI_RANK=3", "LSF_PM_TASKID=1", "PBS_TASKNUM=0000000A"}) {
    for (const char* command :
         {" $rank p", " gridcast run -- $rank p", " SLURM_STEP_NUM_TASKS=1 $rank p"}) {
      EXPECT_THAT(with_rank(sign + command).output, AllOf(HasSubstr(sign), Not(HasSubstr("done"))));
    }
    EXPECT_EQ(with_rank(sign + " GRIDCAST_GRID=1x1 $rank p").output, "done\n");
  }
  EXPECT_EQ(with_rank("PBS_TASKNUM=1 $rank p").output, "done\n");
}

TEST_F(FirstHour, OnlyTheStarterThatGaveANumberCanSayThatItIsAlone) {
  for (const std::string alone :
       {"PMIX_RANK=0 OMPI_COMM_WORLD_SIZE=1", "PMI_RANK=0 PMI_SIZE=1",
        "PMIX_RANK=0 PMIX_NAMESPACE=slurm.pmix.7.0 SLURM_STEP_NUM_TASKS=1"}) {
    EXPECT_EQ(with_rank(alone + " $rank p").output, "done\n");
    EXPECT_THAT(with_rank(alone + " PMIX_RANK=1 $rank p").output, HasSubstr("PMIX_RANK=1"));
  }
}

TEST_F(FirstHour, LaunchersThatAreNotToldHowManyWereStartedDoNotEachRunTheWholeGrid) {
  EXPECT_THAT(with_rank("PMI_ID=0 PMI_PORT=host:1 gridcast run --grid 1x2 -- $rank p").output,
              AllOf(HasSubstr("-pmi-port"), Not(HasSubstr("done"))));
}

TEST_F(FirstHour, APlainMpiProgramIsToldThatItsCopiesAreNotOneJob) {
  // An empty library of the right name stands for MPI, which need not be installed.
  ASSERT_EQ(run("cc -shared -xc /dev/null -o libmpi.so && echo 'int main(void) { return 0; }' | "
                "cc -xc - -Wl,--no-as-needed,-rpath,$PWD -L. -lmpi -o model")
                .code,
            0);
  EXPECT_THAT(run("gridcast run --grid 1x2 -- ./model").output,
              HasSubstr("./model is an MPI program"));
  EXPECT_EQ(run("gridcast run -- ./model; gridcast run --grid 1x2 -- true").output, "");
}

TEST_F(FirstHour, AMisspeltVariableGetsOneSuggestion) {
  EXPECT_EQ(
      with_rank("GRIDCAST_HOME=/ GRIDCAST_BANDWITH=1 gridcast run --grid 1x2 -- $rank m m").output,
      "gridcast: GRIDCAST_BANDWITH is no setting, and is ignored; did you mean "
      "GRIDCAST_BANDWIDTH?\n");
  EXPECT_THAT(with_rank("GRIDCAST_GIRD=2x2 $rank m").output,
              HasSubstr("did you mean GRIDCAST_GRID?"));
  EXPECT_THAT(with_rank("GRIDCAST_LOG_LEVEL=info $rank m").output,
              HasSubstr("did you mean GRIDCAST_LOG?"));
}

TEST_F(FirstHour, ARankThatCrashesKeepsItsOutput) {
  EXPECT_THAT(with_rank("gridcast run -- $rank c").output, HasSubstr("[0] last words\n"));
}

TEST_F(FirstHour, OutputIsPassedOnByteForByte) {
  EXPECT_EQ(run("(head -c 3000000 /dev/urandom; echo) > sent; "
                "gridcast run --no-labels -- cat sent | cmp - sent")
                .output,
            "");
}

TEST_F(FirstHour, ARankThatEndsBeforeItJoinsEndsTheJob) {
  for (const auto& [options, code] : {std::pair("--grid 2x2", 3), {"--ranks-per-node 4", 0}}) {
    const Result result = with_rank(fmt::format(
        "gridcast run {} -- sh -c '[ $GRIDCAST_RANK = 2 ] && exit {}; exec $rank m m m m'", options,
        code));
    EXPECT_EQ(result.code, std::max(code, 1));
    EXPECT_THAT(result.output,
                HasSubstr(fmt::format("rank 2 exited with code {} before it joined", code)));
  }
}

TEST_F(FirstHour, AbortEndsEveryRankAndRestartsNone) {
  const Result result = with_rank("gridcast run --grid 2x2 --restarts 3 -- $rank l l pa l");
  EXPECT_EQ(result.code, 5);
  EXPECT_THAT(result.output, AllOf(HasSubstr("[2] done"), HasSubstr("rank 2 called abort(5)"),
                                   Not(HasSubstr("restarted"))));
}

// Slurm signals every process of the job, and not only the launcher.
TEST_F(FirstHour, SigtermLeavesARecordingOfWhoWasWhere) {
  for (const std::string whom : {"$!", "$! $(cat pid0) $(cat pid1) $(cat pid2)"}) {
    const Result result = with_rank(R"(rm -rf state pid?
        gridcast run --grid 2x2 --state state -- $rank l l l wwwwwwwwwwwwwwwwwwwwwwwwwwwwww &
        await test -s pid0 -a -s pid1 -a -s pid2
        await 'gridcast status --patience 100ms | grep -q "3 nodes in it"'
        kill )" + whom + "; wait $!; echo code $?; gridcast story state");
    EXPECT_THAT(result.output,
                AllOf(HasSubstr("code 143"),
                      HasSubstr("ended by SIGTERM in collective 0 (allreduce) of world [ranks 0-2"),
                      HasSubstr("ended by SIGTERM outside any collective [rank 3]")));
  }
}

TEST_F(FirstHour, AnInterruptedBenchmarkKeepsItsTimesteps) {
  const Result result = with_rank(R"(set -m
      gridcast bench $workloads/stratus-forge.toml --grid 2x2 --scale 1000 --bandwidth 100Gbit/s \
        --timesteps 1000000 --json result.json > said &
      await grep -qs '"^timestep 1"' said; kill -INT $!; wait $!; echo code $?
      jq '.timesteps | length > 1' result.json; gridcast report result.json)");
  EXPECT_THAT(result.output, AllOf(HasSubstr("code 130\ntrue\n"), HasSubstr("The report is at")));
}

TEST_F(FirstHour, EveryCommandTakesTheSameFlags) {
  for (const char* command :
       {"run --algorithm broadcast=tree --algorithms reduce=ring --trace --grid 1x2 -- true",
        "run --trace off -- sh -c 'test $GRIDCAST_TRACE$0 = off--trace' --trace",
        "run --grid 1x2 --trace sh -c 'test $GRIDCAST_TRACE$0 = true--trace' --trace",
        "bench --simulate --grid 2x2 --scale 100 --trace $workloads/one-broadcast.toml",
        "bench --simulate --grid 2x2 --op allreduce --bytes 1K --algorithm ring",
        "plan --op broadcast --bytes 128M --algorithms tree"}) {
    const Result result = with_rank(fmt::format("gridcast {}", command));
    EXPECT_EQ(result.code, 0) << result.output;
  }
}

TEST_F(FirstHour, ACountOfRanksAsForMpirunIsAnsweredWithTheGrid) {
  EXPECT_THAT(run("gridcast run -n 4 true").output, HasSubstr("use --grid"));
}

TEST_F(FirstHour, HelpLeavesOutWhatOnlyTestsNeed) {
  EXPECT_THAT(run("gridcast run --help").output,
              AllOf(HasSubstr("--grid"), Not(HasSubstr("--strike"))));
  EXPECT_THAT(run("gridcast run --help-all").output, HasSubstr("--strike"));
}

}  // namespace
}  // namespace gridcast::launch
