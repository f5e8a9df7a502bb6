#include "plan/commit_trees.hpp"
#include "proofs.hpp"

namespace gridcast::plan {
namespace {

using namespace proofs;

constexpr std::size_t kLong = 2 << 20;  // Elements.
constexpr Shape kTorus{8, 8, true};
const Link kInRow{node_id(27), node_id(28)};

Site slowed(Site site, std::initializer_list<Link> links, double fraction) {
  for (const Link& link : links) site.map.rates().set(link, step_below(fraction));
  return site;
}

Site on(Forwarding forwarding, Site site) {
  site.forwarding = forwarding;
  return site;
}

Site worn_at_random(Site site, Random& random) {
  const Shape& shape = site.map.shape();
  const auto any_share = [&] { return step_below(static_cast<double>(random() % 100) / 100); };
  for (std::size_t left = 1 + random() % shape.size(); left > 0; --left) {
    const NodeId node = node_id(random() % shape.size());
    if (const auto other = shape.neighbour(node, kDirections[random() % 4]))
      site.map.rates().set({node, *other}, any_share());
    if (random() % 16 == 0) site.map.rates().set(node, any_share());
  }
  return site;
}

Traffic traffic_of(const Site& site, Collective collective) {
  const Verdict verdict = prove(site, problem_on(site, collective, kLong, node_id(0))).verdict;
  EXPECT_TRUE(verdict) << verdict.complaint;
  return verdict.traffic;
}

// By the verifier's count: what the fullest port or link takes, in bytes at the full rate.
double fullest(const Site& site, Collective collective) {
  const Traffic traffic = traffic_of(site, collective);
  auto most = static_cast<double>(traffic.busiest_port());
  for (const NodeId node : site.members) {
    for (const Direction way : kDirections) {
      const Link link{node, site.map.across(node, way).value_or(node)};
      const auto bytes = static_cast<double>(traffic.nodes[index(node)].links[index(way)].bytes);
      most = std::max(most, bytes / fraction(site.map.rates().of(link)));
    }
  }
  return most;
}

TEST(SlowLinks, LeaveEveryAlgorithmRightAndChangeNoOrderOfCombining) {
  Random random(1);
  for (int trial = 0; trial < 24; ++trial) {
    const Shape shape{static_cast<int>(2 + random() % 5), static_cast<int>(2 + random() % 5),
                      trial % 4 != 0};
    Site site = on(trial % 3 == 0 ? Forwarding::port : Forwarding::router,
                   whole(damaged(Map(shape), random() % 2, random() % 2, random)));
    if (trial % 5 == 0) site.placement = Placement::row_on_each_machine(shape);
    if (trial % 7 == 0) site.members.pop_back();
    for (const Collective collective : kPlanned) {
      const Problem problem =
          problem_on(site, collective, 1 + random() % 200'000, site.members.back());
      for (const std::string_view algorithm : algorithm_names(collective)) {
        if (algorithm == "naive") continue;
        const Site sound = asking_for(site, collective, algorithm);
        const Site worn = worn_at_random(sound, random);
        SCOPED_TRACE(fmt::format("trial {}: {} by {}", trial, name(collective), algorithm));
        const Verdict planned = prove(worn, problem).verdict;
        ASSERT_TRUE(planned) << planned.complaint;

        // The rates change while it runs.
        const Site later = worn_at_random(sound, random);
        Planner planner(worn);
        std::vector<Program> programs;
        for (const NodeId node : site.members)
          programs.push_back(planner.rerouted(problem, node, later));
        const Verdict moved = verify(later, problem, programs);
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
    const Site sound = on(forwarding, whole(kTorus));
    Site cut = sound;
    cut.map.cut(kInRow);
    for (const Collective collective : {Collective::broadcast, Collective::allreduce}) {
      const Traffic blind = traffic_of(sound, collective);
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
  const Site sound =
      asking_for(on(Forwarding::port, whole(kTorus)), Collective::allreduce, "row-column-halves");
  Site cut = sound;
  cut.map.cut(kInRow);
  EXPECT_LT(fullest(slowed(sound, {kInRow}, 0.4), Collective::allreduce),
            0.95 * fullest(cut, Collective::allreduce));
}

TEST(SlowLinks, GetNoShareIfEachPacketWouldStallAFullPort) {
  const Site worn = slowed(on(Forwarding::port, whole(kTorus)), {kInRow}, 0.05);
  for (const Collective collective : {Collective::broadcast, Collective::allreduce}) {
    const Traffic traffic = traffic_of(worn, collective);
    EXPECT_EQ(traffic.nodes[index(kInRow.first)].links[index(Direction::east)].bytes, 0U);
  }
}

TEST(SlowLinks, AllRoundOneNodeShareItsFlows) {
  const NodeId node = kInRow.first;
  const Site sound = asking_for(whole(kTorus), Collective::allreduce, "row-column");
  const Site worn =
      slowed(sound, {kInRow, {node, node_id(26)}, {node, node_id(19)}, {node, node_id(35)}}, 0.5);
  EXPECT_LT(fullest(worn, Collective::allreduce), 1.25 * fullest(sound, Collective::allreduce));
}

TEST(SlowLinks, AreSharedByEachFlowSinceSumsAndTotalsNeedNotRunAtOnce) {
  const NodeId node = kInRow.first;
  Map map(kTorus);
  map.set_live(node_id(54), false);
  const Site worn =
      slowed(asking_for(whole(map), Collective::allreduce, "row-column"),
             {kInRow, {node, node_id(26)}, {node, node_id(19)}, {node, node_id(35)}}, 0.5);
  const Problem sum = problem_on(worn, Collective::allreduce, kLong, node_id(0));
  for (const Traffic::Flow& flow : prove(worn, sum).verdict.traffic.flows) {
    if (flow.to == node) {
      EXPECT_LT(flow.bytes, sum.bytes * 6 / 10);
    }
  }
}

TEST(SlowLinks, AreKeptForAMessageThatIsQuickerThanTheWayRound) {
  const Site worn = slowed(whole(kTorus), {{node_id(0), node_id(1)}}, 0.1);
  const Problem word = problem_on(worn, Collective::broadcast, 1, node_id(0));
  EXPECT_EQ(prove(worn, word).verdict.traffic.nodes[0].links[index(Direction::east)].bytes, 8U);
}

TEST(SlowLinks, CarryNoCommitUnlessTheyAreTheOnlyWay) {
  const auto parent_of_first = [](Shape shape) {
    const Site site = slowed(whole(shape), {{node_id(0), node_id(1)}}, 0.9);
    return CommitTrees(site.map, site.members).calls(node_id(0)).parent;
  };
  EXPECT_EQ(parent_of_first({3, 3, false}), Route(Direction::south));
  EXPECT_EQ(parent_of_first({1, 3, false}), Route(Direction::east));
}

}  // namespace
}  // namespace gridcast::plan
