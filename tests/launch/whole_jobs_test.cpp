// Jobs whose ranks really use the library, judged by the benchmark's own checks.
#include "shell.hpp"

namespace gridcast::launch {
namespace {

using testing::HasSubstr;

class WholeJob : public Shell {
 protected:
  // In job.toml, node 4 dies and comes back. calm.toml has no faults. `tell FILE EXPRESSION` reads
  // a result `r` with its timesteps `t`.
  Result run(const std::string& script) const {
    return Shell::run(R"sh(cat > job.toml <<END
      name = "job"
      seed = 1
      timesteps = 8
      grid = {shape = "4x3"}
      step = [{op = "allreduce", bytes = "100kB"}, {op = "compute", time = "200ms"}]
      fault = [{kind = "kill", timestep = 1, nodes = [4]},
               {kind = "restart", timestep = 3, nodes = [4], disk = "empty"}]
END
      sed '/^ *fault =/,$d' job.toml > calm.toml
      tell() { python3 -c "import json; r = json.load(open('$1')); t = r['timesteps']; print($2)"; }
      )sh" + script);
  }
};

TEST_F(WholeJob, EveryMachineEndsWithTheBitsThatOneAloneGets) {
  const Result result = run(fmt::format(R"sh(
      bench() {{ gridcast bench calm.toml "$@"; }}
      bench --json alone > log || cat log
      for m in $A $B $C; do bench {} --machine $m --json $m > $m.log & done; wait
      for json in alone $A $B $C; do
        tell $json "len(t), [each['steps'][0]['digest'] for each in t]"
      done | uniq -c | awk '{{print $1, $2}}'; tell $B "r['machines']")sh",
                                        among("$A,$B,$C")));
  EXPECT_EQ(result.output, "4 8\n3\n");
}

TEST_F(WholeJob, AMachineThatIsKilledComesBackAndTheResultsStillMerge) {
  const Result result = run(fmt::format(R"sh(
      bench() {{ exec gridcast bench calm.toml --timesteps 60 {} --machine $1 --json $1 $2 &> $1.log; }}
      bench $A & first=$!; bench $B & bench $C & lost=$!
      await grep -qs '"^timestep [1-9]"' $A.log; kill -9 $lost; wait $lost 2> /dev/null
      await grep -q '"with 8 nodes"' $A.log
      bench $C --rejoin=$(gridcast status --run) & wait $! && wait $first || cat $A.log $C.log; wait
      for m in $A $C; do tell $m "len(t), t[-1]['live_nodes'], r['wrong_results']"; done)sh",
                                        among("$A,$B,$C")));
  EXPECT_EQ(result.output, "60 12 0\n60 12 0\n");
}

TEST_F(WholeJob, RunsOnRealWiringWithEmulationOff) {
  const Result result = run(fmt::format(R"sh(port=$((20000 + RANDOM % 9000))
      for node in $(seq 0 11); do
        host=$([ $node -lt 6 ] && echo $A || echo $B)
        echo "$host:$((port + node)) east=$C:$((port + node)) north=$D:$((port + node))"
      done > wiring
      for m in $A $B; do
        gridcast bench calm.toml --wiring wiring {} --machine $m --json $m > $m.log &
      done; wait; tell $A "len(t), r['wrong_results'], r['machines'], r['emulated']")sh",
                                        among("''")));
  EXPECT_EQ(result.output, "8 0 2 False\n");
}

TEST_F(WholeJob, AFaultFilesCutReachesTheNodesAndItsHealToo) {
  const Result result = run(R"sh(
      echo 'fault = [{kind = "cut", after = "1s", links = [[0, 1]]},
                     {kind = "heal", after = "8s", links = [[0, 1]]}]' > faults.toml
      gridcast run --grid 3x3 --faults faults.toml --state state --suspicion-timeout 2s \
        -- random-client 1 1000 ./stop > history &
      await grep -qs '"cut = .0-1"' state/node-5/map.toml
      await grep -qs '"cut = ..$"' state/node-5/map.toml
      touch stop; wait $! && check-history history)sh");
  EXPECT_EQ(result.code, 0) << result.output;
  EXPECT_THAT(result.output, Not(HasSubstr("never")));
}

TEST_F(WholeJob, ANodeRestartedTooLateIsEndedAndCountsAsFailed) {
  const Result result = run(R"sh(gridcast run --grid 3x3 --restarts 1 -- bash -c '
      if [ $GRIDCAST_RANK != 4 ]; then random-client 1 1000 ./stop && touch over; exit; fi
      [ -e died ] || { GRIDCAST_STRIKE=kill:committed:3 random-client 1 1000 ./stop; touch died; exit 1; }
      touch stop; await test -e over; exec random-client 1 1000 ./stop' > history)sh");
  EXPECT_EQ(result.code, 1) << result.output;
  EXPECT_THAT(result.output,
              HasSubstr("1 rank failed; first, rank 4 on node 4 at (1,1) exited with "
                        "code 1, and did not come back in time"));
}

// One task a machine, and one a rank.
class Started : public WholeJob, public testing::WithParamInterface<int> {
 protected:
  void expect_survival(const std::string& starter) const {
    const Result result = run(starter + R"sh( gridcast bench job.toml --json result )sh" + port() +
                              R"sh( > log 2>&1 || cat log; grep -c '^wrong results' log*
        tell result "len(t), r['machines'], r['recoveries'][0]['cause']")sh");
    EXPECT_THAT(result.output, testing::EndsWith(fmt::format("1\n8 {} kill\n", GetParam())));
  }
};

TEST_P(Started, ByMpirunAJobOutlivesANode) {
  if (run("command -v mpirun.openmpi").code != 0) GTEST_SKIP() << "Open MPI is not installed";
  expect_survival(
      fmt::format("mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n {} "
                  "-x GRIDCAST_KEY_FILE=key",
                  GetParam()));
}

TEST_P(Started, BySlurmAJobOutlivesANode) {
  if (run("command -v slurmctld slurmd && unshare --net --pid --fork true").code != 0) {
    GTEST_SKIP() << "it needs root, and the packages in the group `slurm`";
  }
  expect_survival(
      fmt::format("{0}/tests/launch/private-slurm sbatch --wait --output log.slurm --nodes 2 "
                  "--ntasks-per-node {1} {0}/tools/gridcast.sbatch",
                  GRIDCAST_SOURCE, GetParam() / 2));
}

INSTANTIATE_TEST_SUITE_P(Tasks, Started, testing::Values(2, 12));

}  // namespace
}  // namespace gridcast::launch
