// Plans for jobs with spares, before and after ranks have moved (see plan/homes.hpp).
#include <numeric>

#include "spare_maps.hpp"

namespace gridcast::plan::proofs {
namespace {

TEST(Spares, WithFourPortsARowIsProvedWhereverItsRanksLieAndKeepsItsBits) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    MapRandom random(seed);
    const Map first = with_spares_anywhere(random);
    const Map map = after_blows(first, 1 + seed % 6, random);
    std::vector<NodeId> row = all_homes(map);
    std::erase_if(row, [&](NodeId home) {
      return (seed % 2 == 0 ? map.shape().row(home) : map.shape().column(home)) > 0;
    });
    for (const Collective collective : kPlanned) {
      const auto order_on = [&](const Map& on) {
        const CommTopology topology = holders_of(row, on, Forwarding::links);
        const Proof proof = prove(topology, rooted_at_first_home(topology, collective, 400'000));
        EXPECT_TRUE(proof.verdict) << seed << ": " << proof.verdict.complaint;
        return proof.verdict.combining_order;
      };
      EXPECT_TRUE(order_on(map) == order_on(first) || !combines(collective)) << seed;
    }
  }
}

TEST(Spares, AnAllgatherWithoutRoutersFollowsItsMovedRanks) {
  const Map map = after_move(with_spare_column({7, 10}), node_id(23), node_id(29));
  const CommTopology topology = holders_of(all_homes(map), map, Forwarding::port);
  const Problem problem = rooted_at_first_home(topology, Collective::allgather, 1 << 22);
  const verifier::Verification verdict = prove(topology, problem).verdict;
  EXPECT_TRUE(verdict) << verdict.complaint;
  EXPECT_LT(verdict.traffic.busiest_port(), problem.bytes + problem.bytes / 8);
}

TEST(Spares, EveryAlgorithmIsProvedWhereverSparesAndMovedRanksLie) {
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    MapRandom random(seed);
    const Map map = after_blows(with_spares_anywhere(random), seed % 7, random);
    const std::vector<NodeId> homes = some_homes(map, random);
    const CommTopology topology = holders_of(homes, map, kForwardings.at(random() % 2));
    for (const Collective collective : kPlanned) {
      const NodeId root = topology.members[random() % topology.members.size()];
      expect_all_right(topology,
                       problem_on(topology, collective, some_length(random), root, &random));
    }
  }
}

TEST(Spares, NoTakeoverOrDeathOfASpareChangesTheOrderOfASum) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    MapRandom random(seed);
    const Map first = with_spares_anywhere(random);
    const std::vector<NodeId> homes = some_homes(first, random);
    const Forwarding forwarding = kForwardings.at(random() % 2);
    CommTopology before = holders_of(homes, first, forwarding);
    CommTopology after = holders_of(homes, after_blows(first, 1 + seed % 7, random), forwarding);
    after.placement = Placement::blocks(first.shape(), 3, 2);
    if (seed % 3 == 0) before.placement = after.placement;
    if (seed % 3 != 0) after.placement = after.placement.as_found();
    for (const Collective collective : kPlanned) {
      if (!combines(collective)) continue;
      const std::size_t elements = some_length(random);
      const auto order_on = [&](const CommTopology& topology) {
        const verifier::Verification verdict =
            prove(topology, rooted_at_first_home(topology, collective, elements, seed)).verdict;
        EXPECT_TRUE(verdict) << verdict.complaint;
        return verdict.combining_order;
      };
      EXPECT_EQ(order_on(before), order_on(after));
    }
  }
}

