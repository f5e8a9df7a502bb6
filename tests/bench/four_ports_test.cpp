// Whole jobs on nodes with four ports. Simulated times are exact.
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

constexpr const char* kLongSteps =
    "{op = 'broadcast', bytes = '8MB', root = 7}, {op = 'scatter', bytes = '8MB'},"
    "{op = 'gather', bytes = '8MB', skew = 1.0}, {op = 'allreduce', bytes = '8MB'},"
    "{op = 'allgather', bytes = '8MB'}, {op = 'halo', bytes = '2MB'},"
    "{op = 'exchange', bytes = '2MB'}, {op = 'exchange', bytes = '4MB', peers = 'all'}";

TEST(FourPorts, BringEveryLongCallNearItsBound) {
  for (const char* grid : {"shape = '4x4', ports = 4", "shape = '3x5', wrap = false, ports = 4"}) {
    const Result result = rehearse(workload_text(grid, kLongSteps, "", 1), {.memory = 0});
    EXPECT_TRUE(result.promises_held());
    for (const StepResult& step : result.timesteps.at(0).steps)
      EXPECT_LT(step.seconds, 1.25 * step.bound_seconds) << grid << ", " << step.algorithm;
  }
}

TEST(FourPorts, GiveTheSameBitsThroughACutInTheMiddleOfASumWithAndWithoutEmulation) {
  const auto run = [](std::string_view faults, bool emulated) {
    BenchConfig config = produce(
        workload_text("shape = '4x5', ports = 4", "{op = 'allreduce', bytes = '2MB'}", faults));
    config.emulated = emulated;
    const Result result = run_simulated(config);
    EXPECT_TRUE(result.promises_held());
    EXPECT_EQ(result.timesteps.at(1).steps.at(0).algorithm, "link-packing");
    return std::pair(digests(result.timesteps[0]), digests(result.timesteps[1]));
  };
  const char* cut = "{kind = 'cut', timestep = 0, after = '3ms', links = [[6, 7]]}";
  EXPECT_EQ(run(cut, true), run("", true));
  EXPECT_EQ(run(cut, false), run("", true));
}

TEST(FourPorts, SaveACheckpointInHalfTheTimeThatOneLinkNeeds) {
  const Result result =
      rehearse(workload_text("shape = '4x5', ports = 4, spares = 'column'", "{op = 'barrier'}") +
               "checkpoint = {bytes = '2.5MB', every = 1}\n");
  EXPECT_TRUE(result.promises_held());
  EXPECT_LT(result.timesteps.at(0).seconds, 0.6 * 2.5e6 / 125e6);
}

// That needs relays to wait for a node's own packets where those are behind.
TEST(FourPorts, SaveNearlyAsFastOnATorusWithOddSides) {
  const Result result = rehearse(workload_text("shape = '7x5', ports = 4", "{op = 'barrier'}") +
                                     "checkpoint = {bytes = '12MB', every = 1}\n",
                                 {.memory = 0});
  EXPECT_TRUE(result.promises_held());
  EXPECT_LT(result.timesteps.at(0).seconds, 0.72 * 12e6 / 125e6);
}

TEST(FourPorts, SpreadWhatMustGoRoundDamage) {
  for (const auto& [grid, call, ratio] :
       {std::tuple("shape = '13x4', wrap = false, dead = [11]",
                   "{op = 'reduce', bytes = '64MB', over = 'columns', root = 1}", 1.45),
        {"shape = '11x17', dead = [164]",
         "{op = 'reduce', bytes = '16MB', over = 'rows', root = 1}", 2.1},
        {"shape = '6x13', dead = [69, 71], cut = [[7, 8], [29, 30]]",
         "{op = 'exchange', bytes = '2MB', peers = 'all'}", 1.45}}) {
    const Result result =
        rehearse(workload_text(std::string(grid) + ", ports = 4", call, "", 1), {.memory = 0});
    const StepResult& step = result.timesteps.at(0).steps.at(0);
    EXPECT_TRUE(result.promises_held());
    EXPECT_LT(step.seconds, ratio * step.bound_seconds) << call;
  }
}

// Its ends have one link within the row, and its relays leave by the others.
TEST(FourPorts, CountAllLinksInTheBoundOfADamagedRow) {
  const Result result =
      rehearse(workload_text("shape = '5x3', ports = 4, cut = [[7, 8]]",
                             "{op = 'reduce', bytes = '4MB', over = 'rows'}", "", 1),
               {.memory = 0});
  const StepResult& step = result.timesteps.at(0).steps.at(0);
  EXPECT_DOUBLE_EQ(step.bound_seconds, 4e6 / 2 / 125e6);
  EXPECT_GT(step.seconds, step.bound_seconds);
  EXPECT_LT(step.seconds, 4e6 / 125e6);
  EXPECT_TRUE(result.promises_held());
}

}  // namespace
}  // namespace gridcast::bench
