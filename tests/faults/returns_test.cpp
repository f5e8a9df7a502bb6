// When restarted nodes are taken back.
#include "long_sums.hpp"
#include "membership/timers.hpp"

namespace gridcast::faults {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::Lt;
using testing::SizeIs;

constexpr Duration kRestart = 500ms;

// Node 5 dies in the first sum, and is restarted early in the second. Gives the second.
LongSums::Sum restart_during_a_sum(LongSums& run) {
  run.at(50ms, [&] { run.simulation.kill(node_id(5)); });
  run.at(kRestart, [&] { run.simulation.restart(node_id(5)); });
  run.run();
  EXPECT_THAT(run.maps, SizeIs(3));
  EXPECT_EQ(run.sums[0].back().members, 16U);
  return run.sums[0].at(1);
}

TEST(Returns, ARestartedNodeWaitsForTheEndOfTheOpenCollective) {
  LongSums run({.speed = {.bytes_per_second = 1.25e6}, .elements = 1 << 18, .sums = 2});
  const LongSums::Sum open = restart_during_a_sum(run);
  EXPECT_EQ(open.error, Error::none);
  EXPECT_GT(open.ended, kRestart + 1s);
  EXPECT_LT(run.maps.rbegin()->second, open.ended + 100ms);
}

TEST(Returns, ARestartedNodeWaitsNoLongerThanTheBound) {
  LongSums run({.speed = {.bytes_per_second = 0.25e6}, .sums = 1});
  const LongSums::Sum open = restart_during_a_sum(run);
  EXPECT_EQ(open.error, Error::membership_changed);
  const Duration bound = membership::Timers().return_wait();
  EXPECT_GE(open.ended, kRestart + bound);
  EXPECT_LT(open.ended, kRestart + bound + 500ms);
}

// As when a machine that held a row comes back. Short sums leave many chances for a map.
TEST(Returns, ARowThatRestartsOverASecondOrTwoTakesTwoMapsAtMost) {
  constexpr int kColumns = 32;
  for (const Duration spread : {1s, 2s}) {
    for (const int stride : {1, 13}) {
      SCOPED_TRACE(testing::Message() << spread.count() << " ns, stride " << stride);
      LongSums run({.shape = {4, kColumns}, .elements = 1 << 8});
      std::size_t maps_before = 0;
      run.at(1s, [&] { maps_before = run.maps.size(); });
      for (int turn = 0; turn < kColumns; ++turn) {
        const NodeId node = node_id(kColumns + turn * stride % kColumns);
        run.at(100ms, [&, node] { run.simulation.kill(node); });
        run.at(1s + spread * turn / (kColumns - 1), [&, node] { run.simulation.restart(node); });
      }
      run.run([&](Communicator& world, sim::Process& process) {
        while (world.successes() < 60) {
          run.sum(world);
          process.sleep(100ms);
        }
      });
      EXPECT_LE(run.maps.size() - maps_before, 2U);
      EXPECT_EQ(run.sums[0].back().members, 4U * kColumns);
    }
  }
}

constexpr Shape kGrid{6, 8};

// Nodes die at once, and later some restart. Short sums leave many chances for a map.
struct Outage {
  struct Restart {
    NodeId node{};
    Duration after{};
  };

  Outage(const Placement& placement, const std::vector<NodeId>& lost,
         const std::vector<Restart>& restarts) {
    LongSums run({.shape = kGrid, .elements = 1 << 8, .placement = placement});
    constexpr Duration kFirstRestart = 5s;
    for (const NodeId node : lost) run.at(100ms, [&, node] { run.simulation.kill(node); });
    for (const auto [node, after] : restarts) {
      run.at(kFirstRestart + after, [&, node = node] { run.simulation.restart(node); });
    }
    run.run([&](Communicator& world, sim::Process& process) {
      while (world.successes() < 100) {
        run.sum(world);
        process.sleep(300ms);
      }
    });
    for (const auto& [epoch, time] : run.maps) {
      if (time >= kFirstRestart) maps.push_back(time - kFirstRestart);
    }
    EXPECT_EQ(run.sums[0].back().members, kGrid.size() - lost.size() + restarts.size());
  }

