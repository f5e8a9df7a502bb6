// A sum of one round, whose rows wait for its columns (see plan/patterns/buckets.cpp).
#include "simulated_job.hpp"

namespace gridcast {
namespace {

TEST(TallSums, LoseLittleVirtualTimeInTheirColumns) {
  const sim::Setup setup{.first_map = Map({32, 32}),
                         .speed = {.bytes_per_second = 2.5e6},
                         .algorithms = {{Collective::allreduce, "row-column"}}};
  constexpr std::size_t kElements = 100'001;
  const Duration bound = setup.speed.transmission(2 * kElements * sizeof(float));
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    std::vector<float> values(kElements);
    for (std::size_t at = 0; at < kElements; ++at) values[at] = static_cast<float>(at % 997);
    const Time start = process.now();
    EXPECT_TRUE(world.allreduce(values, values, Op::sum));
    EXPECT_LT(100 * (process.now() - start) / bound, 120);  // In whole packets, 134.
    for (std::size_t at = 0; at < kElements; ++at) ASSERT_EQ(values[at], at % 997 * 1024);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(TallSums, AColumnThatIsLateDoesNotWaitBehindTheRowsTotals) {
  const sim::Setup setup{.first_map = Map({32, 16}),
                         .speed = {.bytes_per_second = 2.5e6},
                         .algorithms = {{Collective::allreduce, "row-column"}},
                         .jitter = std::chrono::milliseconds(1)};
  constexpr std::size_t kElements = 120'000;
  const Duration bound = setup.speed.transmission(2 * kElements * sizeof(float));
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    std::vector<float> values(kElements, 1);
    EXPECT_TRUE(world.barrier());
    const Time start = process.now();
    EXPECT_TRUE(world.allreduce(values, values, Op::sum));
    EXPECT_LT(100 * (process.now() - start) / bound, 127);  // If it did, 138.
    EXPECT_EQ(std::ranges::count(values, 512), kElements);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace
}  // namespace gridcast
