// Long collectives where passing a packet on spends the node's port.
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

constexpr std::array kLong = {Collective::broadcast, Collective::reduce, Collective::allreduce,
                              Collective::allgather, Collective::reduce_scatter};
constexpr std::array kSums = {Collective::reduce, Collective::allreduce,
                              Collective::reduce_scatter};
constexpr std::size_t kElements = 1 << 19;

CommTopology without_routers(const Map& map) {
  CommTopology topology = whole(map);
  topology.forwarding = Forwarding::port;
  return topology;
}

Map any_small_map(int trial, MapRandom& random) {
  const Shape shape{2 + static_cast<int>(random() % 9), 2 + static_cast<int>(random() % 9),
                    trial % 2 == 0};
  return damaged(Map(shape), random() % (shape.size() / 4 + 1), 0, random);
}

verifier::Verification prove_with(std::string_view algorithm, const CommTopology& topology,
                                  const Problem& problem) {
  const Proof proof = prove(asking_for(topology, problem.collective, algorithm), problem);
  EXPECT_EQ(proof.first.algorithm, algorithm);
  EXPECT_TRUE(proof.verdict) << name(problem.collective) << ": " << proof.verdict.complaint;
  return proof.verdict;
}

// On the busiest port, as a ratio to the bound.
double load_of(std::string_view algorithm, const Map& map, Collective collective,
               MapRandom& random) {
  const CommTopology topology = without_routers(map);
  const NodeId root = topology.members[random() % topology.members.size()];
  const Problem problem = problem_on(topology, collective, kElements, root);
  const double trips = collective == Collective::allreduce ? 2 : 1;
  return static_cast<double>(prove_with(algorithm, topology, problem).traffic.busiest_port()) /
         (trips * static_cast<double>(problem.bytes));
}

TEST(PacketsWithoutRouters, AreLargerOnlyIfOneMachineIsKnownToRunALargeGrid) {
  const auto grows_on_one_machine = [](Shape shape) {
    CommTopology topology = without_routers(Map(shape));
    const Problem problem = problem_on(topology, Collective::broadcast, 32 * kElements, NodeId{});
    const std::size_t unplaced = Planner(topology).predict(problem).packet_bytes;
    topology.placement = Placement::spread(shape, 1);
    return Planner(topology).predict(problem).packet_bytes > unplaced;
  };
  EXPECT_TRUE(grows_on_one_machine({32, 32}));
  EXPECT_FALSE(grows_on_one_machine({8, 8}));
}

