// What is sent before a late rank has called must not grow with the number of communicators.
#include <numeric>
#include <ranges>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMegabyte = 1 << 20;
constexpr Duration kLateness = 20s;

struct Traffic {
  std::size_t early = 0;  // Bytes that were sent to node 0 before its rank called.
  std::size_t resent = 0;
};

std::vector<Communicator> pairs_with_rank_0(Communicator& world, int pairs_each) {
  Communicator all = world.duplicate("all").communicator.value();
  std::vector<Communicator> pairs;
  for (Rank sender = 1; sender < world.size(); ++sender) {
    for (int i = 0; i < pairs_each && (world.rank() == 0 || world.rank() == sender); ++i)
      pairs.push_back(all.subgroup(std::to_string(i), std::array{0, sender}).communicator.value());
  }
  EXPECT_TRUE(world.barrier());
  return pairs;
}

// Every other rank broadcasts to rank 0 on communicators of those two. Rank 0 is late, and then
// takes the calls one at a time, beginning with the last.
Traffic broadcast_to_a_late_rank(Shape shape, int pairs_each,
                                 const std::function<void(sim::Simulation&)>& strike = {}) {
  Traffic traffic;
  bool has_called = false;
  sim::Setup setup{.first_map = Map(shape)};
  setup.tamper = [&](const fabric::Packet& packet) {
    if (!has_called && packet.kind >= fabric::Kind::data && packet.route.empty())
      traffic.early += packet.payload.size;
  };
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    std::vector<Communicator> pairs = pairs_with_rank_0(world, pairs_each);
    const auto data_of = [](Rank sender) {
      std::vector<int> data(kMegabyte / 2);
      std::iota(data.begin(), data.end(), sender);
      return data;
    };
    if (world.rank() == 0) {
      process.sleep(kLateness);
      has_called = true;
      for (Communicator& pair : pairs | std::views::reverse) {
        std::vector<int> data(kMegabyte / 2);
        EXPECT_TRUE(pair.broadcast(data, 1));
        EXPECT_TRUE(data == data_of(pair.world_rank(1)));
      }
    } else {
      std::vector<int> data = data_of(world.rank());
      std::vector<Request> requests;
      for (Communicator& pair : pairs) {
        requests.push_back(pair.start(world.typed(Collective::broadcast, data, data, 1)));
      }
      for (Request& request : requests) EXPECT_TRUE(request.wait());
    }
    EXPECT_TRUE(world.barrier());
    traffic.resent += world.statistics().resent_bytes;
    expect_no_conflict(world);
  });
  if (strike) strike(simulation);
  EXPECT_EQ(simulation.run(), std::nullopt);
  return traffic;
}

TEST(ALateRank, IsSentNoMoreOnManyCommunicatorsThanOnAFew) {
  const Traffic few = broadcast_to_a_late_rank({1, 2}, 20);
  const Traffic many = broadcast_to_a_late_rank({1, 2}, 100);
  EXPECT_GT(few.early, 0U);
  EXPECT_EQ(many.early, few.early);
  EXPECT_EQ(many.resent, 0U);
}

TEST(ALateRank, KeepsOnlySoMuchOfWhatManyNodesSendAndAsksAgainForTheRest) {
  const Traffic traffic = broadcast_to_a_late_rank({4, 4}, 16);
  EXPECT_GT(traffic.early, 80 * kMegabyte);
  EXPECT_LE(traffic.early - traffic.resent, 64 * kMegabyte);
}

// Its node knows nothing of such calls until it makes them. What it has not kept is sent again.
TEST(ALateRank, KeepsOnlySoMuchOfTheCallsInsideABatch) {
  std::size_t resent = 0;
  sim::Simulation simulation({.first_map = Map({4, 4})}, [&](sim::Process& process) {
    Communicator world = process.join();
    std::vector<Communicator> pairs = pairs_with_rank_0(world, 16);
    std::vector<int> data(kMegabyte / 2);
    EXPECT_TRUE(world.batch([&] {
      if (world.rank() == 0) {
        process.sleep(2s);
        for (Communicator& pair : pairs) EXPECT_TRUE(pair.broadcast(data, 1));
        return;
      }
      std::vector<Request> requests;
      for (Communicator& pair : pairs)
        requests.push_back(pair.start(world.typed(Collective::broadcast, data, data, 1)));
      process.sleep(2900ms);  // A longer wait for a call costs a recovery, which resends too.
      resent += world.statistics().resent_bytes;
      for (Request& request : requests) EXPECT_TRUE(request.wait());
    }));
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_GT(resent, 0U);
}

TEST(ALateRank, GetsItAllThoughTheMapChangesBeforeOrAfterItCalls) {
  for (const Duration when : {Duration(kLateness / 2), Duration(kLateness + 100ms)}) {
    broadcast_to_a_late_rank({4, 4}, 20, [&](sim::Simulation& simulation) {
      simulation.after(when, [&] { simulation.cut({node_id(0), node_id(1)}); });
    });
  }
}

}  // namespace
}  // namespace gridcast
