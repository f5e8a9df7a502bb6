// However bad the map, planning takes a bounded number of steps, and what it settles for is right.
// With --gtest_shuffle, each of --gtest_repeat draws other sites.
#include <ctime>

#include "heavy_damage.hpp"
#include "plan/steps.hpp"

namespace gridcast::plan::proofs {
namespace {

// A routing has three budgets, each of which its last search may overrun. A plan routes each
// algorithm that may win, on the real map and on one that spares slow links.
constexpr std::uint64_t kMostBudgetsForARerouting = 4;
constexpr std::uint64_t kMostBudgetsForAPlan = 24;

// Plain routes must be written too, and a way round each link may pass every node.
std::uint64_t steps_for_plain_routes(const Shape& shape) {
  return kDirections.size() * shape.size() * shape.size();
}

std::uint64_t first_seed() {
  return GTEST_FLAG_GET(shuffle) ? 1000ULL * testing::UnitTest::GetInstance()->random_seed() : 0;
}

struct Worst {
  double budgets = 0;
  double seconds = 0;  // Of CPU.

  template <class Work>
  void expect_within(std::uint64_t most_budgets, const Shape& shape, Work work) {
    const std::uint64_t budget =
        StepBudget::kStepsForEachNode * std::max(shape.size(), StepBudget::kLeastNodes);
    const std::clock_t began = std::clock();
    const std::uint64_t before = steps_taken();
    work();
    const std::uint64_t steps = steps_taken() - before;
    EXPECT_LE(steps, most_budgets * budget + steps_for_plain_routes(shape));
    budgets = std::max(budgets, static_cast<double>(steps) / static_cast<double>(budget));
    seconds = std::max(seconds, static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
  }
};

TEST(Bound, HoldsForEveryPlanAndReroutingUnderHeavyDamage) {
  Worst plan;
  Worst rerouting;
  for (std::uint64_t seed = first_seed(); seed < first_seed() + 64; ++seed) {
    const HeavyDamage site(seed, 1024);
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, site.describe()));
    const Shape& shape = site.before.map.shape();
    Planner planner(site.before);
    plan.expect_within(kMostBudgetsForAPlan, shape,
                       [&] { planner.program(site.problem, site.problem.root); });
    rerouting.expect_within(kMostBudgetsForARerouting, shape,
                            [&] { planner.rerouted(site.problem, site.problem.root, site.after); });
  }
  fmt::print("At worst, a plan took {:.1f} budgets and {:.3f} s, a rerouting {:.1f} and {:.3f} s\n",
             plan.budgets, plan.seconds, rerouting.budgets, rerouting.seconds);
}

// Half of the members have a planner that has other work behind it.
TEST(Bound, LeavesPlansRightAndAlikeWithTheirOrderOfCombining) {
  int beyond_a_budget = 0;
  for (std::uint64_t seed = first_seed(); seed < first_seed() + 100; ++seed) {
    const HeavyDamage site(seed, StepBudget::kLeastNodes, 18);
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, site.describe()));
    const Problem& problem = site.problem;
    std::array planners = {Planner(site.before), Planner(site.before)};
    const NodeId root = problem.root;
    planners[1].program(problem_on(site.before, problem.collective, problem.bytes, root), root);
    const StepBudget budget(StepBudget::kLeastNodes);
    planners[0].program(problem, root);
    beyond_a_budget += budget.is_spent() ? 1 : 0;

    std::vector<Program> planned;
    std::vector<Program> rerouted;
    for (const NodeId member : site.before.members) {
      Planner& planner = planners[index(member) % 2];
      planned.push_back(planner.program(problem, member));
      rerouted.push_back(planner.rerouted(problem, member, site.after));
    }
    EXPECT_TRUE(hashes_agree(planned));
    EXPECT_TRUE(hashes_agree(rerouted));
    const verifier::Verification first = verifier::verify(site.before, problem, planned);
    const verifier::Verification second = verifier::verify(site.after, problem, rerouted);
    EXPECT_TRUE(first) << first.complaint;
    EXPECT_TRUE(second) << second.complaint;
    if (!combines(problem.collective)) continue;
    CommTopology sound = site.before;
    sound.map = sound.map.without_cuts().at_full_rates();
    const std::uint64_t order = prove(sound, problem).verdict.combining_order;
    EXPECT_EQ(first.combining_order, order);
    EXPECT_EQ(second.combining_order, order);
  }
  fmt::print("{} plans took more than one budget\n", beyond_a_budget);
  EXPECT_GT(beyond_a_budget, 0);
}

}  // namespace
}  // namespace gridcast::plan::proofs
