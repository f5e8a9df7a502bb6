// The shallow trees for whole grids: right from every root, and with links enough for every flow.
#include "plan/estimates.hpp"
#include "plan/patterns/chains/layout.hpp"
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

constexpr std::array kRooted = {Collective::broadcast, Collective::reduce};
constexpr std::array kOddMeshes = {Shape{31, 33, false}, Shape{33, 31, false},
                                   Shape{15, 67, false}};
constexpr std::size_t kElements = 1'600'000;

CommTopology slow_links(const Map& map) {
  CommTopology topology = whole(map);
  topology.speed.bytes_per_second = 12.5e6;
  return topology;
}

// The smallest grids have too few links, and relay.
TEST(ForkedChains, AreRightFromEveryRoot) {
  for (const Shape shape : {Shape{4, 4, false}, Shape{5, 4, false}, Shape{7, 9, false},
                            Shape{13, 12, false}, Shape{5, 7, true}}) {
    for (const Collective collective : kRooted) {
      const CommTopology topology = asking_for(whole(shape), collective, "forked-chains");
      for (const NodeId root : topology.members) {
        const Proof proof = prove(topology, problem_on(topology, collective, 1001, root));
        ASSERT_EQ(proof.first.algorithm, "forked-chains");
        ASSERT_TRUE(proof.verdict) << shape.describe(root) << ": " << proof.verdict.complaint;
      }
    }
  }
}

TEST(ForkedChains, LoadNoPortWithMoreThanTheVector) {
  for (const Shape shape : {kOddMeshes[2], Shape{32, 32}, Shape{51, 20, false}}) {
    for (const Collective collective : kRooted) {
      const CommTopology topology = asking_for(whole(shape), collective, "forked-chains");
      const verifier::Verification verdict =
          prove(topology, problem_on(topology, collective, 40'000, {})).verdict;
      EXPECT_TRUE(verdict) << verdict.complaint;
      EXPECT_LT(verdict.traffic.busiest_port(), 1.01 * 8 * 40'000) << shape.describe();
    }
  }
}

// One relayed flow would hand the call to a rival that is three times as deep.
TEST(ForkedChains, AreChosenOnOddMeshesAndRelayNothingFromAnyRoot) {
  for (const Shape shape : kOddMeshes) {
    const PlanContext context(slow_links(Map(shape)));
    for (const Collective collective : kRooted) {
      for (const NodeId root : context.members()) {
        const Estimate estimate =
            winning_estimate(context, problem_on(context.topology(), collective, kElements, root));
        ASSERT_EQ(estimate.algorithm->name, "forked-chains") << shape.describe(root);
        ASSERT_EQ(estimate.routing.value().relayed_flows(), 0) << shape.describe(root);
      }
    }
  }
}

// At full size each row is a machine, which could take in only a fifth of what the combs send it.
TEST(ForkedChains, LeaveTheMainJobsBroadcastToLighterRivals) {
  const auto chosen = [](const CommTopology& topology, std::size_t elements) {
    const Problem problem = problem_on(topology, Collective::broadcast, elements, {});
    return winning_estimate(PlanContext(topology), problem).algorithm->name;
  };
  CommTopology mesh = whole(Shape{32, 32, false});
  mesh.placement = Placement::row_on_each_machine(mesh.map.shape());
  EXPECT_NE(chosen(mesh, 32'000'000), "forked-chains");
  EXPECT_EQ(chosen(whole(Shape{32, 32}), 32'000'000), "scatter-collect-overlapped");
  EXPECT_EQ(chosen(slow_links(Map({32, 32})), 3'200'000), "scatter-collect-overlapped");
}

TEST(ForkedChains, AreNoDeeperThanTheCostModelHears) {
  for (const Shape shape : {kOddMeshes[0], kOddMeshes[2], Shape{32, 32}, Shape{64, 64}}) {
    const chains::ChainLayout layout(PlanContext(whole(shape)), node_id(5));
    for (std::size_t tree = 0; tree < 2; ++tree) {
      std::vector<NodeId> parents(shape.size());
      for (const Edges& edges :
           {layout.stem, layout.chains, layout.spines[tree], layout.trunks[tree]}) {
        for (const Edge& edge : edges) parents[index(edge.child)] = edge.parent;
      }
      std::size_t deepest = 0;
      for (std::size_t start = 0; start < shape.size(); ++start) {
        std::size_t depth = 0;
        for (NodeId node = node_id(start); node != node_id(5); node = parents[index(node)]) ++depth;
        deepest = std::max(deepest, depth);
      }
      EXPECT_LE(deepest, chains::depth_of(shape).edges) << shape.describe();
      EXPECT_LE(deepest, 32) << shape.describe();
    }
  }
}

// A sum may not change its algorithm for a cut.
TEST(ForkedChains, StepAroundAnyOneCutOfATorus) {
  const Shape shape{16, 16};
  for (std::size_t link = 0; link < 2 * shape.size(); ++link) {
    Map map(shape);
    map.cut(node_id(link / 2), link % 2 == 0 ? Direction::east : Direction::south);
    const PlanContext context(asking_for(whole(map), Collective::reduce, "forked-chains"));
    const Estimate estimate =
        winning_estimate(context, problem_on(context.topology(), Collective::reduce, 1000, {}));
    EXPECT_EQ(estimate.routing.value().relayed_flows(), 0) << link;
  }
}

}  // namespace
}  // namespace gridcast::plan::proofs
