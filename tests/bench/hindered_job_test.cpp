// Real causes, on four machines that are network namespaces. This machine may be busy, and then
// more is named than was made. So each test asks only that its own cause is among them, and that no
// innocent machine or path is named for the same.
#include <regex>

#include "../launch/shell.hpp"
#include "os/kernel_counters.hpp"

namespace gridcast::bench {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class HinderedJob : public launch::Shell {
 protected:
  void SetUp() override {
    if (run("unshare -rnmpf --mount-proc sh -c 'ip link add name hub type bridge && "
            "tc qdisc add dev hub root htb'")
            .code != 0) {
      GTEST_SKIP() << "this needs network namespaces";
    }
  }

  // The summary, and each cause in the JSON as a line like "[paused 1 [6]]". The long timeouts keep
  // a busy machine from making new maps.
  std::string hinder(const std::string& hindrance, const std::string& options = "") const {
    return run(fmt::format(R"sh(
        printf '%s\n' 'name = "test"' 'seed = 1' 'timesteps = 4' \
          'grid = {{shape = "4x4", bandwidth = "50Mbit/s"}}' \
          'step = [{{op = "broadcast", bytes = "5MB"}}]' > test.toml
        GRIDCAST=gridcast RATE=15mbit {}/tools/hindered-job {} test.toml --json=result.json \
          --suspicion-timeout 60s --link-timeout 30s {}
        jq -r '.slow_timesteps[].causes[] | "[\(.kind) \([.machine, .to_machine | values] | sort) \(.ranks)]"' result.json
        jq -r '.timesteps[0].machines | .columns, .rows[] | @csv' result.json)sh",
                           GRIDCAST_SOURCE, hindrance, options))
        .output;
  }
};

TEST_F(HinderedJob, NothingIsMadeUpInAHealthyRun) {
  EXPECT_THAT(hinder("none"), AllOf(HasSubstr(R"("machine","steal","busy")"),
                                    ContainsRegex("\n3,[0-9]"), Not(HasSubstr("[low_rate"))));
}

// Ranks that are starved of cores send too little to fill even the slow path. So in a timestep in
// which a node ran a third of the time behind, its machine may be named instead.
TEST_F(HinderedJob, ASlowPathIsNamedAlthoughEveryTimestepIsSlow) {
  const std::string output = hinder("path");
  const std::string timesteps = run(R"sh(jq -r '.timesteps as $all | .slow_timesteps[] |
      $all[.timestep] as {$seconds, machines: {$columns, $rows}} |
      ([$rows[][$columns | index("late")]] | max) as $late |
      [if 3 * $late > $seconds then "starved" else "fed" end, (.causes[] |
       "\(.kind)\([.machine, .to_machine | values] | sort)")] | join(" ")' result.json)sh")
                                    .output;
  SCOPED_TRACE(output + timesteps);
  EXPECT_THAT(output, Not(ContainsRegex("\\[low_rate \\[(0|2|3)")));
  EXPECT_THAT(timesteps,
              testing::MatchesRegex("(([^\n]* low_rate\\[1,2\\]|"
                                    "starved[^\n]* (busy_cores|stolen_cpu|paused))[^\n]*\n){4}"));
  if (!HasFailure() && timesteps.find("low_rate") == std::string::npos)
    GTEST_SKIP() << "the ranks never had the cores to fill the path";
  if (timesteps.find("starved") != std::string::npos) return;
  EXPECT_THAT(output,
              ContainsRegex("timesteps 0-3: low rate, between machine 1 .* and machine 2 .* "
                            "where the plan needs 3.[0-9]* MB/s"));
}

TEST_F(HinderedJob, ABlackoutIsNamedAsRetransmissionsOnItsPath) {
  EXPECT_THAT(hinder("blackout"), AllOf(HasSubstr("[retransmissions [1,2]"),
                                        Not(ContainsRegex("\\[retransmissions \\[(0|2|3)"))));
}

TEST_F(HinderedJob, AStoppedRankIsNamedAndNotThoseThatWaitedForIt) {
  EXPECT_THAT(hinder("stop"),
              AllOf(HasSubstr("[paused [1] [6]]"), Not(ContainsRegex("\\[paused \\[(0|2|3)"))));
}

TEST_F(HinderedJob, SoIsOneThatHostsNoNode) {
  EXPECT_THAT(hinder("stop", "--ranks-per-node 4"), HasSubstr("[paused [0] [6]]"));
}

// Of machine 1's two cores together, by the kernel's own count.
double stolen_seconds() {
  const std::map<int, os::CoreTimes> cores = os::core_times();
  return cores.at(2).stolen + cores.at(3).stolen;
}

// Cores cannot be busy while their host has taken them. So they must be 90% busy in the rest of the
// time, and what the result calls stolen counts only as far as the kernel confirms it.
TEST_F(HinderedJob, AMachineWhoseCoresOthersKeepBusyIsNamed) {
  if (run("taskset -c 7 true").code != 0) GTEST_SKIP() << "this needs eight cores";
  const double stolen_before = stolen_seconds();
  const std::string output = hinder("hogs");
  const double stolen = stolen_seconds() - stolen_before;
  std::smatch said;
  ASSERT_TRUE(std::regex_search(output, said,
                                std::regex("busy cores, machine 1 .* 2 cores were ([0-9]+)% busy")))
      << output;
  const Result share = run(fmt::format(R"sh(jq -e '[.timesteps[] | .seconds as $seconds |
      .machines.rows[] as [$machine, $steal, $busy] |
      select($machine == 1 and (100 * $busy - {} | fabs) < 0.51) |
      [$steal, {} / 2 / $seconds] | min] | min' result.json)sh",
                                       said.str(1), stolen));
  ASSERT_EQ(share.code, 0) << "no timestep has the summary's figure: " << share.output << output;
  EXPECT_GE(std::stod(said.str(1)), 90 * (1 - std::stod(share.output))) << output;
}

}  // namespace
}  // namespace gridcast::bench
