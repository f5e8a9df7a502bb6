// A node answers its neighbours however long it plans.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

// Each plan of 16 nodes then takes many times the suspicion timeout.
constexpr Duration kStep = 1s;

struct SlowPlanning : testing::Test {
  SlowPlanning() {
    setup.warn = [this](std::string_view text) { warnings.emplace_back(text); };
  }

  // Node 5 calls long before the rest, so it plans while they listen for it.
  void run(const std::function<void(sim::Simulation&)>& strike) {
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      if (world.rank() != 5) process.sleep(10s);
      for (int call = 0; call < 2; ++call) {
        std::vector<double> ones(200'000, 1.0);
        EXPECT_TRUE(world.allreduce(std::span(ones), std::span(ones), Op::sum));
        EXPECT_EQ(std::ranges::count(ones, 16.0), std::ssize(ones));
      }
      if (world.rank() == 0) summed_after = process.now() - sim::kStart;
      process.sleep(process.now() - sim::kStart);  // For predictions.
      EXPECT_TRUE(world.barrier());
      expect_no_conflict(world);
      if (world.rank() == 0) counted = world.statistics();
    });
    strike(simulation);
    EXPECT_EQ(simulation.run(), std::nullopt);
    EXPECT_GT(summed_after, 10s + 5 * setup.timeouts.suspicion);
  }

  sim::Setup setup{
      .first_map = Map({4, 4}), .shares_plans = false, .planning_step = kStep, .patience = 10h};
  std::vector<std::string> warnings;
  Duration summed_after = 0s;
  Statistics counted;
};

TEST_F(SlowPlanning, CostsNoNodeItsPlaceAndMakesNoMap) {
  run([](sim::Simulation& /*simulation*/) {});
  EXPECT_THAT(counted.maps, testing::SizeIs(1));
  EXPECT_THAT(warnings, testing::IsEmpty());
}

TEST_F(SlowPlanning, NeitherReroutingNorPredictingMakesAMapBeyondThatOfACut) {
  setup.planning_step = kStep / 4;
  bool has_cut = false;
  std::size_t resumed = 0;
  run([&](sim::Simulation& simulation) {
    simulation.observe([&](NodeId /*node*/, const Event& event) {
      resumed += event.kind == EventKind::resumed ? 1 : 0;
      if (event.kind == EventKind::matched && !std::exchange(has_cut, true))
        simulation.cut({node_id(5), node_id(6)});
    });
  });
  EXPECT_EQ(resumed, 16U);
  EXPECT_THAT(counted.maps, testing::SizeIs(2));
  EXPECT_THAT(warnings, testing::ElementsAre(testing::HasSubstr("is cut; that costs")));
}

TEST_F(SlowPlanning, MapsThatComeWhileNodesPlanOnlyDelay) {
  setup.planning_step = kStep / 4;
  run([](sim::Simulation& simulation) {
    for (const int node : {0, 5, 10}) {
      const Link link{node_id(node), node_id(node + 1)};
      simulation.after(2s + node * 2s, [&, link] { simulation.cut(link); });
      simulation.after(9s + node * 2s, [&, link] { simulation.heal(link); });
    }
  });
  EXPECT_THAT(counted.maps, testing::SizeIs(testing::Le(7)));
  EXPECT_THAT(counted.cut_links, testing::IsEmpty());
}

// Each is back after the wait for the one before has ended, and long before the first plan is made.
TEST_F(SlowPlanning, LinksThatHealWhileNodesPlanShareOneMap) {
  setup.planning_step = kStep / 4;
  run([](sim::Simulation& simulation) {
    for (const int node : {0, 2, 8, 10, 14}) {
      const Link link{node_id(node), node_id(node + 1)};
      simulation.after(1s, [&, link] { simulation.cut(link); });
      simulation.after(12s + node * 3s, [&, link] { simulation.heal(link); });
    }
  });
  EXPECT_THAT(counted.maps, testing::SizeIs(testing::Le(4)));
  EXPECT_THAT(counted.cut_links, testing::IsEmpty());
}

TEST_F(SlowPlanning, ALinkThatCostsLessThanPlanningDidInterruptsNoCollective) {
  bool has_slowed = false;
  std::size_t distrusted = 0;
  std::size_t resumed = 0;
  run([&](sim::Simulation& simulation) {
    simulation.observe([&](NodeId /*node*/, const Event& event) {
      distrusted += event.kind == EventKind::link_distrusted ? 1 : 0;
      resumed += event.kind == EventKind::resumed && event.number == 0 ? 1 : 0;
      if (event.kind == EventKind::matched && !std::exchange(has_slowed, true))
        simulation.slow({node_id(5), node_id(6)}, 0.005);
    });
  });
  EXPECT_GT(distrusted, 0U);
  EXPECT_EQ(resumed, 0U);
  EXPECT_THAT(counted.maps, testing::SizeIs(2));
}

}  // namespace
}  // namespace gridcast
