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

// With a survey for each link that comes up, every node would answer far more.
TEST(Admission, ToTheFirstMapTakesFewSurveysThoughNodesStartOneByOne) {
  const sim::Setup setup{.first_map = Map({16, 16})};
  const std::size_t nodes = setup.first_map.shape().size();
  constexpr Duration kApart = 30ms;
  Time last_joined;
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    process.sleep(static_cast<int>(index(process.id().node)) * kApart);
    Communicator world = process.join();
    last_joined = process.now();
    EXPECT_TRUE(world.barrier());
  });
  std::size_t answers = 0;
  simulation.observe([&](NodeId /*node*/, const Event& event) {
    answers += event.kind == EventKind::reported ? 1 : 0;
    if (event.kind == EventKind::installed) {
      EXPECT_EQ(event.epoch, Epoch{1});
    }
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_LT(answers, 20 * nodes);
  EXPECT_LT(last_joined, sim::kStart + static_cast<int>(nodes) * kApart + 500ms);
}

// The first to restart hear of the old map from the last, and pass it on to their successors.
TEST(Admission, BeginsANewJobOnceEveryNodeHasRestartedInWhateverOrder) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    const Shape shape = seed % 2 == 0 ? Shape{2, 3} : Shape{3, 3};
    const sim::Setup setup{.first_map = Map(shape), .seed = seed, .jitter = 200us, .delay = 1ms};
    std::size_t summed = 0;
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      if (process.incarnation() == 0) process.sleep(1h);
      EXPECT_FALSE(world.rejoined());
      std::array sum = {1};
      EXPECT_TRUE(world.allreduce(std::span(sum), std::span(sum), Op::sum));
      summed += sum[0] == world.size() ? 1 : 0;
    });
    // In some runs the dead job has had a second map.
    if (seed % 4 < 2) simulation.after(500ms, [&] { simulation.kill(node_id(5)); });
    for (std::size_t node = 0; node < shape.size(); ++node) {
      simulation.after(node < 2 ? 5s + seed * node * 100us : 1s,
                       [&, node] { simulation.restart(node_id(node)); });
    }
    EXPECT_EQ(simulation.run(), std::nullopt) << "with seed " << seed;
    EXPECT_EQ(summed, shape.size());
  }
}

}  // namespace
}  // namespace gridcast
