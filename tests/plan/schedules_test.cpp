// What the schedules promise beyond being right: their loads, their choice and their order.
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

constexpr std::size_t kLong = 3'200'000;  // Elements: 25.6 MB.
constexpr Shape kTorus{16, 16};

Proof prove_right(const CommTopology& topology, Collective collective, std::size_t elements,
                  NodeId root = {}) {
  Proof proof = prove(topology, problem_on(topology, collective, elements, root));
  EXPECT_TRUE(proof.verdict) << proof.verdict.complaint;
  return proof;
}

double port_load(const Proof& proof, std::size_t elements) {
  return static_cast<double>(proof.verdict.traffic.busiest_port()) / (8.0 * elements);
}

CommTopology row_of(Shape shape) {
  CommTopology topology = whole(shape);
  topology.members.resize(shape.columns);
  return topology;
}

TEST(Choice, OfALongBroadcastIsOverlappedScatterCollectFromAnyRoot) {
  for (const std::size_t root : {0, 15, 119, 255}) {
    const Proof proof = prove_right(whole(kTorus), Collective::broadcast, kLong, node_id(root));
    EXPECT_EQ(proof.first.algorithm, "scatter-collect-overlapped");
    EXPECT_LT(port_load(proof, kLong), 1.001);
    EXPECT_EQ(proof.verdict.traffic.relayed_bytes, 0);
  }
}

TEST(Choice, OfTheMainJobStepsAroundACutWithoutRelaying) {
  for (const Link& cut : {Link{node_id(70), node_id(71)}, Link{node_id(70), node_id(86)}}) {
    CommTopology topology = whole(kTorus);
    topology.map.cut(cut);
    const Proof broadcast = prove_right(topology, Collective::broadcast, kLong);
    EXPECT_EQ(broadcast.first.algorithm, "scatter-collect-overlapped");
    EXPECT_EQ(broadcast.verdict.traffic.relayed_bytes, 0);
    EXPECT_EQ(prove_right(topology, Collective::allreduce, kLong).verdict.traffic.relayed_bytes, 0);
  }
}

// Of the main job's sum, with its bytes and the bandwidth divided by `scale`.
std::size_t rounds_of_sum(Shape shape, std::size_t scale) {
  CommTopology topology = whole(shape);
  topology.speed.bytes_per_second /= static_cast<double>(scale);
  const Proof proof = prove_right(topology, Collective::allreduce, 16'000'000 / scale);
  EXPECT_EQ(proof.first.algorithm, "row-column");
  return proof.first.lanes.back().rounds;
}

TEST(Rounds, OfASumAreOneIfSeveralWouldBeTooShortToHideItsColumns) {
  EXPECT_EQ(rounds_of_sum({32, 32}, 50), 1);
  EXPECT_EQ(rounds_of_sum({32, 32}, 32), 1);
  EXPECT_EQ(rounds_of_sum({32, 32}, 1), 4);
}

TEST(Choice, OfAShortCollectiveBorrowsNoLink) {
  for (const Collective collective : kPlanned) {
    EXPECT_FALSE(prove_right(whole(kTorus), collective, 1).first.borrows_links);
  }
}

TEST(Choice, WithoutRoutersSendsOnlyToNeighbours) {
  CommTopology topology = whole(Shape{8, 8});
  topology.forwarding = Forwarding::port;
  for (const Collective collective : kPlanned) {
    EXPECT_EQ(prove_right(topology, collective, kLong).verdict.traffic.relayed_bytes, 0);
  }
}

TEST(Choice, HasNoCliffBetweenShortAndLong) {
  const CommTopology topology = whole(Shape{32, 32});
  Planner planner(topology);
  for (const Collective collective : kPlanned) {
    double before = 0;
    for (std::size_t elements = 4; elements < 32'000'000; elements += elements / 4) {
      const Problem problem = problem_on(topology, collective, elements, {});
      const double seconds = planner.explain(problem).candidates.front().prediction.seconds();
      if (before > 0) {
        EXPECT_LT(seconds, 1.45 * before) << name(collective) << " of " << problem.bytes;
      }
      before = seconds;
    }
  }
}

TEST(Choice, FallsBackWhenTheAlgorithmAskedForCannotRun) {
  const CommTopology mesh = asking_for(whole(Shape{4, 4, false}), Collective::broadcast, "fences");
  const Choice choice = Planner(mesh).explain(problem_on(mesh, Collective::broadcast, kLong, {}));
  EXPECT_NE(choice.candidates.front().algorithm, "fences");
  EXPECT_TRUE(choice.reason.starts_with("fences cannot run here")) << choice.reason;
}

