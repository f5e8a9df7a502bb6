#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

constexpr std::array kSnaking = {Collective::broadcast, Collective::reduce, Collective::allreduce};
constexpr std::size_t kElements = 1 << 20;

struct Figures {
  verifier::Verification verdict;
  double load = 0;           // On the busiest port, as a ratio to the bound.
  std::uint32_t stages = 0;  // Of one trip.
};

Figures prove_long(const CommTopology& topology, Collective collective, NodeId root,
                   MapRandom* skew = nullptr) {
  const Problem problem = problem_on(topology, collective, kElements, root, skew);
  const Proof proof = prove(asking_for(topology, collective, "snake"), problem);
  EXPECT_EQ(proof.first.algorithm, "snake");
  EXPECT_TRUE(proof.verdict) << proof.verdict.complaint;
  const verifier::Traffic& traffic = proof.verdict.traffic;
  const std::size_t trips = collective == Collective::allreduce ? 2 : 1;
  Figures figures{proof.verdict, 1.0 * traffic.busiest_port() / (trips * problem.bytes)};
  for (const verifier::Traffic::Flow& flow : traffic.flows)
    figures.stages = std::max(figures.stages, flow.stage);
  figures.stages /= trips;
  return figures;
}

NodeId any_member(const CommTopology& topology, MapRandom& random) {
  return topology.members[random() % topology.members.size()];
}

Map without(Shape shape, bool (*is_dead)(int row, int column)) {
  Map map(shape);
  for (const NodeId node : map.live_nodes()) {
    map.set_live(node, !is_dead(shape.row(node), shape.column(node)));
  }
  return map;
}

void expect_shallow_at_full_rate(const Map& map, std::uint32_t most_stages, MapRandom& random,
                                 std::uint32_t more_for_reduce = 0) {
  const CommTopology topology = on_one_machine(whole(map));
  for (const Collective collective : kSnaking) {
    SCOPED_TRACE(name(collective));
    const Figures figures = prove_long(topology, collective, any_member(topology, random));
    EXPECT_LT(figures.load, 1.07);
    EXPECT_LE(figures.stages,
              most_stages + (collective == Collective::reduce ? more_for_reduce : 0));
  }
}

TEST(Overlapped, BroadcastsOnATorusThatHasLostWholeRows) {
  MapRandom random(7);
  for (int trial = 0; trial < 60; ++trial) {
    SCOPED_TRACE(trial);
    const Shape shape{3 + static_cast<int>(random() % 8), 3 + static_cast<int>(random() % 10),
                      true};
    const int first_lost = static_cast<int>(random() % shape.rows);
    const int lost = 1 + static_cast<int>(random() % (shape.rows - 2));
    Map map(shape);
    for (const NodeId node : map.live_nodes())
      map.set_live(node, (shape.row(node) - first_lost + shape.rows) % shape.rows >= lost);
    const CommTopology topology =
        asking_for(whole(map), Collective::broadcast, "scatter-collect-overlapped");
    const std::size_t elements = trial % 2 == 0 ? kElements : 1 + random() % 100;
    const Problem problem =
        problem_on(topology, Collective::broadcast, elements, any_member(topology, random));
    const Proof proof = prove(topology, problem);
    EXPECT_EQ(proof.first.algorithm, "scatter-collect-overlapped");
    EXPECT_TRUE(proof.verdict) << proof.verdict.complaint;
    EXPECT_EQ(proof.verdict.traffic.relayed_bytes, 0);
  }
}

TEST(Snake, LoadsNoPortWithMoreThanOneShareExtraHoweverManyNodesAreDead) {
  MapRandom random(1);
  for (int trial = 0; trial < 150; ++trial) {
    SCOPED_TRACE(trial);
    const Shape shape{1 + static_cast<int>(random() % 14), 2 + static_cast<int>(random() % 13),
                      trial % 2 == 0};
    const CommTopology topology =
        whole(damaged(Map(shape), random() % (shape.size() / 3 + 1), 0, random));
    for (const Collective collective : kSnaking) {
      const Figures figures = prove_long(topology, collective, any_member(topology, random));
      EXPECT_LT(figures.load, 1.13);
      EXPECT_EQ(figures.verdict.traffic.relayed_bytes, 0);
    }
  }
}

TEST(Snake, CombinesInTheSameOrderHoweverManyLinksAreCut) {
  MapRandom random(2);
  for (int trial = 0; trial < 100; ++trial) {
    SCOPED_TRACE(trial);
    const Shape shape{2 + static_cast<int>(random() % 9), 2 + static_cast<int>(random() % 9),
                      trial % 2 == 0};
    const Map uncut = damaged(Map(shape), random() % (shape.size() / 4), 0, random);
    const CommTopology topology = whole(damaged(uncut, 0, random() % shape.size(), random));
    const NodeId root = any_member(topology, random);
    for (const Collective collective : {Collective::reduce, Collective::allreduce}) {
      EXPECT_EQ(prove_long(topology, collective, root).verdict.combining_order,
                prove_long(whole(uncut), collective, root).verdict.combining_order);
    }
    EXPECT_LT(prove_long(topology, Collective::broadcast, root).load, 1.13);
  }
}

