#include "bottlenecks.hpp"

#include "scenario.hpp"

namespace gridcast::faults {
namespace {

// Link 1-2 of four nodes in a row carries 1,000 bytes a second. At 10 s, each rank makes one call.
struct SlowRow {
  SlowRow(bool wraps, Collective collective, std::array<std::size_t, 4> inputs,
          std::array<std::size_t, 4> outputs)
      : damage(Map({1, 4, wraps})) {
    bottlenecks.slow(link(1, 2), 0.001, Time(1s));
    for (int node = 0; node < 4; ++node) {
      bottlenecks.called(node_id(node), {"world", 0, collective, inputs.at(node), outputs.at(node)},
                         Time(10s));
    }
  }
  Duration needs(Duration since = 1s) const {
    return std::chrono::round<std::chrono::seconds>(bottlenecks.least_time(damage, Time(since)));
  }

  Damage damage;
  Bottlenecks bottlenecks{LinkSpeed{1e6}};
};

constexpr std::array<std::size_t, 4> kWhole = {8000, 8000, 8000, 8000};
constexpr std::array<std::size_t, 4> kBlocks = {1000, 2000, 0, 5000};
constexpr std::array<std::size_t, 4> kAtRoot = {8000, 0, 0, 0};

TEST(Bottlenecks, AllowOnlyForBytesThatMustCross) {
  using enum Collective;
  EXPECT_EQ(SlowRow(false, broadcast, kAtRoot, {0, 8000, 8000, 8000}).needs(), 8s);
  EXPECT_EQ(SlowRow(false, scatter, kAtRoot, kBlocks).needs(), 5s);
  EXPECT_EQ(SlowRow(false, gather, kBlocks, kAtRoot).needs(), 5s);
  EXPECT_EQ(SlowRow(false, allgather, kBlocks, kWhole).needs(), 5s);
  EXPECT_EQ(SlowRow(false, allreduce, kWhole, kWhole).needs(), 8s);
  EXPECT_EQ(SlowRow(false, reduce_scatter, kWhole, kBlocks).needs(), 5s);
  EXPECT_EQ(SlowRow(false, allreduce, kWhole, kWhole).needs(13s), 5s);
}

TEST(Bottlenecks, AllowASumThatIsPlannedAsARingTheBytesOfThatPlan) {
  SlowRow sum(false, Collective::allreduce, kWhole, kWhole);
  sum.bottlenecks.goes_round_a_ring(node_id(0), 1);
  EXPECT_EQ(sum.needs(), 8s);
  sum.bottlenecks.goes_round_a_ring(node_id(0), 0);
  EXPECT_EQ(sum.needs(), 12s);
  SlowRow other(false, Collective::allgather, kBlocks, kWhole);
  other.bottlenecks.goes_round_a_ring(node_id(0), 0);
  EXPECT_EQ(other.needs(), 5s);
}

TEST(Bottlenecks, AllowNothingForAWayRoundAHealedLinkOrAFailedCall) {
  EXPECT_EQ(SlowRow(true, Collective::allreduce, kWhole, kWhole).needs(), 0s);
  SlowRow healed(false, Collective::allreduce, kWhole, kWhole);
  healed.bottlenecks.heal(link(2, 1));
  EXPECT_EQ(healed.needs(), 0s);
  SlowRow failed(false, Collective::allreduce, kWhole, kWhole);
  failed.bottlenecks.returned("world", 0, false, Time(11s));
  EXPECT_EQ(failed.needs(), 0s);
}

}  // namespace
}  // namespace gridcast::faults