TEST(Spares, ACollectiveUnderWayIsReroutedWhenIdleSparesDieAndLinksAreCut) {
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    MapRandom random(seed);
    const Map map = after_blows(with_spares_anywhere(random), seed % 4, random);
    const CommTopology first = holders_of(all_homes(map), map, kForwardings.at(random() % 2));
    CommTopology later = first;
    for (const NodeId spare : map.idle_nodes()) {
      later.map.set_live(spare, random() % 2 == 0);
      if (!later.map.connected()) later.map.set_live(spare, true);
    }
    later.map = damaged(later.map, 0, 2, random);
    Planner planner(first);
    for (const Collective collective : kPlanned) {
      const Problem problem = rooted_at_first_home(first, collective, some_length(random), seed);
      std::vector<Program> programs;
      programs.reserve(first.members.size());
      for (const NodeId node : first.members)
        programs.push_back(planner.rerouted(problem, node, later));
      const verifier::Verification verdict = verifier::verify(later, problem, programs);
      EXPECT_TRUE(verdict) << verdict.complaint;
      EXPECT_TRUE(hashes_agree(programs));
      for (std::size_t member = 0; member < programs.size(); ++member) {
        EXPECT_TRUE(std::ranges::equal(
            planner.program(problem, first.members[member]).recv_channels,
            programs[member].recv_channels, {}, &ChannelEnd::window, &ChannelEnd::window));
      }
    }
  }
}

void compare_with_and_without_spares(Forwarding forwarding, Collective collective,
                                     std::size_t elements, std::size_t tolerance) {
  const Map map = with_spare_column({12, 13});
  const CommTopology with = holders_of(all_homes(map), map, forwarding);
  CommTopology without = whole(Shape{12, 12});
  without.forwarding = forwarding;
  const Proof spared = prove(with, rooted_at_first_home(with, collective, elements));
  ASSERT_TRUE(spared.verdict) << spared.verdict.complaint;
  const Proof plain = prove(without, rooted_at_first_home(without, collective, elements));
  EXPECT_EQ(spared.first.algorithm, plain.first.algorithm);
  std::vector<std::size_t> sent;
  std::vector<std::size_t> due;
  for (std::size_t member = 0; member < with.members.size(); ++member) {
    sent.push_back(spared.verdict.traffic.nodes[index(with.members[member])].sent);
    due.push_back(plain.verdict.traffic.nodes[member].sent);
  }
  // A takeover may change no bit, so with spares a sum is shared out by another rule. By that rule,
  // the grid without the column must give each node the very same bytes.
  if (collective == Collective::allreduce) {
    without.spares.emplace();
    const Proof alike = prove(without, rooted_at_first_home(without, collective, elements));
    for (std::size_t at = 0; at < sent.size(); ++at)
      ASSERT_EQ(sent[at], alike.verdict.traffic.nodes[at].sent) << "member " << at;
  }
  // Without routers, a sum's rings leave other nodes a share less to pass on.
  if (forwarding == Forwarding::port && collective == Collective::allreduce) {
    std::ranges::sort(sent);
    std::ranges::sort(due);
  }
  for (std::size_t at = 0; at < sent.size(); ++at)
    ASSERT_NEAR(sent[at], due[at], tolerance) << spared.first.algorithm;
  EXPECT_EQ(std::reduce(sent.begin(), sent.end()), std::reduce(due.begin(), due.end()));
  if (collective == Collective::allreduce) {
    EXPECT_LE(spared.verdict.traffic.busiest_port(), plain.verdict.traffic.busiest_port());
  }
}

TEST(Spares, AColumnOfIdleSparesLeavesThePlansOfTheGridWithoutIt) {
  for (const Forwarding forwarding : kForwardings) {
    // The elements that are left over when a sum is shared out may fall to other nodes.
    for (const Collective collective : kPlanned) {
      compare_with_and_without_spares(forwarding, collective, 2'000'000,
                                      collective == Collective::allreduce ? 12 * 8 : 0);
    }
    compare_with_and_without_spares(forwarding, Collective::allreduce, 1'990'656, 0);  // None are.
  }
}

// The fullest port's bytes in the main job, over the 256 MB that each carries on a healthy grid.
double load_in_main_job(const Map& map, Collective collective, Forwarding forwarding) {
  const CommTopology topology = holders_of(all_homes(map), map, forwarding);
  const std::size_t elements = collective == Collective::allreduce ? 16'000'000 : 32'000'000;
  Planner planner(topology);
  return planner.load(rooted_at_first_home(topology, collective, elements)).fullest().bytes / 256e6;
}

