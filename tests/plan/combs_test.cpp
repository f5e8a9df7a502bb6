// Overlapped scatter/collect and `row-column` on damaged grids, and what they send between
// machines.
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

verifier::Verification prove_sum(const Map& map, std::size_t elements) {
  const CommTopology topology = asking_for(whole(map), Collective::allreduce, "row-column");
  const Proof proof = prove(topology, problem_on(topology, Collective::allreduce, elements, {}));
  EXPECT_EQ(proof.first.algorithm, "row-column");
  EXPECT_TRUE(proof.verdict) << proof.verdict.complaint;
  return proof.verdict;
}

Map without(Shape shape, std::initializer_list<int> dead) {
  Map map(shape);
  for (const int node : dead) map.set_live(node_id(node), false);
  return map;
}

TEST(RowColumnWithHoles, LoadsThePortsBesideALoneHoleWithOnePieceMoreAndRelaysNothing) {
  constexpr std::size_t kElements = 1 << 16;
  constexpr std::size_t kPieceBytes = 8 * kElements / 8;
  for (int hole = 0; hole < 64; ++hole) {
    SCOPED_TRACE(hole);
    const verifier::Traffic traffic = prove_sum(without({8, 8}, {hole}), kElements).traffic;
    EXPECT_LE(traffic.busiest_port(), (2 * 8 + 1) * kPieceBytes);
    EXPECT_EQ(traffic.relayed_bytes, 0);
  }
}

