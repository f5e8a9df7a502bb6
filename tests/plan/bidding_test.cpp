// What the planner's choice takes into account, and what it must not.
#include "plan/estimates.hpp"

#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

CommTopology without_routers(CommTopology topology) {
  topology.forwarding = Forwarding::port;
  return topology;
}

Candidate chosen(const CommTopology& topology, Collective collective, std::size_t bytes) {
  const Problem problem = problem_on(topology, collective, bytes / 8, topology.members.front());
  return Planner(topology).explain(problem).candidates.front();
}

CommTopology any_topology(MapRandom& random) {
  const Shape shape{static_cast<int>(1 + random() % 12), static_cast<int>(2 + random() % 12),
                    random() % 2 == 0};
  const CommTopology topology = whole(damaged(Map(shape), random() % 3, random() % 3, random));
  return random() % 2 == 0 ? topology : without_routers(topology);
}

std::size_t any_elements(MapRandom& random) { return (64 + random() % 64) << random() % 18; }

// Otherwise an algorithm would be passed over where it is the best. A least cost gets a packet size
// of its own, which may spend 4% on outlasting late wake-ups.
TEST(Bids, NeverBeginMuchAboveTheirFinalScore) {
  MapRandom random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const PlanContext context(any_topology(random));
    if (context.members().size() < 5) continue;
    for (const Collective collective : kPlanned) {
      const Problem problem = problem_on(context.topology(), collective, any_elements(random),
                                         context.members().back());
      if (problem.trades) continue;  // No algorithm bids for a halo.
      for (const Estimate& estimate : all_estimates(context, problem)) {
        if (!estimate.cost || estimate.algorithm->least_cost == nullptr) continue;
        const Cost least = estimate.algorithm->least_cost(context, problem);
        EXPECT_LE(predict(least, context.topology(), problem).score(), 1.04 * estimate.score())
            << estimate.algorithm->name << ", " << name(collective) << " of " << problem.bytes
            << " on " << context.shape().describe() << " with " << context.members().size();
      }
    }
  }
}

TEST(Bids, CountWhatTheBusiestPortMustRelay) {
  Map map({8, 8});
  map.set_live(node_id(27), false);
  for (const char* algorithm : {"ring", "snake", "scatter-collect"}) {
    const CommTopology topology =
        asking_for(without_routers(whole(map)), Collective::broadcast, algorithm);
    const Problem problem = problem_on(topology, Collective::broadcast, 3'200'000, {});
    const double busiest =
        static_cast<double>(prove(topology, problem).verdict.traffic.busiest_port());
    const double predicted =
        Planner(topology).explain(problem).candidates.front().prediction.seconds();
    EXPECT_GT(predicted, busiest / topology.speed.bytes_per_second) << algorithm;
  }
}

// A reduction's bits follow from its algorithm and its packet size.
TEST(Bids, ForAReductionAreTheSameWhateverIsCut) {
  MapRandom random(2);
  for (int trial = 0; trial < 200; ++trial) {
    CommTopology cut = any_topology(random);
    cut.map = damaged(cut.map, 0, 4, random);
    CommTopology uncut = cut;
    uncut.map = cut.map.without_cuts();
    for (const Collective collective :
         {Collective::reduce, Collective::allreduce, Collective::reduce_scatter}) {
      const std::size_t bytes = 8 * any_elements(random);
      const Candidate one = chosen(cut, collective, bytes);
      const Candidate other = chosen(uncut, collective, bytes);
      EXPECT_EQ(one.algorithm, other.algorithm);
      EXPECT_EQ(one.prediction.packet_bytes, other.prediction.packet_bytes);
    }
  }
}

// It is the fastest on a perfect clock, and takes three times as long when nodes wake late.
TEST(Choice, OfTheMainJobsSumIsNeverOneRingOfAllNodes) {
  for (const bool wrap : {true, false}) {
    for (const std::size_t dead : {0, 1, 10, 90, 100, 110}) {
      MapRandom random(dead);
      const CommTopology topology = whole(damaged(Map({32, 32, wrap}), dead, 0, random));
      EXPECT_NE(chosen(topology, Collective::allreduce, 128'000'000).algorithm, "ring");
      EXPECT_NE(chosen(without_routers(topology), Collective::allreduce, 128'000'000).algorithm,
                "ring");
    }
  }
}

// Packets are most of the CPU where 1,024 processes share one host.
TEST(Packets, OfASumOnOneHostAreNearlyAsLargeWithAHoleOrOnAMesh) {
  const auto packet = [](const Map& map) {
    CommTopology topology = on_one_machine(whole(map));
    topology.speed.bytes_per_second /= 10;
    return static_cast<double>(
        chosen(topology, Collective::allreduce, 12'800'000).prediction.packet_bytes);
  };
  const Map torus({32, 32});
  Map holed = torus;
  holed.set_live(node_id(530), false);
  EXPECT_GT(packet(holed), 0.8 * packet(torus));
  EXPECT_GT(packet(Map({32, 32, false})), 0.8 * packet(torus));
}

TEST(Packets, GrowWithTheGridOnlyUntilOneHostIsFull) {
  const auto packet = [](Shape shape) {
    return chosen(whole(shape), Collective::halo, 64'000).prediction.packet_bytes;
  };
  EXPECT_LT(packet({16, 16}), packet({32, 32}));
  EXPECT_EQ(packet({32, 32}), packet({32, 64}));
}

TEST(Packets, WithoutRoutersGrowWithTheGridOnlyAsFarAsWasMeasured) {
  const auto packet = [](Shape shape) {
    return chosen(without_routers(whole(shape)), Collective::halo, 1'000'000)
        .prediction.packet_bytes;
  };
  EXPECT_EQ(packet({4, 4}), packet({8, 8}));
  EXPECT_LT(packet({8, 8}), packet({16, 16}));
  EXPECT_EQ(packet({16, 16}), packet({32, 32}));
}

}  // namespace
}  // namespace gridcast::plan::proofs