double load_after_takeovers(Collective collective, Forwarding forwarding) {
  const Shape shape{32, 33};
  Map map = with_spare_column(shape);
  map = after_move(map, shape.node(5, 19), shape.node(5, 32));
  map = after_move(map, shape.node(20, 7), shape.node(20, 32));
  return load_in_main_job(map, collective, forwarding);
}

TEST(Spares, RoutersCarryAMovedRanksFlowsAtNextToNoCostToPorts) {
  EXPECT_LT(load_after_takeovers(Collective::allreduce, Forwarding::router), 1.1);
  EXPECT_LT(load_after_takeovers(Collective::broadcast, Forwarding::router), 1.1);
}

TEST(Spares, WithoutRoutersAMovedRanksFlowsAreSpreadOverManyPorts) {
  EXPECT_LT(load_after_takeovers(Collective::allreduce, Forwarding::port), 1.3);
  EXPECT_LT(load_after_takeovers(Collective::broadcast, Forwarding::port), 1.15);
}

TEST(Spares, WithoutRoutersADeadIdleSpareDoesNotDoubleAnothersLoad) {
  Map map = with_spare_column({32, 33});
  map.set_live(map.shape().node(4, 32), false);
  EXPECT_LT(load_in_main_job(map, Collective::allreduce, Forwarding::port), 1.25);
}

TEST(Spares, RelayedRingsKeepTheirOrderAndTheirWindowsWithElementsOfAnySize) {
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    MapRandom random(seed);
    const Map first =
        with_spare_column({3 + static_cast<int>(random() % 8), 4 + static_cast<int>(random() % 6)});
    const Map later = after_blows(first, 1 + seed % 8, random);
    const std::size_t element =
        std::array<std::size_t, 4>{1, 24, 20'000, kMaxPacketBytes}.at(seed % 4);
    const Problem sum{Collective::allreduce, element * (1 + random() % (8'000'000 / element)),
                      element};
    const char* algorithm = random() % 2 == 0 ? "" : "row-column-halves";
    const auto order_on = [&](const Map& map) {
      CommTopology topology = holders_of(all_homes(map), map, Forwarding::port);
      topology.speed.bytes_per_second = 1e6;
      const verifier::Verification verdict =
          prove(asking_for(topology, sum.collective, algorithm), sum).verdict;
      EXPECT_TRUE(verdict) << verdict.complaint;
      return verdict.combining_order;
    };
    EXPECT_EQ(order_on(first), order_on(later));
  }
}

TEST(Spares, TheVerifierRejectsAHaloThatGoesToAMovedRanksPhysicalNeighbours) {
  const Map map = after_move(with_spare_column({4, 5}), node_id(6), node_id(9));
  const CommTopology topology = holders_of(all_homes(map), map, Forwarding::router);
  CommTopology unaware = topology;
  unaware.map.set_holders({});
  const Problem halo = rooted_at_first_home(topology, Collective::halo, 400);
  EXPECT_TRUE(prove(topology, halo).verdict);
  const Problem physical = problem_on(unaware, Collective::halo, 400, halo.root);
  for (const Problem& claimed : {halo, physical})
    EXPECT_FALSE(verifier::verify(topology, claimed, programs_for(unaware, physical)));
}

TEST(Spares, TheVerifierRejectsBlocksInTheOrderOfHoldersAndNotOfHomes) {
  const Map map = after_move(with_spare_column({4, 5}), node_id(6), node_id(9));
  const CommTopology topology = holders_of(all_homes(map), map, Forwarding::router);
  CommTopology unaware = topology;
  unaware.map.set_holders({});
  const Problem gather = rooted_at_first_home(topology, Collective::gather, 400);
  EXPECT_TRUE(prove(topology, gather).verdict);
  EXPECT_EQ(verifier::verify(topology, gather, programs_for(unaware, gather)).flaw,
            verifier::Flaw::out_of_bounds);
}

}  // namespace
}  // namespace gridcast::plan::proofs