TEST(RowColumnWithHoles, IsRightWhereHolesTouchAtEverySize) {
  const Shape shape{5, 24};
  for (const Map& map : {without(shape, {29, 30, 31}), without(shape, {23, 0, 1}),
                         without(shape, {6, 30, 54}), without(shape, {3, 28, 100})}) {
    for (const std::size_t elements : {1, 25, 5'001, 1 << 20, 1 << 26}) {
      SCOPED_TRACE(elements);
      prove_sum(map, elements);
    }
  }
}

// Such a cut can leave the stand-in two links for the three ports that send to it.
TEST(RowColumnWithHoles, KeepsItsOrderAndNeverRelaysARingRoundOneCut) {
  constexpr std::size_t kElements = 1 << 16;
  const Map uncut = without({8, 8}, {19});
  const auto order = prove_sum(uncut, kElements).combining_order;
  for (const NodeId node : uncut.live_nodes()) {
    for (const Direction direction : {Direction::east, Direction::south}) {
      SCOPED_TRACE(uncut.shape().describe(node) + ", " + std::string(name(direction)));
      Map map = uncut;
      map.cut(node, direction);
      const verifier::Verification verdict = prove_sum(map, kElements);
      EXPECT_EQ(verdict.combining_order, order);
      EXPECT_LT(verdict.traffic.busiest_port(), 1.3 * 2 * 8 * kElements);
    }
  }
}

constexpr Shape kGrid{12, 32};
constexpr std::size_t kLong = 1 << 20;  // Elements.

// In vectors.
struct Loads {
  double port = 0;
  double machine = 0;  // Into the busiest.
};

CommTopology on_machines(const Map& map, Forwarding forwarding) {
  CommTopology topology = whole(map);
  topology.forwarding = forwarding;
  topology.placement = Placement::row_on_each_machine(map.shape());
  return topology;
}

// Of what the planner chooses by itself, as the verifier counts them.
Loads loads_of(const CommTopology& topology, Collective collective, NodeId root = {},
               std::size_t elements = kLong) {
  const Problem problem = problem_on(topology, collective, elements, root);
  const verifier::Verification verdict = prove(topology, problem).verdict;
  EXPECT_TRUE(verdict) << verdict.complaint;
  std::vector<double> taken_in(topology.placement.machines());
  for (const NodeId node : topology.members) {
    for (const Direction way : kDirections) {
      const std::optional<NodeId> next = topology.map.across(node, way);
      if (!next || !topology.placement.separates(node, *next)) continue;
      taken_in[topology.placement.machine(*next)] +=
          static_cast<double>(verdict.traffic.nodes[index(node)].links[index(way)].bytes);
    }
  }
  const auto vector = static_cast<double>(problem.bytes);
  return {static_cast<double>(verdict.traffic.busiest_port()) / vector,
          std::ranges::max(taken_in) / vector};
}

// `vectors` is what a broadcast or a reduce may bring into one machine.
void expect_light(const CommTopology& topology, double vectors, NodeId root = {}) {
  constexpr double kMostOnPort = 1.13;
  for (const Collective collective : {Collective::broadcast, Collective::allreduce}) {
    SCOPED_TRACE(name(collective));
    const double trips = collective == Collective::allreduce ? 2 : 1;
    const Loads loads = loads_of(topology, collective, root);
    EXPECT_LE(loads.machine, vectors + trips - 1 + 0.15);
    EXPECT_LE(loads.port, kMostOnPort * trips);
  }
}

TEST(BetweenMachines, OneDeadNodeAddsNothing) {
  for (const Forwarding forwarding : {Forwarding::router, Forwarding::port}) {
    for (const int hole : {5, 32, 63, 200, 383}) {
      SCOPED_TRACE(fmt::format("{}, node {}", name(forwarding), hole));
      expect_light(on_machines(without(kGrid, {hole}), forwarding), 1);
    }
  }
}

TEST(BetweenMachines, ARingClosesOverItsOwnRowPastACut) {
  for (const int node : {2, 40, 95, 200}) {
    SCOPED_TRACE(node);
    Map map(kGrid);
    map.cut(node_id(node), Direction::east);
    expect_light(on_machines(map, Forwarding::router), 1);
  }
}

TEST(BetweenMachines, OnlySumsAndNotTotalsGoTheLongWayRoundTwoRowsThatAreCutApart) {
  static constexpr std::size_t kMainJob = 16'000'000;
  const auto order_on = [](const CommTopology& topology) {
    return prove(topology, problem_on(topology, Collective::allreduce, kMainJob, {}))
        .verdict.combining_order;
  };
  for (const int row : {0, 5, kGrid.rows - 1}) {
    SCOPED_TRACE(row);
    Map map(kGrid);
    for (int column = 0; column < kGrid.columns; ++column)
      map.cut(kGrid.node(row, column), Direction::south);
    const CommTopology topology = on_machines(map, Forwarding::router);
    EXPECT_LT(loads_of(topology, Collective::allreduce, {}, kMainJob).machine, 3.15);
    EXPECT_EQ(order_on(topology), order_on(on_machines(Map(kGrid), Forwarding::router)));
  }
}

TEST(BetweenMachines, ARowInTwoPiecesTakesInOneVectorMoreHoweverShortAPieceIs) {
  for (const Forwarding forwarding : {Forwarding::router, Forwarding::port}) {
    for (const int gap : {2, 3, 6, 16}) {
      SCOPED_TRACE(fmt::format("{}, {} apart", name(forwarding), gap));
      expect_light(on_machines(without(kGrid, {200, 200 + gap}), forwarding), 2);
    }
  }
}

TEST(BetweenMachines, AMeshOrAGridWithoutRoutersIsAsLightAsATorus) {
  const Map mesh({kGrid.rows, kGrid.columns, false});
  for (const NodeId root : {node_id(0), node_id(210)}) {
    expect_light(on_machines(mesh, Forwarding::router), 1, root);
    expect_light(on_machines(mesh, Forwarding::port), 1, root);
    expect_light(on_machines(Map(kGrid), Forwarding::port), 1, root);
  }
}

TEST(BetweenMachines, RowsLieAlongWhicheverAxisStaysInsideMachines) {
  expect_light(on_machines(without({48, 32}, {700}), Forwarding::router), 1);
  CommTopology by_columns = whole(without({32, 12}, {100}));
  std::vector<std::uint16_t> machines(by_columns.map.shape().size());
  for (std::size_t node = 0; node < machines.size(); ++node) machines[node] = node % 12;
  by_columns.placement = Placement(machines);
  expect_light(by_columns, 1);
}

Prediction predicted(const CommTopology& topology, Collective collective, std::size_t bytes) {
  return Planner(topology).predict(problem_on(topology, collective, bytes / 8, {}));
}

// Row 16's links all carry a few combs backwards. Closing its ring over them pushed each of those
// through the next machine, which took over three times the bound.
TEST(BetweenMachines, ARingDoesNotPushAWholeRowOfLighterFlowsOutOfItsMachine) {
  Map map = without({32, 32}, {389, 390, 419, 431, 567, 783, 789, 803, 931, 943});
  for (const int node : {537, 975}) map.cut(node_id(node), Direction::east);
  for (const int node : {14, 774}) map.cut(node_id(node), Direction::south);
  const CommTopology topology = on_machines(map, Forwarding::router);
  EXPECT_LT(predicted(topology, Collective::allreduce, 128'000'000).seconds(), 2 * 2.05);
}

TEST(Combs, TakeOneShareMoreOnAPortRatherThanWindThroughHalfOfTheRows) {
  for (const int hole : {41, 45, 51}) {
    const CommTopology topology = on_machines(without({32, 32}, {hole}), Forwarding::port);
    EXPECT_LT(predicted(topology, Collective::broadcast, 256'000'000).depth, 100) << hole;
  }
}

TEST(Combs, AreRightOnAnyMapAndAddInOneOrderWhicheverLinksAreCut) {
  MapRandom random(5);
  for (int trial = 0; trial < 300; ++trial) {
    const Shape shape{1 + static_cast<int>(random() % 9),
                      2 + static_cast<int>(random() % (trial % 10 == 0 ? 70 : 12)), trial % 3 != 0};
    const Map uncut = damaged(Map(shape), 1 + random() % (1 + shape.size() / 4), 0, random);
    const Map cut = damaged(uncut, 0, random() % (1 + shape.size() / 3), random);
    const Forwarding forwarding = trial % 2 == 0 ? Forwarding::router : Forwarding::port;
    if (uncut.live_count() < 2) continue;
    const NodeId root = uncut.live_nodes()[random() % uncut.live_count()];
    const std::size_t elements = 1 + random() % (std::size_t{2} << random() % 23);
    for (const Collective collective :
         {Collective::broadcast, Collective::reduce, Collective::allreduce}) {
      SCOPED_TRACE(fmt::format("trial {}, {}", trial, name(collective)));
      const auto order_on = [&](const Map& map) {
        const std::string_view algorithm =
            combines(collective) ? "row-column" : "scatter-collect-overlapped";
        const CommTopology topology =
            asking_for(on_machines(map, forwarding), collective, algorithm);
        const Proof proof = prove(topology, problem_on(topology, collective, elements, root));
        EXPECT_EQ(proof.first.algorithm, algorithm);
        EXPECT_TRUE(proof.verdict) << proof.verdict.complaint;
        return proof.verdict.combining_order;
      };
      EXPECT_EQ(order_on(cut), order_on(uncut));
    }
  }
}

}  // namespace
}  // namespace gridcast::plan::proofs