TEST(Snake, GathersAndDealsUnevenBlocksWithoutPassingAPortMoreThanTwice) {
  MapRandom random(6);
  for (int trial = 0; trial < 40; ++trial) {
    SCOPED_TRACE(trial);
    const std::size_t cuts = trial % 4 < 2 ? 0 : 40;
    const CommTopology topology =
        whole(damaged(Map({9, 10, trial % 2 == 0}), 1 + random() % 12, cuts, random));
    for (const Collective collective : {Collective::allgather, Collective::reduce_scatter}) {
      const Figures figures = prove_long(topology, collective, {}, &random);
      EXPECT_TRUE(cuts > 0 || figures.load < 2.1) << figures.load;
    }
  }
}

// Next to a mesh's corner, one cut makes a dead end that two ports must both send into.
TEST(Snake, NeverRelaysTheWholeVectorRoundOneCut) {
  for (const bool wrap : {true, false}) {
    const Map healthy({8, 8, wrap});
    for (const NodeId node : healthy.live_nodes()) {
      for (const Direction direction : {Direction::east, Direction::south}) {
        if (!healthy.across(node, direction)) continue;
        Map map = healthy;
        map.cut(node, direction);
        EXPECT_LT(prove_long(whole(map), Collective::allreduce, node).load, 1.3)
            << map.shape().describe(node) << ", " << name(direction) << ", "
            << map.shape().describe();
      }
    }
  }
}

TEST(Snake, IsShallowOnTheMainJobsGridWithScatteredDamage) {
  MapRandom random(3);
  expect_shallow_at_full_rate(damaged(Map({32, 32}), 10, 10, random), 110, random);
  expect_shallow_at_full_rate(damaged(Map({32, 32, false}), 10, 0, random), 150, random);
  expect_shallow_at_full_rate(damaged(Map({32, 32}), 102, 0, random), 250, random);
}

// A hundred rows to cross, and 32 shares to draw apart five at a time.
// A reduce is faster there on stacked rings than on the shallower single one.
TEST(Snake, IsShallowOnNarrowMeshes) {
  MapRandom random(4);
  expect_shallow_at_full_rate(Map({5, 100, false}), 160, random, 45);
  expect_shallow_at_full_rate(Map({100, 5, false}), 160, random, 45);
}

TEST(Snake, IsShallowOnHostileMaps) {
  MapRandom random(5);
  const Shape torus{24, 24};
  const Shape mesh{24, 24, false};
  const std::vector<std::pair<std::string, Map>> maps = {
      {"a dead row", without(torus, [](int row, int) { return row == 9; })},
      {"a dead column", without(torus, [](int, int column) { return column == 9; })},
      {"a dead block",
       without(torus, [](int row, int column) { return row / 8 == 1 && column / 8 == 1; })},
      {"north and south joined by one link",
       without(mesh, [](int row, int column) { return row == 11 && column != 15; })},
      {"east and west joined by one link",
       without(mesh, [](int row, int column) { return column == 11 && row != 15; })},
      {"dead ends", without(mesh, [](int row, int column) { return row < 4 && column % 2 == 1; })},
  };
  for (const auto& [description, map] : maps) {
    SCOPED_TRACE(description);
    expect_shallow_at_full_rate(map, map.live_count() * 2 / 5, random);
  }
}

TEST(Snake, SpreadsItsRelaysWhereLinksCannotBeBorrowed) {
  Map map({12, 12});
  map.set_live(node_id(65), false);
  map.cut(node_id(20), Direction::east);
  CommTopology topology = whole(map);
  topology.forwarding = Forwarding::port;
  for (const Collective collective : kSnaking) {
    EXPECT_LT(prove_long(topology, collective, node_id(0)).load, 1.6);
  }
}

TEST(Snake, RelaysThroughANodeThatIsNoMemberAtNoCost) {
  CommTopology topology = whole(Shape{12, 12});
  std::erase(topology.members, node_id(65));
  for (const Collective collective : kSnaking) {
    EXPECT_LT(prove_long(topology, collective, node_id(0)).load, 1.07);
  }
}

TEST(Choice, OfTheMainJobOnceANodeIsDeadIsTheSnakeForAllButTheAllreduce) {
  Map map({32, 32});
  map.set_live(node_id(530), false);
  CommTopology topology = on_one_machine(whole(map));
  topology.speed.bytes_per_second /= 10;
  Planner planner(topology);
  for (const Collective collective : kSnaking) {
    const Problem problem = problem_on(topology, collective, 1'600'000, node_id(0));
    EXPECT_EQ(planner.explain(problem).candidates.front().algorithm,
              collective == Collective::allreduce ? "row-column" : "snake");
  }
}

TEST(Choice, OfALongSumOnAMeshHasDetoursToSpare) {
  Map map({16, 16, false});
  map.cut(node_id(100), Direction::east);
  const CommTopology topology = on_one_machine(whole(map));
  const Problem problem = problem_on(topology, Collective::allreduce, kElements, node_id(0));
  EXPECT_LT(prove(topology, problem).verdict.traffic.busiest_port(), 2.2 * problem.bytes);
}

}  // namespace
}  // namespace gridcast::plan::proofs
