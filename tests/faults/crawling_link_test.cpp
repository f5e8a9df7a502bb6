// An emulated link that all but stops must not hold up the recovery that goes round it.
#include "long_sums.hpp"

namespace gridcast::faults {
namespace {

constexpr std::array kShares = {1e-4, 1e-5, 1e-6, 1e-8};

SumJob three_sums(Forwarding forwarding) {
  return {.speed = {}, .forwarding = forwarding, .elements = 1 << 18, .sums = 3};
}

TEST(CrawlingLink, DelaysASumOnlyForSeconds) {
  for (const Forwarding forwarding : {Forwarding::router, Forwarding::port}) {
    const Calm calm(three_sums(forwarding));
    for (const double share : kShares) {
      LongSums job(three_sums(forwarding));
      job.at(5ms, [&] { job.simulation.slow(link(5, 6), share); });
      job.run();
      ASSERT_EQ(job.statistics.size(), 16U) << share;
      EXPECT_EQ(job.expect_only_delays(), calm.digest) << share;
      EXPECT_LT(job.end(), 5s) << share;
    }
  }
}

// The pings that go round the cut pile up on the slow link, and the recovery's waves behind them.
TEST(CrawlingLink, BesideACutDelaysTheNewsOfADeathOnlyForSeconds) {
  for (const double share : kShares) {
    LongSums job(three_sums(Forwarding::router));
    job.at(5ms, [&] {
      job.simulation.cut(link(1, 2));
      job.simulation.slow(link(5, 6), share);
    });
    job.at(200ms, [&] { job.simulation.kill(node_id(15)); });
    job.run();
    ASSERT_EQ(job.statistics.size(), 15U) << share;
    EXPECT_EQ(job.sums.at(0).back().members, 15U) << share;
    EXPECT_LT(job.end(), 5s) << share;
  }
}

}  // namespace
}  // namespace gridcast::faults
