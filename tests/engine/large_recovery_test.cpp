#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

// A recovery tells of every communicator. Long names are only the quickest way to make that long.
TEST(LargeRecovery, OfMoreThanAPacketHoldsEnds) {
  for (const bool emulated : {true, false}) {
    const sim::Setup setup{.first_map = Map({1, 3, false}), .emulated = emulated, .patience = 30s};
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      const std::string name(1 << 20, 'x');
      std::vector<Split> held;
      while (held.size() * name.size() <= fabric::kMaxPayloadBytes) {
        held.push_back(world.split(name, world.rank()));
      }
      if (world.rank() == 1) process.sleep(5s);
      world.set_deadline(500ms);
      EXPECT_EQ(world.barrier().error(), Error::deadline_missed);
      world.set_deadline(std::nullopt);
      EXPECT_TRUE(world.barrier());
    });
    bool has_struck = false;
    simulation.observe([&](NodeId node, const Event& event) {
      // A reset loses some pieces of a report.
      if (event.kind != EventKind::reported || event.epoch != Epoch{1}) return;
      if (node == node_id(1) || std::exchange(has_struck, true)) return;
      simulation.after(1us, [&, node] { simulation.abort({node, node_id(1)}); });
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

}  // namespace
}  // namespace gridcast
