// When restarted nodes are taken back.
#include "long_sums.hpp"

namespace gridcast::faults {
namespace {

using testing::SizeIs;

constexpr Duration kRestart = 500ms;

// Node 5 dies in the first sum, and is restarted early in the second. Gives the second.
LongSums::Sum restart_during_a_sum(LongSums& run) {
  run.at(50ms, [&] { run.simulation.kill(node_id(5)); });
  run.at(kRestart, [&] { run.simulation.restart(node_id(5)); });
  run.run();
  EXPECT_THAT(run.maps, SizeIs(3));
  EXPECT_EQ(run.sums[0].back().members, 16U);
  return run.sums[0].at(1);
}

TEST(Returns, ARestartedNodeWaitsForTheEndOfTheOpenCollective) {
  LongSums run({.speed = {.bytes_per_second = 1.25e6}, .elements = 1 << 18, .sums = 2});
  const LongSums::Sum open = restart_during_a_sum(run);
  EXPECT_EQ(open.error, Error::none);
  EXPECT_GT(open.ended, kRestart + 1s);
  EXPECT_LT(run.maps.rbegin()->second, open.ended + 100ms);
}

TEST(Returns, ARestartedNodeWaitsNoLongerThanTheBound) {
  LongSums run({.speed = {.bytes_per_second = 0.25e6}, .sums = 1});
  const LongSums::Sum open = restart_during_a_sum(run);
  EXPECT_EQ(open.error, Error::membership_changed);
  const Duration bound = membership::Timeouts().return_wait();
  EXPECT_GE(open.ended, kRestart + bound);
  EXPECT_LT(open.ended, kRestart + bound + 500ms);
}

// As when a machine that held a row comes back. Short sums leave many chances for a map.
TEST(Returns, ARowThatRestartsOverASecondOrTwoTakesTwoMapsAtMost) {
  constexpr int kColumns = 32;
  for (const Duration spread : {1s, 2s}) {
    for (const int stride : {1, 13}) {
      SCOPED_TRACE(testing::Message() << spread.count() << " ns, stride " << stride);
      LongSums run({.shape = {4, kColumns}, .elements = 1 << 8});
      std::size_t maps_before = 0;
      run.at(1s, [&] { maps_before = run.maps.size(); });
      for (int turn = 0; turn < kColumns; ++turn) {
        const NodeId node = node_id(kColumns + turn * stride % kColumns);
        run.at(100ms, [&, node] { run.simulation.kill(node); });
        run.at(1s + spread * turn / (kColumns - 1), [&, node] { run.simulation.restart(node); });
      }
      run.run([&](Communicator& world, sim::Process& process) {
        while (world.successes() < 60) {
          run.sum(world);
          process.sleep(100ms);
        }
      });
      EXPECT_LE(run.maps.size() - maps_before, 2U);
      EXPECT_EQ(run.sums[0].back().members, 4U * kColumns);
    }
  }
}

}  // namespace
}  // namespace gridcast::faults
