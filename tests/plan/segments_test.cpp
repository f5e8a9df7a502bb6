// The two schedules of a short sum on a whole torus.
#include "plan/patterns/segments.hpp"
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

TEST(Segments, BothSchedulesAreProvedOnToriOfEverySize) {
  MapRandom random(1);
  for (int length = 1; length <= 70; length += length < 36 ? 1 : 7) {
    for (const Shape shape : {Shape{length, 1 + length % 5}, Shape{1 + length % 3, length}}) {
      const CommTopology topology = whole(damaged(Map(shape), 0, length % 3, random));
      for (const bool is_in_batch : {false, true}) {
        Problem problem =
            problem_on(topology, Collective::allreduce, length % 2 == 0 ? 1 : 128, {});
        problem.is_in_batch = is_in_batch;
        ASSERT_TRUE(sums_by_segments(PlanContext(topology), problem));
        const verifier::Verification verdict =
            prove(asking_for(topology, Collective::allreduce, "spanning-tree"), problem).verdict;
        EXPECT_TRUE(verdict) << shape.describe() << ": " << verdict.complaint;
      }
    }
  }
}

}  // namespace
}  // namespace gridcast::plan::proofs
