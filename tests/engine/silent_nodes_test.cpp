// With `evict-silent` off, as under MPI, which cannot go on without a rank.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

TEST(SilentNodes, ANodeThatIsStoppedForAMinuteIsNamedAndWaitedFor) {
  for (const Shape shape : {Shape{4, 4}, Shape{2, 2}, Shape{1, 5, false}}) {
    const sim::Setup setup{.first_map = Map(shape), .timeouts = {.evicts_silent_nodes = false}};
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      for (int call = 0; call < 20; ++call) {
        std::vector<double> ones(100'000, 1.0);
        EXPECT_TRUE(world.allreduce(std::span(ones), std::span(ones), Op::sum));
        EXPECT_EQ(std::ranges::count(ones, double(world.size())), std::ssize(ones));
      }
    });
    std::set<std::uint64_t> named;
    simulation.observe([&](NodeId, const Event& event) {
      if (event.kind == EventKind::waits_for_node) named.insert(event.subject);
    });
    simulation.after(100ms, [&] { simulation.pause(node_id(3), 60s); });
    EXPECT_EQ(simulation.run(), std::nullopt);
    EXPECT_THAT(named, testing::Contains(3));
  }
}

// Node 5 sees node 4 die, and is then cut off from it and out of the job while it comes back.
TEST(SilentNodes, AreNotTakenForGoneOnNewsOfAnEarlierProcess) {
  for (const bool carries_waves : {false, true}) {
    const sim::Setup setup{.first_map = Map({3, 3}), .timeouts = {.evicts_silent_nodes = false}};
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      if (process.rank() == 5) {
        process.sleep(1s);
        world.abandon();
        process.sleep(carries_waves ? 700ms : 4s);
        world = world.rejoin();
      }
      process.sleep(1h);
    });
    simulation.after(1500ms, [&] { simulation.kill(node_id(4)); });
    simulation.after(1600ms, [&] { simulation.cut({node_id(4), node_id(5)}); });
    simulation.after(2s, [&] { simulation.restart(node_id(4)); });
    simulation.after(20s, [&] { simulation.pause(node_id(4), 10s); });
    simulation.after(40s, [&] { simulation.stop(); });
    simulation.observe([&](NodeId node, const Event& event) {
      EXPECT_FALSE(node == node_id(4) && event.kind == EventKind::evicted);
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

}  // namespace
}  // namespace gridcast