  std::vector<Duration> maps;  // From the first restart on.
};

std::vector<NodeId> nodes_on(const Placement& placement, const std::set<std::size_t>& machines) {
  std::vector<NodeId> nodes = Map(kGrid).live_nodes();
  std::erase_if(nodes, [&](NodeId node) { return !machines.contains(placement.machine(node)); });
  return nodes;
}

// Until they are admitted, a few more deaths could cost the job its checkpoint or its majority.
TEST(Returns, NeighboursWaitForNobodyOnceAllThatWereLostAreBack) {
  for (const Placement& placement : {Placement(), Placement::row_on_each_machine(kGrid)}) {
    std::vector<NodeId> lost = nodes_on(Placement::row_on_each_machine(kGrid), {1});
    lost.push_back(kGrid.node(4, 4));
    std::vector<Outage::Restart> restarts;
    restarts.reserve(lost.size());
    for (const NodeId node : lost) restarts.push_back({node, 10ms * (index(node) % 8)});
    EXPECT_LT(Outage(placement, lost, restarts).maps.back(), 500ms);
  }
}

// As on a machine whose processes compete for its cores: two are ready long before the others.
std::vector<Outage::Restart> two_early(const std::vector<NodeId>& nodes) {
  std::vector<Outage::Restart> restarts;
  for (std::size_t turn = 0; turn < nodes.size(); ++turn) {
    const Duration after = turn < 2 ? 0s : 6s + Duration(5s) * turn / (nodes.size() - 1);
    restarts.push_back({nodes[turn * 5 % nodes.size()], after});
  }
  return restarts;
}

TEST(Returns, AMachineTakesOneMapAsSoonAsItsLastNodeIsUp) {
  std::vector<std::uint16_t> scattered(kGrid.size());
  for (const int node : {9, 13, 27, 38}) scattered[node] = 1;
  for (const Placement& placement :
       {Placement::row_on_each_machine(kGrid), Placement::blocks(kGrid, 3, 3),
        Placement::blocks(kGrid, kGrid.rows, 1), Placement(scattered)}) {
    const std::vector<NodeId> lost = nodes_on(placement, {1});
    EXPECT_THAT(Outage(placement, lost, two_early(lost)).maps,
                ElementsAre(AllOf(Ge(11s), Lt(11'500ms))))
        << placement.machines() << " machines";
  }
}

TEST(Returns, TwoMachinesThatStartTogetherTakeOneMap) {
  const Placement rows = Placement::row_on_each_machine(kGrid);
  std::vector<Outage::Restart> restarts = two_early(nodes_on(rows, {2}));
  for (const NodeId node : nodes_on(rows, {1})) restarts.push_back({node, 1s});
  EXPECT_THAT(Outage(rows, nodes_on(rows, {1, 2}), restarts).maps, SizeIs(1));
}

TEST(Returns, AMachineDoesNotWaitForEverForANodeThatNeverStarts) {
  const Placement rows = Placement::row_on_each_machine(kGrid);
  const std::vector<NodeId> lost = nodes_on(rows, {1});
  std::vector<Outage::Restart> restarts;
  for (const NodeId node : std::span(lost).subspan(1)) restarts.push_back({node, 0s});
  EXPECT_THAT(Outage(rows, lost, restarts).maps, ElementsAre(Lt(10'500ms)));
}

TEST(Returns, ANodeWhoseMachineIsInTheMapWaitsForNobody) {
  EXPECT_THAT(
      Outage(Placement::row_on_each_machine(kGrid), {node_id(9), node_id(13)}, {{node_id(9), 0s}})
          .maps,
      ElementsAre(Lt(300ms)));
}

// Nodes die, restart and pause, and links fail, both on the returning machine and beside it.
TEST(Returns, FaultsDuringARollCallKeepNobodyOut) {
  constexpr Shape kShape{4, 4};
  constexpr std::size_t kSums = 150;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    const Placement placement =
        Placement::blocks(kShape, 1 + static_cast<int>(seed % 2), seed % 2 == 0 ? 4 : 2);
    LongSums run({.shape = kShape, .elements = 1 << 8, .seed = seed, .placement = placement});
    sim::Simulation& simulation = run.simulation;
    for (const NodeId node : Map(kShape).live_nodes()) {
      if (placement.machine(node) != 1) continue;
      run.at(100ms, [&, node] { simulation.kill(node); });
      run.at(1s + random.up_to(8s), [&, node] { simulation.restart(node); });
    }
    for (int fault = 0; fault < 3; ++fault) {
      const NodeId node = node_id(1 + random.below(kShape.size() - 1));
      const Link link{node, *kShape.neighbour(node, random.pick(kDirections))};
      const Duration when = 1s + random.up_to(9s);
      const Duration length = random.up_to(2s);
      if (fault == 0) run.at(when, [&, node] { simulation.restart(node); });
      if (fault == 1) run.at(when, [&, node, length] { simulation.pause(node, length); });
      if (fault == 2) {
        run.at(when, [&, link] { simulation.cut(link); });
        run.at(when + length, [&, link] { simulation.heal(link); });
      }
    }
    run.run([&](Communicator& world, sim::Process& process) {
      while (world.successes() < kSums) {
        run.sum(world);
        if (needs_rejoin(run.sums[world.rank()].back().error)) world = world.rejoin();
        process.sleep(200ms);
      }
    });
    for (const auto& [rank, sums] : run.sums) {
      EXPECT_EQ(sums.back().members, kShape.size()) << "on rank " << rank;
      EXPECT_EQ(sums.back().digest, run.sums[0].back().digest) << "on rank " << rank;
    }
  }
}

}  // namespace
}  // namespace gridcast::faults
