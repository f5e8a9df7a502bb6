// A plan that borrows links sets out before every member has called (see engine/attempt.hpp).
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMegabyte = 1 << 20;
constexpr Rank kNodes = 16;

// The root of a line sends a block straight to each owner, farthest first. Gives the bytes that
// crossed any link before rank 1 called, which it does a second after the others.
std::size_t bytes_moved_before_the_last_call() {
  std::size_t moved = 0;
  bool all_have_called = false;
  const auto count = [&](const fabric::Packet& packet) {
    if (packet.kind == fabric::Kind::data && !all_have_called) moved += packet.payload.size;
  };
  const sim::Setup setup{.first_map = Map({1, kNodes, false}),
                         .algorithms = {{Collective::scatter, "direct"}},
                         .tamper = count};
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    std::vector<std::int32_t> mine(kMegabyte / 4);  // It fits in a window.
    const std::vector<std::int32_t> blocks(world.rank() == 0 ? kNodes * mine.size() : 0, 7);
    if (world.rank() == 1) {
      process.sleep(1s);
      all_have_called = true;
    }
    EXPECT_TRUE(world.scatter(std::span(blocks), std::span(mine), 0));
    EXPECT_EQ(std::ranges::count(mine, 7), std::ssize(mine));
    expect_no_conflict(world);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  return moved;
}

TEST(LateCaller, ItsRouterHoldsBackOnlyAFewMegabytes) {
  const std::size_t moved = bytes_moved_before_the_last_call();
  EXPECT_GT(moved, kMegabyte);
  EXPECT_LT(moved, 9 * kMegabyte);
}

}  // namespace
}  // namespace gridcast