TEST(TreePacking, RelaysNothingRoundHolesAndNoCopyRoundCuts) {
  MapRandom random(1);
  for (int trial = 0; trial < 40; ++trial) {
    SCOPED_TRACE(trial);
    const Map uncut = any_small_map(trial, random);
    for (const Collective collective : kLong) {
      const CommTopology topology =
          without_routers(damaged(uncut, 0, combines(collective) ? 0 : 12, random));
      const Problem problem =
          problem_on(topology, collective, 100'003, topology.members.back(), &random);
      EXPECT_EQ(prove_with("tree-packing", topology, problem).traffic.relayed_bytes, 0);
    }
  }
}

TEST(TreePacking, CombinesInTheSameOrderHoweverManyLinksAreCut) {
  MapRandom random(2);
  for (int trial = 0; trial < 40; ++trial) {
    SCOPED_TRACE(trial);
    const Map uncut = any_small_map(trial, random);
    const CommTopology topology =
        without_routers(damaged(uncut, 0, random() % uncut.live_count(), random));
    for (const Collective collective : kSums) {
      const Problem problem =
          problem_on(topology, collective, 100'003, topology.members.front(), &random);
      EXPECT_EQ(prove_with("tree-packing", topology, problem).combining_order,
                prove_with("tree-packing", without_routers(uncut), problem).combining_order);
    }
  }
}

TEST(TreePacking, LoadsAllPortsAlikeRoundAFewHoles) {
  MapRandom random(3);
  for (const Shape shape : {Shape{8, 8}, Shape{9, 13, false}, Shape{20, 20}}) {
    const Map map = damaged(Map(shape), shape.size() / 64, 0, random);
    for (const Collective collective : kLong) {
      EXPECT_LT(load_of("tree-packing", map, collective, random), 1.1)
          << shape.describe() << ", " << name(collective);
    }
  }
}

TEST(TreePacking, SpreadsASumsShareOfACutOverSeveralRelays) {
  MapRandom random(4);
  for (int trial = 0; trial < 12; ++trial) {
    const Map map = damaged(Map({12, 12}), 0, 1, random);
    EXPECT_LT(load_of("tree-packing", map, Collective::allreduce, random), 1.14) << trial;
  }
}

TEST(TreePacking, IsShallow) {
  MapRandom random(5);
  const CommTopology topology = without_routers(damaged(Map({32, 32}), 10, 10, random));
  const Problem problem =
      problem_on(topology, Collective::broadcast, 1 << 14, topology.members.front());
  const std::vector<verifier::Traffic::Flow> flows =
      prove_with("tree-packing", topology, problem).traffic.flows;
  EXPECT_LE(std::ranges::max(flows, {}, &verifier::Traffic::Flow::stage).stage, 80);
}

TEST(TreePacking, DoesNotTakeTheTreesWithoutARootForThoseOfNodeZero) {
  Planner planner(asking_for(without_routers(Map({3, 4})), Collective::reduce, "tree-packing"));
  const CommTopology& topology = planner.topology();
  planner.explain(problem_on(topology, Collective::reduce_scatter, kElements, {}));
  const Problem problem = problem_on(topology, Collective::reduce, kElements, node_id(0));
  std::vector<Program> programs;
  programs.reserve(topology.members.size());
  for (const NodeId node : topology.members) programs.push_back(planner.program(problem, node));
  const verifier::Verification verdict = verifier::verify(topology, problem, programs);
  EXPECT_TRUE(verdict) << verdict.complaint;
}

TEST(RowsAndColumns, SpreadACutLinksBytesOverThreeRelaysAndKeepTheirBits) {
  const CommTopology healthy = without_routers(Map({12, 10}));
  const Problem problem = problem_on(healthy, Collective::allreduce, kElements, {});
  for (const auto& [algorithm, most] :
       {std::pair("row-column", 1.36), {"row-column-halves", 1.23}}) {
    const verifier::Verification uncut = prove_with(algorithm, healthy, problem);
    for (const Direction direction : kDirections) {
      Map map = healthy.map;
      map.cut(node_id(34), direction);
      const verifier::Verification cut = prove_with(algorithm, without_routers(map), problem);
      EXPECT_LT(cut.traffic.busiest_port(), most * 2 * problem.bytes) << algorithm;
      EXPECT_EQ(cut.combining_order, uncut.combining_order) << algorithm;
    }
  }
}

// The longest vectors have the largest packets, and here node 5 reads six ways round cuts.
TEST(PortPlans, KeepTheirWindowsBoundedBesideCuts) {
  Map map({4, 4});
  map.cut(node_id(5), Direction::east);
  map.cut(node_id(5), Direction::north);
  const CommTopology topology = without_routers(map);
  for (const Collective collective : kLong) {
    expect_all_right(topology, problem_on(topology, collective, 1ULL << 27U, node_id(5)));
  }
}

// A collective that is under way keeps its channels, even those that the new map would not need.
TEST(PortPlans, StayRightWhenOtherLinksAreCutOnTheWay) {
  MapRandom random(6);
  for (int trial = 0; trial < 20; ++trial) {
    SCOPED_TRACE(trial);
    const Map uncut = trial % 4 == 0 ? Map({5, 6}) : any_small_map(trial, random);
    const CommTopology before = without_routers(damaged(uncut, 0, 3, random));
    const CommTopology after = without_routers(damaged(uncut, 0, 3, random));
    for (const Collective collective : kLong) {
      const Problem problem = problem_on(before, collective, kElements, before.members.front());
      Planner planner(before);
      std::vector<Program> programs;
      programs.reserve(after.members.size());
      for (const NodeId node : after.members) {
        programs.push_back(planner.rerouted(problem, node, after));
      }
      const verifier::Verification verdict = verifier::verify(after, problem, programs);
      EXPECT_TRUE(verdict) << verdict.complaint;
      EXPECT_EQ(verdict.combining_order, prove(before, problem).verdict.combining_order);
    }
  }
}

TEST(Choice, OfALongSumWithoutRoutersSurvivesAnyOneCut) {
  MapRandom random(7);
  for (int trial = 0; trial < 8; ++trial) {
    const CommTopology topology =
        without_routers(damaged(Map({16, 16, trial % 2 == 0}), 0, 1, random));
    const Problem problem = problem_on(topology, Collective::allreduce, 1 << 22, {});
    EXPECT_LT(prove(topology, problem).verdict.traffic.busiest_port(), 1.3 * 2 * problem.bytes)
        << trial;
  }
}

TEST(Choice, OfLongCollectivesWithoutRoutersRelaysNothingRoundADeadNode) {
  Map map({32, 32});
  map.set_live(node_id(530), false);
  const CommTopology topology = on_one_machine(without_routers(map));
  Planner planner(topology);
  for (const Collective collective : kLong) {
    const Problem problem = problem_on(topology, collective, 16'000'000, node_id(0));
    const Load load = planner.load(problem);
    const double mean = mean_port_bytes(topology, problem);
    EXPECT_LT(load.total(Resource::Kind::port_out), 1.001 * mean * topology.members.size());
    EXPECT_LT(load.fullest().bytes, 1.07 * mean) << name(collective);
  }
}

}  // namespace
}  // namespace gridcast::plan::proofs
