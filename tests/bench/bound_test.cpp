#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

constexpr double kSecond = 125e6;  // Bytes.
constexpr double kHop = 20e-6;

double bound(std::string_view grid, std::string_view step) {
  const Result result = rehearse(workload_text(grid, step, "", 1), {.memory = 0});
  const StepResult& only = result.timesteps.at(0).steps.at(0);
  EXPECT_GE(only.seconds, only.bound_seconds) << step;
  return only.bound_seconds;
}

TEST(Bound, FollowsTheFormatForEveryCollective) {
  constexpr double kWhole = 1.2e6 / kSecond;
  const std::pair<const char*, double> cases[] = {
      {"broadcast", 1},        {"reduce", 1},
      {"scatter", 11. / 12},   {"gather", 11. / 12},
      {"allgather", 11. / 12}, {"reduce_scatter", 11. / 12},
      {"allreduce", 22. / 12}, {"halo", 4}};
  for (const auto& [op, share] : cases) {
    const std::string step = fmt::format("{{op = '{}', bytes = '1.2MB'}}", op);
    EXPECT_NEAR(bound("shape = '3x4'", step), share * kWhole, 1e-12) << op;
  }
}

TEST(Bound, CountsLiveNodesAndNotRanks) {
  const char* grid = "shape = '3x3', dead = [4], ranks_per_node = 2";
  EXPECT_NEAR(bound(grid, "{op = 'allreduce', bytes = '1MB'}"), 2 * 7e6 / 8 / kSecond, 1e-12);
  EXPECT_NEAR(bound(grid, "{op = 'gather', bytes = '1.28MB'}"), 7 * 1.28e6 / 8 / kSecond, 1e-12);
  EXPECT_NEAR(bound(grid, "{op = 'halo', bytes = '1MB'}"), 8e6 / kSecond, 1e-12);
}

TEST(Bound, AHaloSkipsSidesWithNoNeighbour) {
  EXPECT_NEAR(bound("shape = '1x2', wrap = false", "{op = 'halo', bytes = '1MB'}"), 1e6 / kSecond,
              1e-12);
}

TEST(Bound, AHaloOnAThinTorusSendsTwoSidesToOneNeighbourAndNoneToItself) {
  EXPECT_NEAR(bound("shape = '1x2'", "{op = 'halo', bytes = '1MB'}"), 2e6 / kSecond, 1e-12);
}

TEST(Bound, IsTheLargestAmongRowsTimesTheRepeats) {
  EXPECT_NEAR(bound("shape = '2x4', dead = [0]",
                    "{op = 'allgather', bytes = '1MB', over = 'rows', repeat = 3}"),
              3 * 0.75e6 / kSecond, 1e-12);
}

TEST(Bound, IsNeverUnderTheLatencyToTheFarthestParticipant) {
  const char* line = "shape = '1x5', wrap = false";
  EXPECT_NEAR(bound(line, "{op = 'broadcast', bytes = '8B', root = 2}"), 2 * kHop, 1e-12);
  EXPECT_NEAR(bound(line, "{op = 'barrier'}"), 4 * kHop, 1e-12);
  EXPECT_NEAR(bound("shape = '1x5'", "{op = 'allreduce', bytes = '8B'}"), 2 * kHop, 1e-12);
  EXPECT_NEAR(bound("shape = '1x5', cut = [[0, 1]]", "{op = 'barrier'}"), 4 * kHop, 1e-12);
}

TEST(Bound, OfAComputeIsItsTime) {
  EXPECT_NEAR(bound("shape = '2x2'", "{op = 'compute', time = '5ms', skew = 1, repeat = 2}"), 0.01,
              1e-12);
}

TEST(CallParams, RootsRotateOverLiveRanksAndGetStandIns) {
  const BenchConfig config =
      produce(workload_text("shape = '1x4'",
                            "{op = 'reduce', bytes = '8B', root = 'rotate'}, "
                            "{op = 'gather', bytes = '8kB', root = 3, skew = 2}"));
  const std::vector<Rank> members = {0, 2};
  const auto params = [&](workload::CallIndex call_index) {
    return workload::CallParams{config.script, call_index, {config.workload.ranks()}, members};
  };
  EXPECT_EQ(params({.timestep = 1}).root(), 2);
  EXPECT_EQ(params({.timestep = 2}).root(), 0);
  EXPECT_EQ(params({.step = 1}).root(), 0);
  EXPECT_THAT(params({.step = 1}).counts(), testing::UnorderedElementsAre(800, 200, 0, 0));
}

TEST(Bound, WithFourPortsGoesByEachNodesOwnLinks) {
  constexpr double kWhole = 1.2e6 / kSecond;
  const std::tuple<const char*, const char*, double> cases[] = {
      {"shape = '3x4'", "op = 'broadcast'", 1. / 4},
      {"shape = '3x4'", "op = 'gather'", 11. / 12 / 4},
      {"shape = '3x4'", "op = 'allgather'", 11. / 12 / 4},
      {"shape = '3x4'", "op = 'allreduce'", 22. / 12 / 4},
      {"shape = '3x4'", "op = 'broadcast', over = 'rows'", 1. / 2},
      {"shape = '3x4', cut = [[5, 6]]", "op = 'reduce'", 1. / 3},
      {"shape = '3x4', cut = [[5, 6]]", "op = 'halo'", 4. / 3},
      {"shape = '3x4', wrap = false", "op = 'halo'", 1},
      {"shape = '3x4', wrap = false", "op = 'allreduce'", 22. / 34}};
  for (const auto& [grid, op, share] : cases) {
    EXPECT_NEAR(
        bound(fmt::format("{}, ports = 4", grid), fmt::format("{{{}, bytes = '1.2MB'}}", op)),
        share * kWhole, 1e-12)
        << grid << ", " << op;
  }
}

}  // namespace
}  // namespace gridcast::bench
