// Plans for nodes with four ports: that they are right on any map, and that they fill the links.
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

constexpr std::size_t kLong = 1 << 20;  // Elements.
constexpr std::array kPacked = {
    Collective::broadcast, Collective::scatter,   Collective::gather,        Collective::allgather,
    Collective::reduce,    Collective::allreduce, Collective::reduce_scatter};

CommTopology with_four_ports(CommTopology topology) {
  topology.forwarding = Forwarding::links;
  return topology;
}

CommTopology packed(const Map& map) {
  CommTopology topology = with_four_ports({.map = map});
  for (const NodeId node : map.live_nodes()) {
    if (map.holders().home_held_by(node)) topology.members.push_back(node);
  }
  for (const Collective collective : kPacked) topology.algorithms[collective] = "link-packing";
  return topology;
}

// In vectors, for the schedule that is chosen unasked.
double fullest_link(CommTopology topology, const Problem& problem) {
  topology.algorithms.clear();
  const verifier::Verification verdict = prove(topology, problem).verdict;
  EXPECT_TRUE(verdict) << verdict.complaint;
  return static_cast<double>(verdict.traffic.busiest_link().bytes) /
         static_cast<double>(problem.bytes);
}

double fullest_link(const Map& map, Collective collective, std::size_t root = 0) {
  const CommTopology topology = packed(map);
  return fullest_link(topology, problem_on(topology, collective, kLong, topology.members[root]));
}

Shape any_shape(MapRandom& random) {
  return {1 + static_cast<int>(random() % 7), 2 + static_cast<int>(random() % 7), random() % 3 > 0};
}

Map with_slow_links(Map map, std::size_t count, MapRandom& random) {
  for (; count > 0; --count) {
    const NodeId node = node_id(random() % map.shape().size());
    if (const std::optional<NodeId> other = map.across(node, kDirections[random() % 4]))
      map.rates().set({node, *other}, static_cast<Share>(10 * (1 + random() % 9)));
  }
  return map;
}

// The last column is spare, and has taken over from these homes.
Map after_takeovers(Shape shape, const std::vector<NodeId>& homes) {
  std::vector<NodeId> spares;
  spares.reserve(shape.rows);
  for (int row = 0; row < shape.rows; ++row) spares.push_back(shape.node(row, shape.columns - 1));
  Map map(shape);
  Holders::Moves moves;
  for (const NodeId home : homes) {
    moves[home] = spares[shape.row(home)];
    map.set_live(home, false);
  }
  map.set_holders(Holders(spares, moves));
  return map;
}

TEST(FourPorts, EveryAlgorithmIsRightOnDamagedMaps) {
  MapRandom random(1);
  for (int trial = 0; trial < 12; ++trial) {
    const CommTopology topology =
        with_four_ports(whole(damaged(Map(any_shape(random)), trial % 3, trial % 4, random)));
    for (const Collective collective : kPlanned) {
      const NodeId root = topology.members[random() % topology.members.size()];
      expect_all_right(topology,
                       problem_on(topology, collective, random() % 9000 + 1, root, &random));
    }
  }
}

