// The command line, against real processes. BLAME_GRID=32x32 runs these at full size.
#include "../launch/shell.hpp"

namespace gridcast::observe {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class LiveJob : public launch::Shell {
 protected:
  // Runs `script` while a patient job runs. It can use $V, a rank in the middle, and `blamed`,
  // which prints the culprits on one line.
  std::string examine(const std::string& options, const std::string& script) const {
    constexpr auto kFrame = R"sh(
      GRID=${{BLAME_GRID:-3x4}}; N=$((${{GRID/x/*}})); V=$((N / 2 + 1))
      blamed() {{
        gridcast status --json | jq -r '[.culprits[] | "\(.kind) \(.node)"] | join(", ")'
      }}
      gridcast run --grid $GRID --bandwidth 100Mbit/s {} -- {}/tests/patient & JOB=$!
      await '[[ $(cat pid.* 2>/dev/null | wc -l) == $N ]]'
      {{ {}; }} | sed "s/\b$V\b/V/g"
      touch stop; wait $JOB)sh";
    return run(fmt::format(kFrame, options, GRIDCAST_BUILD, script)).output;
  }
};

TEST_F(LiveJob, StatusNamesEachCulpritInTurnAndNoVictim) {
  const std::string output = examine("--suspicion-timeout 100s", R"sh(
    kill -STOP $(<pid.$V); await '[[ $(blamed) ]]'
    echo "paused: $(blamed)"; gridcast status; kill -CONT $(<pid.$V)
    touch late.$V; await '[[ $(gridcast status) == *"has not called"* ]]'
    echo "late: $(blamed)"; gridcast status; rm late.$V
    touch slow.$V; await '[[ $(blamed) == *slow_link* ]]'
    echo "slow: $(blamed)"; gridcast status)sh");
  EXPECT_THAT(output,
              AllOf(HasSubstr("paused: silent_node V\n"), HasSubstr("late: late_rank V\n"),
                    HasSubstr("slow: slow_link V\n"), HasSubstr("at 10% of its bandwidth")));
  std::cout << output;
}

TEST_F(LiveJob, StatusCountsTheTimeThatANodeLost) {
  const std::string output = examine("--suspicion-timeout 100s", R"sh(
    kill -STOP $(<pid.$V); sleep 2; kill -CONT $(<pid.$V)
    gridcast status --patience 3s --prometheus | awk '/^gridcast_late_seconds/ && $2 > 1.5')sh");
  EXPECT_THAT(output, HasSubstr(R"(gridcast_late_seconds_total{node="V"})"));
}

TEST_F(LiveJob, StatusTellsNothingWithoutTheKey) {
  EXPECT_THAT(examine("", "gridcast status --key-file key; echo code $?"),
              AllOf(HasSubstr("no node answers"), HasSubstr("code 1\n"), Not(HasSubstr("torus"))));
}

TEST_F(LiveJob, StatusCountsConflictsOnlyUnderEmulation) {
  const std::string script =
      R"(gridcast status; gridcast status --json; gridcast status --prometheus)";
  EXPECT_THAT(examine("--emulate false", script),
              AllOf(HasSubstr("Conflicts   not measured"), HasSubstr(R"("link_conflicts": null)"),
                    Not(HasSubstr("conflicts_total{"))));
  run("rm stop pid.*");
  EXPECT_THAT(examine("", script),
              AllOf(HasSubstr("Conflicts   0"), HasSubstr(R"("link_conflicts": 0)"),
                    HasSubstr("conflicts_total{")));
}

TEST_F(LiveJob, MetricsPassPromtool) {
  // Its package starts a server, so only CI installs it.
  if (run("command -v promtool").code != 0) GTEST_SKIP() << "promtool is not installed";
  const std::string output = examine("--state state", R"(
    gridcast status state --patience 3s --prometheus > metrics
    promtool check metrics < metrics; echo "promtool $?"; grep -m1 ^gridcast_link_sent metrics)");
  EXPECT_THAT(output, AllOf(HasSubstr("promtool 0\n"),
                            ContainsRegex(R"(bytes_total\{node="0",neighbour="1"\} [1-9])")));
}

TEST_F(LiveJob, TheStoryTellsWhoDiedAndWhatFailed) {
  const std::string output = examine("--state state", R"(
    kill -KILL $(<pid.$V); await 'gridcast story state 2>&1 | grep -q "of world failed"'
    gridcast story state)");
  EXPECT_THAT(output, AllOf(HasSubstr("lost the link to node V"), HasSubstr("installed map 2"),
                            HasSubstr("failed with membership_changed; rank V on node V")));
}

TEST_F(LiveJob, AFailedJobTellsItsStoryBeforeItsTemporaryFolderGoes) {
  EXPECT_THAT(examine("", "kill -KILL $(<pid.$V); await 'gridcast story tmp 2>&1 | grep -q fail'"),
              HasSubstr("failed with membership_changed"));
}

TEST_F(LiveJob, AHealthyJobIsQuietAndSavesNoRecording) {
  EXPECT_EQ(examine("--state state", "true"), "");
  EXPECT_EQ(run("gridcast story state").code, 2);
}

TEST_F(LiveJob, LogsShowTheLevelAskedFor) {
  EXPECT_THAT(
      examine("--log info", "true"),
      AllOf(HasSubstr("gridcast info, node 1 at (0,1): map 1 has"), Not(HasSubstr("debug"))));
}

TEST_F(LiveJob, TheTraceHasATrackForEachRankAndLink) {
  examine("--state state --trace on", "true");
  const Result result = run(R"(gridcast trace state -o trace.json
    jq -r '.traceEvents[] | select(.name == "thread_name") | .args.name' trace.json > tracks
    [[ $(grep -c ^rank tracks) == $(ls pid.* | wc -l) ]] && cat tracks && gridcast story state)");
  EXPECT_THAT(result.output, AllOf(HasSubstr("rank 11\n"), HasSubstr("link east to node 1\n"),
                                   HasSubstr("nothing went wrong")));
}

}  // namespace
}  // namespace gridcast::observe
