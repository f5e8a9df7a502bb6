// What stolen CPU and a lost machine cost long collectives. Times are virtual, so these repeat.
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

double ratio_to_bound(std::string_view grid, std::string_view step, const sim::Noise& noise) {
  const Result result = rehearse(workload_text(grid, step, "", 1), {.memory = 0, .noise = noise});
  EXPECT_TRUE(result.promises_held());
  return result.timesteps.at(0).seconds / result.timesteps.at(0).bound_seconds();
}

TEST(Noise, StolenCoresOfOneRowDoNotAddUpInASum) {
  const double ratio = ratio_to_bound("shape = '4x32'", "{op = 'allreduce', bytes = '128MB'}",
                                      {.stolen_share = 0.05});
  EXPECT_GT(ratio, 1.05);
  EXPECT_LT(ratio, 1.15);
}

TEST(Noise, StallsBetweenMachinesDoNotAddUpInASum) {
  const double ratio =
      ratio_to_bound("shape = '24x24'", "{op = 'allreduce', bytes = '96MB'}",
                     {.row_intake = 240e6, .row_stall = std::chrono::milliseconds(50)});
  EXPECT_LT(ratio, 1.06);
}

TEST(Noise, AMachineThatTakesInTooLittleSlowsABroadcast) {
  const double ratio = ratio_to_bound("shape = '4x16'", "{op = 'broadcast', bytes = '64MB'}",
                                      {.row_intake = 62.5e6});
  EXPECT_GT(ratio, 1.95);
}

TEST(Noise, ALostRowAsksNoMoreOfTheOtherMachines) {
  const double ratio = ratio_to_bound(
      "shape = '8x16', dead = [80, 81, 82, 83, 84, 85, 86, 87, 88, 89, 90, 91, 92, 93, 94, 95]",
      "{op = 'broadcast', bytes = '128MB'}", {.row_intake = 130e6});
  EXPECT_LT(ratio, 1.12);
}

}  // namespace
}  // namespace gridcast::bench
