#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

// One of its links never comes up, and it must not wait for that until its time is over.
TEST(Admission, ComesInTimeHoweverLongTheSuspicionTimeoutIs) {
  const sim::Setup setup{.first_map = Map({3, 3}), .timeouts = {.suspicion = 60s, .start = 10s}};
  bool came_back = false;
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    came_back = came_back || world.rejoined();
    process.sleep(sim::kStart + 30s - process.now());
  });
  simulation.after(1s, [&] { simulation.kill(node_id(4)); });
  simulation.after(2s, [&] { simulation.cut({node_id(4), node_id(5)}); });
  simulation.after(3s, [&] { simulation.restart(node_id(4)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_TRUE(came_back);
}

TEST(Admission, ToTheFirstMapDoesToo) {
  const sim::Setup setup{.first_map = Map({3, 3}), .timeouts = {.suspicion = 60s, .start = 10s}};
  sim::Simulation simulation(setup,
                             [](sim::Process& process) { EXPECT_TRUE(process.join().barrier()); });
  simulation.cut({node_id(4), node_id(5)});
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace
}  // namespace gridcast
