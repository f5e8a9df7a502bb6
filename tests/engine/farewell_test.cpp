// Every node that can be told that the job has ended is told.
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

TEST(Farewell, OutlivesADamagedPacketAtAnyMoment) {
  const Link middle{node_id(1), node_id(2)};
  for (Duration moment = 0us; moment < 500us; moment += 10us) {
    sim::Simulation simulation(
        {.first_map = Map({1, 4, false}), .patience = 20s},
        [](sim::Process& process) { EXPECT_TRUE(process.join().barrier()); });
    simulation.observe([&](NodeId node, const Event& event) {
      if (node != node_id(0) || event.kind != EventKind::leaving) return;
      simulation.after(moment, [&] { simulation.corrupt(middle, 1); });
      simulation.after(moment + 20us, [&] { simulation.heal(middle); });
    });
    EXPECT_EQ(simulation.run(), std::nullopt) << moment / 1us << " us";
  }
}

TEST(Farewell, WaitsForANodeThatSleptThroughItsEviction) {
  Error told = Error::none;
  sim::Simulation simulation({.first_map = Map({2, 3}), .patience = 20s},
                             [&](sim::Process& process) {
                               Communicator world = process.join();
                               process.sleep(world.rank() == 1 ? 0s : 2s);
                               const Error error = world.barrier().error();
                               if (world.rank() == 1) told = error;
                             });
  simulation.after(1s, [&] { simulation.pause(node_id(1), 10s); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(told, Error::evicted);
}

}  // namespace
}  // namespace gridcast