TEST(Naive, PutsSixteenFlowsOnALink) {
  const CommTopology topology = asking_for(whole(Shape{32, 32}), Collective::broadcast, "naive");
  const verifier::Verification verdict =
      prove(topology, problem_on(topology, Collective::broadcast, 1000, {})).verdict;
  EXPECT_EQ(verdict.flaw, verifier::Flaw::link_conflict);
  EXPECT_GE(verdict.traffic.busiest_link().flows, 16);
}

TEST(Tree, TakesLogRoundsAtTheRoot) {
  const CommTopology topology = asking_for(whole(kTorus), Collective::broadcast, "tree");
  EXPECT_EQ(port_load(prove_right(topology, Collective::broadcast, 1000, node_id(77)), 1000), 8);
}

TEST(LongCollectives, LoadNoPortBeyondTheBound) {
  for (const Collective collective : kPlanned) {
    const Proof proof = prove_right(on_one_machine(whole(kTorus)), collective, kLong);
    const double bound = collective == Collective::allreduce ? 2 : 1;
    EXPECT_LT(port_load(proof, kLong), bound * 1.001) << name(collective);
    EXPECT_EQ(proof.verdict.traffic.relayed_bytes, 0) << name(collective);
  }
}

// Whole rows share a machine, and little gets into one.
TEST(LongCollectives, OfTheMainJobKeepColumnsLight) {
  for (const Collective collective : {Collective::broadcast, Collective::allreduce}) {
    const std::size_t elements = 4 * kLong;
    const verifier::Traffic traffic =
        prove_right(whole(kTorus), collective, elements).verdict.traffic;
    for (const verifier::Traffic::Node& node : traffic.nodes) {
      const std::uint64_t vertical =
          node.links[index(Direction::south)].bytes + node.links[index(Direction::north)].bytes;
      ASSERT_LT(vertical, 2.01 * 8 * elements / kTorus.columns) << name(collective);
    }
  }
}

TEST(RowCommunicators, NeedNoRelayOnATorusOrAMesh) {
  for (const bool wrap : {true, false}) {
    for (const Collective collective : kPlanned) {
      const Proof proof = prove_right(row_of({16, 16, wrap}), collective, kLong);
      EXPECT_EQ(proof.verdict.traffic.relayed_bytes, 0) << name(collective);
      EXPECT_LE(port_load(proof, kLong), collective == Collective::allreduce ? 2.001 : 1.07);
    }
  }
}

TEST(TreePairs, ReduceAtFullRateOnToriOfAnyProportions) {
  for (const std::string_view algorithm : {"fences", "forked-chains"}) {
    for (const Shape shape : {Shape{4, 4}, Shape{9, 5}, Shape{4, 60}, Shape{37, 12}}) {
      const CommTopology topology = asking_for(whole(shape), Collective::reduce, algorithm);
      const Proof proof = prove_right(topology, Collective::reduce, kLong, node_id(6));
      EXPECT_EQ(proof.first.algorithm, algorithm);
      EXPECT_LT(port_load(proof, kLong), 1.001) << algorithm << " on " << shape.describe();
    }
  }
}

constexpr std::array kReductions = {Collective::reduce, Collective::allreduce,
                                    Collective::reduce_scatter};

void expect_same_order(const CommTopology& one, const CommTopology& other) {
  for (const Collective collective : kReductions) {
    for (const std::size_t elements : {1, 3000, 400'000}) {
      const NodeId root = one.members.back();
      EXPECT_EQ(prove_right(one, collective, elements, root).verdict.combining_order,
                prove_right(other, collective, elements, root).verdict.combining_order);
    }
  }
}

TEST(OrderOfCombining, IsTheSameWhicheverLinksAreCut) {
  MapRandom random(8);
  for (int trial = 0; trial < 24; ++trial) {
    const Map uncut = damaged(Map({6, 7, trial % 2 == 0}), trial % 3, 0, random);
    expect_same_order(whole(uncut), whole(damaged(uncut, 0, 1 + random() % 30, random)));
  }
}

TEST(OrderOfCombining, IsTheSameWhateverBecomesOfOtherNodes) {
  CommTopology scattered = whole(Shape{5, 5});
  scattered.members = {node_id(0), node_id(2), node_id(4), node_id(12), node_id(23)};
  for (const CommTopology& topology : {row_of({5, 5, false}), scattered}) {
    CommTopology bereaved = topology;
    for (const std::size_t node : {7, 11, 13}) bereaved.map.set_live(node_id(node), false);
    expect_same_order(topology, bereaved);
  }
}

}  // namespace
}  // namespace gridcast::plan::proofs
