// A rank's forked children, whatever they do, neither touch the job nor stand in for the rank.
#include <gmock/gmock.h>

#include "hand_started_job.hpp"

namespace gridcast::runtime {
namespace {

using testing::Each;
using testing::HasSubstr;

// A packet that is lost or sent twice would have brought a new map.
void expect_undisturbed(HandStartedJob& job) {
  EXPECT_THAT(job.all_do("sum 300000"), Each("right"));
  EXPECT_EQ(job.ask(0).status.value_or(engine::Status()).epoch, Epoch{1});
}

// The parameter is the rank that forks: a node's first, or its second.
class Forks : public testing::TestWithParam<Rank> {
 protected:
  Forks() {
    job.start_the_rest();
    job.all_do("split 0");
  }
  std::string parent_does(const std::string& line) {
    job.ranks.at(GetParam()).tell(line);
    return job.ranks.at(GetParam()).hear();
  }

  // With a timeout this long, only closed sockets can show a death.
  HandStartedJob job{"1x3", {{"ranks-per-node", "2"}, {"suspicion-timeout", "3600s"}}};
};

TEST_P(Forks, ChildrenThatReturnFromMainChangeNoSum) {
  // Each child ends a little later in its sum.
  for (int child = 0; child < 20; ++child) {
    parent_does("fork-late " + std::to_string(child));
    ASSERT_THAT(job.all_do("sum 300000"), Each("right"));
  }
  expect_undisturbed(job);
  for (auto& [rank, process] : job.ranks) process.tell("fork 0");
  EXPECT_THAT(job.hear_all(), Each("forked"));
  EXPECT_THAT(job.finish(), Each(0));
}

TEST_P(Forks, ChildsCollectiveIsRefused) {
  EXPECT_THAT(parent_does("fork-and-call 0"), HasSubstr("forked child"));
  expect_undisturbed(job);
}

TEST_P(Forks, ChildNeedsNoLockThatAnotherThreadHeld) {
  if (SANITIZED) GTEST_SKIP() << "GCC 12's sanitizers leave their own allocator locked in a child";
  EXPECT_EQ(parent_does("fork-amid-threads 100"), "forked");
  expect_undisturbed(job);
}

TEST_P(Forks, ChildThatReturnsFromAnOperationGoesNoFurther) {
  EXPECT_THAT(job.all_do("fork-in-operation 100000"), Each("right"));
  expect_undisturbed(job);
}

TEST_P(Forks, LivingChildHidesNoDeathAndBlocksNoRestart) {
  parent_does("fork-and-stay 0");
  auto parent = job.ranks.extract(GetParam());  // The child lives as long as this.
  parent.mapped().signal(SIGKILL);
  EXPECT_EQ(job.ranks.extract(1 - GetParam()).mapped().wait(), 128 + SIGKILL);
  EXPECT_THAT(job.all_do("sum 10"), Each(HasSubstr("left")));
  job.start(0);
  EXPECT_EQ(job.start(1).hear(), "rejoined");
}

INSTANTIATE_TEST_SUITE_P(Processes, Forks, testing::Values(0, 1),
                         [](const auto& test) { return test.param == 0 ? "first" : "further"; });

}  // namespace
}  // namespace gridcast::runtime
