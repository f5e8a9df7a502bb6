#include "plan/plan_hashes.hpp"
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

TEST(PlanHashes, TellPlansApartThatDifferOnlyInARoute) {
  const PlanContext context(whole(Shape{3, 3}));
  const Problem problem{Collective::broadcast, 800, 8, node_id(0)};
  const auto seen_by_bystander = [&](Direction first, Direction second) {
    Route route(first);
    route.append(second);
    Plan plan(context, problem, problem.bytes, node_id(8));
    plan.flow(node_id(0), node_id(4), problem.bytes, route);
    const Routing routing(context.topology(), plan.demand(), true);
    return std::move(plan).finish("by hand", routing).flows_hash;
  };
  EXPECT_NE(seen_by_bystander(Direction::east, Direction::south),
            seen_by_bystander(Direction::south, Direction::east));
}

TEST(PlanHashes, NoticeAnyStepOfOneMemberThatMovesOtherBytes) {
  const CommTopology topology = whole(Shape{3, 4});
  const Problem problem = problem_on(topology, Collective::allreduce, 100'000, node_id(0));
  const std::vector<Program> programs = programs_for(topology, problem);
  ASSERT_TRUE(hashes_agree(programs));
  Program odd = programs[5];
  for (Lane& lane : odd.lanes) {
    for (Step& step : lane.steps) {
      const std::size_t limit = std::exchange(step.limit, step.range.offset + problem.element);
      EXPECT_NE(hash_of_channels(odd, node_id(5)), programs[5].channels_hash);
      step.limit = limit;
    }
  }
}

}  // namespace
}  // namespace gridcast::plan::proofs
