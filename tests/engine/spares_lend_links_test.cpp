// An idle spare relays the rows' data, and lends its links to the world (see engine/lender.hpp).
#include "simulated_job.hpp"

namespace gridcast {
namespace {

TEST(IdleSpares, RelayNoRowsDataOverALinkThatTheWorldHasBorrowed) {
  const Shape shape{4, 7};
  const std::vector spares = {node_id(6), node_id(13), node_id(20), node_id(27)};
  sim::Setup setup{.first_map = Map(shape), .algorithms = {{Collective::allreduce, "row-column"}}};
  setup.first_map.set_holders(Holders(spares));

  std::uint64_t conflicts = 0;
  std::uint64_t relayed = 0;
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator row = world.split("row", world.rank() / 6).communicator.value();
    const std::vector<double> mine(200'000, 1);
    std::vector<double> of_row(mine.size());
    std::vector<double> of_all(mine.size());
    for (int round = 0; round < 12; ++round) {
      Request summing = row.start(row.typed(Collective::allreduce, mine, of_row, 0, {}, Op::sum));
      // The spare falls behind, so it still has the row's data when all members have none.
      if (world.rank() == 0)
        simulation.pause(spares[0], std::chrono::microseconds(3000 + 100 * round));
      process.sleep(std::chrono::milliseconds(3));
      EXPECT_TRUE(world.allreduce(std::span(mine), std::span(of_all), Op::sum));
      EXPECT_TRUE(summing.wait());
      EXPECT_EQ(of_row.back(), 6);
      EXPECT_EQ(of_all.back(), 24);
      EXPECT_TRUE(world.barrier());
    }
    expect_no_conflict(world);
    if (const auto spare = simulation.status(spares[0]); spare && world.rank() == 0) {
      for (const auto& neighbour : spare->neighbours) conflicts += neighbour.sent.conflicts;
      relayed = spare->relayed_bytes;
    }
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_GT(relayed, 0U);
  EXPECT_EQ(conflicts, 0U);
}

}  // namespace
}  // namespace gridcast
