#include "plan/commit_trees.hpp"
#include "proofs.hpp"

namespace gridcast::plan {
namespace {

using namespace proofs;

constexpr std::size_t kLong = 2 << 20;  // Elements.
constexpr Shape kTorus{8, 8, true};
const Link kInRow{node_id(27), node_id(28)};

CommTopology slowed(CommTopology topology, std::initializer_list<Link> links, double fraction) {
  for (const Link& link : links) topology.map.rates().set(link, step_below(fraction));
  return topology;
}

CommTopology on(Forwarding forwarding, CommTopology topology) {
  topology.forwarding = forwarding;
  return topology;
}

CommTopology worn_at_random(CommTopology topology, MapRandom& random) {
  const Shape& shape = topology.map.shape();
  const auto any_share = [&] { return step_below(static_cast<double>(random() % 100) / 100); };
  for (std::size_t left = 1 + random() % shape.size(); left > 0; --left) {
    const NodeId node = node_id(random() % shape.size());
    if (const auto other = shape.neighbour(node, kDirections[random() % 4]))
      topology.map.rates().set({node, *other}, any_share());
    if (random() % 16 == 0) topology.map.rates().set(node, any_share());
  }
  return topology;
}

verifier::Traffic traffic_of(const CommTopology& topology, Collective collective) {
  const verifier::Verification verdict =
      prove(topology, problem_on(topology, collective, kLong, node_id(0))).verdict;
  EXPECT_TRUE(verdict) << verdict.complaint;
  return verdict.traffic;
}

// By the verifier's count: what the fullest port or link takes, in bytes at the full rate.
double fullest(const CommTopology& topology, Collective collective) {
  const verifier::Traffic traffic = traffic_of(topology, collective);
  auto most = static_cast<double>(traffic.busiest_port());
  for (const NodeId node : topology.members) {
    for (const Direction way : kDirections) {
      const Link link{node, topology.map.across(node, way).value_or(node)};
      const auto bytes = static_cast<double>(traffic.nodes[index(node)].links[index(way)].bytes);
      most = std::max(most, bytes / fraction(topology.map.rates().of(link)));
    }
  }
  return most;
}

TEST(SlowLinks, LeaveEveryAlgorithmRightAndChangeNoOrderOfCombining) {
  MapRandom random(1);
  for (int trial = 0; trial < 24; ++trial) {
    const Shape shape{static_cast<int>(2 + random() % 5), static_cast<int>(2 + random() % 5),
                      trial % 4 != 0};
    CommTopology topology = on(trial % 3 == 0 ? Forwarding::port : Forwarding::router,
                               whole(damaged(Map(shape), random() % 2, random() % 2, random)));
    if (trial % 5 == 0) topology.placement = Placement::row_on_each_machine(shape);
    if (trial % 7 == 0) topology.members.pop_back();
    for (const Collective collective : kPlanned) {
      const Problem problem =
          problem_on(topology, collective, 1 + random() % 200'000, topology.members.back());
      for (const std::string_view algorithm : algorithm_names(collective)) {
        if (algorithm == "naive") continue;
        const CommTopology sound = asking_for(topology, collective, algorithm);
        const CommTopology worn = worn_at_random(sound, random);
        SCOPED_TRACE(fmt::format("trial {}: {} by {}", trial, name(collective), algorithm));
        const verifier::Verification planned = prove(worn, problem).verdict;
        ASSERT_TRUE(planned) << planned.complaint;

        // The rates change while it runs.
        const CommTopology later = worn_at_random(sound, random);
        Planner planner(worn);
        std::vector<Program> programs;
        for (const NodeId node : topology.members)
          programs.push_back(planner.rerouted(problem, node, later));
        const verifier::Verification moved = verifier::verify(later, problem, programs);
        ASSERT_TRUE(moved) << moved.complaint;
        if (!combines(collective)) continue;
        EXPECT_EQ(planned.combining_order, prove(sound, problem).verdict.combining_order);
        EXPECT_EQ(moved.combining_order, planned.combining_order);
      }
    }
  }
}

TEST(SlowLinks, CostNoMoreThanTheBetterOfKeepingAndCuttingThem) {
  for (const Forwarding forwarding : {Forwarding::router, Forwarding::port}) {
    const CommTopology sound = on(forwarding, whole(kTorus));
    CommTopology cut = sound;
    cut.map.cut(kInRow);
    for (const Collective collective : {Collective::broadcast, Collective::allreduce}) {
      const verifier::Traffic blind = traffic_of(sound, collective);
      const auto on_link = static_cast<double>(
          std::max(blind.nodes[index(kInRow.first)].links[index(Direction::east)].bytes,
                   blind.nodes[index(kInRow.second)].links[index(Direction::west)].bytes));
      const double if_cut = fullest(cut, collective);
      for (const double share : {0.05, 0.2, 0.4, 0.6, 0.8}) {
        const double if_kept = std::max(static_cast<double>(blind.busiest_port()), on_link / share);
        EXPECT_LE(fullest(slowed(sound, {kInRow}, share), collective),
                  1.03 * std::min(if_kept, if_cut))
            << name(collective) << " with " << name(forwarding) << " at " << share;
      }
    }
  }
}

TEST(SlowLinks, AreSharedWithRelaysWhereThatBeatsBothKeepingAndCutting) {
  const CommTopology sound =
      asking_for(on(Forwarding::port, whole(kTorus)), Collective::allreduce, "row-column-halves");
  CommTopology cut = sound;
  cut.map.cut(kInRow);
  EXPECT_LT(fullest(slowed(sound, {kInRow}, 0.4), Collective::allreduce),
            0.95 * fullest(cut, Collective::allreduce));
}

TEST(SlowLinks, GetNoShareIfEachPacketWouldStallAFullPort) {
  const CommTopology worn = slowed(on(Forwarding::port, whole(kTorus)), {kInRow}, 0.05);
  for (const Collective collective : {Collective::broadcast, Collective::allreduce}) {
    const verifier::Traffic traffic = traffic_of(worn, collective);
    EXPECT_EQ(traffic.nodes[index(kInRow.first)].links[index(Direction::east)].bytes, 0U);
  }
}

TEST(SlowLinks, AllRoundOneNodeShareItsFlows) {
  const NodeId node = kInRow.first;
  const CommTopology sound = asking_for(whole(kTorus), Collective::allreduce, "row-column");
  const CommTopology worn =
      slowed(sound, {kInRow, {node, node_id(26)}, {node, node_id(19)}, {node, node_id(35)}}, 0.5);
  EXPECT_LT(fullest(worn, Collective::allreduce), 1.25 * fullest(sound, Collective::allreduce));
}

TEST(SlowLinks, AreSharedByEachFlowSinceSumsAndTotalsNeedNotRunAtOnce) {
  const NodeId node = kInRow.first;
  Map map(kTorus);
  map.set_live(node_id(54), false);
  const CommTopology worn =
      slowed(asking_for(whole(map), Collective::allreduce, "row-column"),
             {kInRow, {node, node_id(26)}, {node, node_id(19)}, {node, node_id(35)}}, 0.5);
  const Problem sum = problem_on(worn, Collective::allreduce, kLong, node_id(0));
  for (const verifier::Traffic::Flow& flow : prove(worn, sum).verdict.traffic.flows) {
    if (flow.to == node) {
      EXPECT_LT(flow.bytes, sum.bytes * 6 / 10);
    }
  }
}

TEST(SlowLinks, AreKeptForAMessageThatIsQuickerThanTheWayRound) {
  const CommTopology worn = slowed(whole(kTorus), {{node_id(0), node_id(1)}}, 0.1);
  const Problem word = problem_on(worn, Collective::broadcast, 1, node_id(0));
  EXPECT_EQ(prove(worn, word).verdict.traffic.nodes[0].links[index(Direction::east)].bytes, 8U);
}

TEST(SlowLinks, CarryNoCommitUnlessTheyAreTheOnlyWay) {
  const auto parent_of_first = [](Shape shape) {
    const CommTopology topology = slowed(whole(shape), {{node_id(0), node_id(1)}}, 0.9);
    return CommitTrees(topology.map, topology.members).calls(node_id(0)).parent;
  };
  EXPECT_EQ(parent_of_first({3, 3, false}), Route(Direction::south));
  EXPECT_EQ(parent_of_first({1, 3, false}), Route(Direction::east));
}

}  // namespace
}  // namespace gridcast::plan