TEST(FourPorts, PackedTreesAreRightForAnyMembersOnAnyMap) {
  MapRandom random(2);
  std::size_t packed_plans = 0;
  for (int trial = 0; trial < 120; ++trial) {
    const Map map = damaged(Map(any_shape(random)), random() % 5, random() % 8, random);
    CommTopology topology = packed(with_slow_links(map, trial % 3, random));
    if (trial % 4 == 0 && topology.members.size() > 2) {
      const NodeId kept = topology.members.front();
      std::erase_if(topology.members,
                    [&](NodeId node) { return node != kept && random() % 3 == 0; });
    }
    for (const Collective collective : kPacked) {
      const NodeId root = topology.members[random() % topology.members.size()];
      const std::size_t elements = 1 + random() % (trial % 2 == 0 ? 40 : 40'000);
      const Proof proof =
          prove(topology, problem_on(topology, collective, elements, root, &random));
      ASSERT_TRUE(proof.verdict) << trial << ", " << name(collective) << ": "
                                 << proof.verdict.complaint;
      packed_plans += proof.first.algorithm == "link-packing" ? 1 : 0;
    }
  }
  EXPECT_GT(packed_plans, 700U);
}

TEST(FourPorts, CutsSlowLinksAndTakeoversChangeNoBit) {
  MapRandom random(3);
  for (int trial = 0; trial < 24; ++trial) {
    const Shape shape{3 + trial % 4, 4 + trial % 3, trial % 5 > 0};
    const Map sound = after_takeovers(shape, {});
    const Map moved = after_takeovers(shape, {shape.node(1, 1), shape.node(2, 0)});
    const Map worn =
        with_slow_links(damaged(trial % 2 == 0 ? moved : sound, 0, 3, random), 2, random);
    if (!moved.connected()) continue;
    for (const Collective sum :
         {Collective::reduce, Collective::allreduce, Collective::reduce_scatter}) {
      const auto order = [&](const Map& map) {
        const CommTopology topology = packed(map);
        const Proof proof = prove(topology, problem_on(topology, sum, 30'000, node_id(0)));
        EXPECT_TRUE(proof.verdict) << proof.verdict.complaint;
        EXPECT_EQ(proof.first.algorithm, "link-packing");
        return proof.verdict.combining_order;
      };
      EXPECT_EQ(order(moved), order(sound)) << trial << ", " << name(sum);
      EXPECT_EQ(order(worn), order(sound)) << trial << ", " << name(sum);
    }
  }
}

TEST(FourPorts, ABroadcastOrAReduceLoadsNoLinkMoreThanThePoorestNodeMust) {
  Map holed({9, 7});
  holed.set_live(node_id(30), false);
  for (const Collective collective : {Collective::broadcast, Collective::reduce}) {
    EXPECT_NEAR(fullest_link(Map({8, 8}), collective, 11), 1.0 / 4, 0.001);
    EXPECT_NEAR(fullest_link(holed, collective, 5), 1.0 / 3, 0.001);
    EXPECT_NEAR(fullest_link(Map({5, 8, false}), collective, 12), 1.0 / 2, 0.001);
    for (int ring = 3; ring <= 8; ++ring)
      EXPECT_NEAR(fullest_link(Map({1, ring}), collective, 1), 1.0 / 2, 0.001);
  }
}

TEST(FourPorts, AnAllreduceLoadsAllLinksAlike) {
  EXPECT_LT(fullest_link(Map({8, 8}), Collective::allreduce), 1.04 * 2 * 63 / 256);
  EXPECT_LT(fullest_link(Map({8, 8, false}), Collective::allreduce), 1.04 * 2 * 63 / 224);
  for (int ring = 3; ring <= 8; ++ring)
    EXPECT_LT(fullest_link(Map({1, ring}), Collective::allreduce), 1.001 * (ring - 1) / ring);
}

TEST(FourPorts, BlocksUseAllLinks) {
  for (const Collective collective : {Collective::allgather, Collective::reduce_scatter}) {
    EXPECT_LT(fullest_link(Map({8, 8}), collective), 1.1 / 4);
    EXPECT_LT(fullest_link(Map({1, 4}), collective), 1.001 * 3 / 8);
  }
  for (const Collective collective : {Collective::scatter, Collective::gather}) {
    EXPECT_LT(fullest_link(Map({8, 8}), collective), 1.0 / 4);
    EXPECT_LT(fullest_link(Map({8, 8, false}), collective, 3), 1.0 / 3);
  }
}

TEST(FourPorts, OneLargeBlockTakesFourWaysToItsOwner) {
  const CommTopology topology = packed(Map({8, 8}));
  Problem problem = problem_on(topology, Collective::gather, kLong, node_id(0));
  for (std::size_t place = 0; place < problem.blocks.size(); ++place)
    problem.blocks[place] = {place > 19 ? problem.bytes : 0, place == 19 ? problem.bytes : 0};
  EXPECT_NEAR(fullest_link(topology, problem), 1.0 / 4, 0.001);
}

// The members beside the damage have three links for what four carried.
TEST(FourPorts, ACutOrATakeoverCostsASumAThird) {
  Map cut({8, 8});
  cut.cut(node_id(27), Direction::east);
  EXPECT_LT(fullest_link(cut, Collective::allreduce), 1.1 * 2 / 3);
  const Map moved = after_takeovers({8, 9}, {node_id(30)});
  EXPECT_LT(fullest_link(moved, Collective::allreduce), 1.1 * 2 / 3);
  EXPECT_NEAR(fullest_link(moved, Collective::broadcast), 1.0 / 3, 0.001);
  EXPECT_NEAR(fullest_link(after_takeovers({8, 9}, {}), Collective::broadcast), 1.0 / 4, 0.001);
}

TEST(FourPorts, DeputiesBringASumBesideACutBelowWhatThreeLinksCouldTakeIn) {
  Map cut({8, 8});
  cut.cut(node_id(27), Direction::east);
  EXPECT_LT(fullest_link(cut, Collective::allreduce), 0.9 * 2 / 3);
}

TEST(FourPorts, ThreeSparesSideBySideCostASumNoMoreThanOne) {
  Map map({12, 12});
  const std::vector spares = {node_id(141), node_id(142), node_id(143)};
  const Holders::Moves moves = {
      {node_id(38), spares[0]}, {node_id(66), spares[1]}, {node_id(87), spares[2]}};
  for (const auto& [home, spare] : moves) map.set_live(home, false);
  map.set_holders(Holders(spares, moves));
  EXPECT_LT(fullest_link(map, Collective::allreduce), 1.07 * 2 / 3);
}

TEST(FourPorts, BlocksUseAllLinksWhenOneIsMostOfTheVector) {
  const CommTopology topology = packed(Map({7, 6}));
  for (const Collective collective : {Collective::allgather, Collective::reduce_scatter}) {
    Problem problem = problem_on(topology, collective, kLong, node_id(0));
    const std::size_t small = 4096 * problem.element;
    for (std::size_t place = 0, offset = 0; place < problem.blocks.size(); ++place) {
      problem.blocks[place] = {offset, place == 19 ? problem.bytes - 41 * small : small};
      offset = problem.blocks[place].end();
    }
    EXPECT_LT(fullest_link(topology, problem), 1.15 / 4);
  }
}

TEST(FourPorts, ARowUsesBothWaysOfItsOwnLinksAndNoOthers) {
  CommTopology row = packed(Map({4, 6}));
  std::erase_if(row.members, [](NodeId node) { return index(node) / 6 != 2; });
  const Problem problem = problem_on(row, Collective::broadcast, kLong, row.members[1]);
  EXPECT_NEAR(fullest_link(row, problem), 1.0 / 2, 0.001);
  EXPECT_EQ(prove(row, problem).verdict.traffic.relayed_bytes, 0U);
}

TEST(FourPorts, RowsFirstCanStillBeAskedFor) {
  const CommTopology one = asking_for(whole(Shape{4, 6}), Collective::allreduce, "row-column");
  const Problem problem = problem_on(one, Collective::allreduce, kLong, node_id(0));
  const Proof proof = prove(with_four_ports(one), problem);
  EXPECT_TRUE(proof.verdict) << proof.verdict.complaint;
  EXPECT_EQ(proof.first.algorithm, "row-column");
}

}  // namespace
}  // namespace gridcast::plan::proofs
