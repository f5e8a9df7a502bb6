// Virtual times of the schedules that step round damage.
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

// With lanes that take the combs in a fixed order, it takes 1.17.
TEST(ASumAlongCombs, IsNearItsBoundWithARowInTwoPieces) {
  const Result result = rehearse(workload_text("shape = '16x16', dead = [130, 136]",
                                               "{op = 'allreduce', bytes = '128MB'}", "", 1),
                                 {.memory = 0});
  ASSERT_TRUE(result.promises_held());
  const StepResult& sum = result.timesteps.at(0).steps.at(0);
  EXPECT_EQ(sum.algorithm, "row-column");
  EXPECT_LT(sum.seconds, 1.12 * sum.bound_seconds);
}

}  // namespace
}  // namespace gridcast::bench
