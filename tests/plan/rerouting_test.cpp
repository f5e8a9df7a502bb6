// A collective that is under way keeps its lanes, and takes only its routes from a new map.
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

constexpr int kTrialsOnAllNodes = 42;
constexpr int kTrialsOnARow = 21;

verifier::Verification verify_rerouted(Planner& planner, const CommTopology& after,
                                       const Problem& problem) {
  std::vector<Program> programs;
  programs.reserve(after.members.size());
  for (const NodeId node : after.members)
    programs.push_back(planner.rerouted(problem, node, after));
  return verifier::verify(after, problem, programs);
}

// Returns whether the algorithm can run there.
bool expect_right_when_rerouted(const CommTopology& before, const CommTopology& after,
                                const Problem& problem) {
  Planner planner(before);
  const std::string& algorithm = before.algorithms.at(problem.collective);
  if (planner.explain(problem).candidates.front().algorithm != algorithm) return false;
  const verifier::Verification verdict = verify_rerouted(planner, after, problem);
  // The foil has conflicts on any map.
  EXPECT_TRUE(verdict || (algorithm == "naive" && verdict.flaw == verifier::Flaw::link_conflict))
      << verdict.complaint;
  EXPECT_EQ(verdict.combining_order, prove(before, problem).verdict.combining_order);
  return true;
}

// Links are cut and healed. If the members are only some of the nodes, others die and return too.
std::pair<CommTopology, CommTopology> any_change_of_map(int trial, MapRandom& random) {
  const Shape shape{2 + static_cast<int>(random() % 5), 2 + static_cast<int>(random() % 5),
                    trial % 4 != 3};
  const Map uncut = damaged(Map(shape), trial % 5 == 4 ? 2 : 0, 0, random);
  CommTopology before = whole(damaged(uncut, 0, trial % 3 == 2 ? 2 : 0, random));
  before.forwarding = trial % 2 == 0 ? Forwarding::router : Forwarding::port;
  CommTopology after = before;
  after.map = damaged(uncut, trial % 7 == 6 ? 1 : 0, 1 + random() % 4, random);
  before.members = after.members = after.map.live_nodes();
  if (trial >= kTrialsOnAllNodes) {
    const int row = shape.row(after.members.back());
    std::erase_if(after.members, [&](NodeId node) { return shape.row(node) != row; });
    before.members = after.members;
  }
  if (random() % 2 == 0 && trial % 7 == 6) std::swap(before, after);
  return {before, after};
}

TEST(Rerouting, KeepsEveryAlgorithmRightWithItsOrderOfCombining) {
  for (const Collective collective : kPlanned) {
    for (const std::string_view algorithm : algorithm_names(collective)) {
      MapRandom random(1);
      int runs = 0;
      for (int trial = 0; trial < kTrialsOnAllNodes + kTrialsOnARow; ++trial) {
        SCOPED_TRACE(fmt::format("{} by {}, trial {}", name(collective), algorithm, trial));
        const auto [before, after] = any_change_of_map(trial, random);
        const NodeId root = before.members[random() % before.members.size()];
        const Problem problem = problem_on(before, collective, 1UL << (6 + random() % 12), root,
                                           random() % 2 == 0 ? &random : nullptr);
        runs +=
            expect_right_when_rerouted(asking_for(before, collective, algorithm), after, problem)
                ? 1
                : 0;
      }
      EXPECT_GT(runs, 0) << name(collective) << " by " << algorithm;
    }
  }
}

// On one way round, the relays' ports would carry the vector one and a half times.
TEST(Rerouting, SpreadsALongFencesBroadcastOverThreeWaysRoundACut) {
  CommTopology before = asking_for(whole(Shape{8, 8}), Collective::broadcast, "fences");
  before.forwarding = Forwarding::port;
  CommTopology after = before;
  after.map.cut(node_id(27), Direction::east);
  const Problem problem = problem_on(before, Collective::broadcast, 4'000'000, {});
  Planner planner(before);
  const verifier::Verification verdict = verify_rerouted(planner, after, problem);
  EXPECT_TRUE(verdict) << verdict.complaint;
  EXPECT_LT(verdict.traffic.busiest_port(), 1.18 * static_cast<double>(problem.bytes));
}

}  // namespace
}  // namespace gridcast::plan::proofs
