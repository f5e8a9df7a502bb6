// With emulation off, where a node sees none of the queues that its packets wait in.
#include "long_sums.hpp"

namespace gridcast::faults {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

const SumJob kRealJob{.emulated = false, .elements = 1 << 21, .sums = 3};

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

TEST(RealLinks, CarryTheirOwnRateWhateverTheSetting) {
  const double bound = 3 * 2 * 15.0 / 16 * (4 << 21) / 12.5e6;
  for (const double setting : {1.25e6, 12.5e6, 125e6}) {
    SumJob job = kRealJob;
    job.real_speed = std::exchange(job.speed, {.bytes_per_second = setting});
    LongSums run(job);
    run.run();
    EXPECT_GT(seconds(run.end()), bound) << setting;
    EXPECT_LT(seconds(run.end()), 1.25 * bound) << setting;
  }
}

// A train would have to wait behind the link's backlog, so the backlog itself must be timed.
TEST(RealLinks, ThatAreSlowAreFoundByTheirBacklog) {
  LongSums run(kRealJob);
  run.at(100ms, [&] { run.simulation.slow(link(5, 6), 0.1); });
  run.run();
  EXPECT_EQ(run.expect_only_delays(), Calm(kRealJob).digest);
  ASSERT_THAT(run.maps, SizeIs(2));
  EXPECT_LT(run.maps.at(Epoch{2}), 2500ms);
  EXPECT_THAT(run.statistics[0].cut_links, ElementsAre(ElementsAre(5, 6)));
}

TEST(RealLinks, AreNotBlamedForASlowPort) {
  for (const double share : {0.5, 0.2}) {
    LongSums run(kRealJob);
    run.at(100ms, [&] { run.simulation.slow_port(node_id(5), share); });
    run.run();
    EXPECT_GT(seconds(run.end()), 3.5 / share);
    EXPECT_EQ(run.convictions, 0) << share;
  }
}

// Nodes 5 and 6 share machines with their neighbours to the north, or else each node has its own.
// Either way, link 5-6 lies between two machines.
class SharedNetwork : public testing::TestWithParam<bool> {
 protected:
  static SumJob job() {
    SumJob job = kRealJob;
    std::vector<std::uint16_t> machines(job.shape.size());
    std::iota(machines.begin(), machines.end(), 0);
    if (GetParam()) std::tie(machines[5], machines[6]) = std::pair(machines[1], machines[2]);
    job.placement = Placement(machines);
    return job;
  }
};

TEST_P(SharedNetwork, ExcusesASlowConnection) {
  LongSums run(job());
  run.at(100ms, [&] { run.simulation.slow(link(5, 6), 0.1); });
  run.run();
  EXPECT_EQ(run.convictions == 0, GetParam());
}

TEST_P(SharedNetwork, ExcusesAConnectionThatKeepsStalling) {
  LongSums run(job());
  for (Duration moment = 100ms; moment < 4s; moment += 300ms) {
    run.at(moment, [&] { run.simulation.stall_connection(link(5, 6), 200ms); });
  }
  run.run();
  EXPECT_EQ(run.convictions == 0, GetParam());
}

INSTANTIATE_TEST_SUITE_P(, SharedNetwork, testing::Bool(),
                         [](const auto& info) { return info.param ? "shared" : "own"; });

}  // namespace
}  // namespace gridcast::faults
