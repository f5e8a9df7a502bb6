// What a rank's own process or machine may do to a healthy node.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "hand_started_job.hpp"

namespace gridcast::runtime {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::Not;

TEST(Hindrances, HungDiskGetsNoNodeEvictedWhenManyCallsFailAtOnce) {
  HandStartedJob job("2x3");
  const std::filesystem::path state = job.folder.path() / "state";
  create_directories(state / "node-1");
  mkfifo((state / "node-1/map.toml.draft").c_str(), 0600);  // A write that never returns.
  job.start(1, {{"state", state}});
  job.start_the_rest();
  job.all_do("duplicate 150");
  auto victim = job.ranks.extract(5);
  job.all_do("start-on-duplicates 0");
  victim.mapped().signal(SIGKILL);
  EXPECT_THAT(job.all_do("wait-on-duplicates 0"), Each(HasSubstr("rank 5 at (1,2) left")));
  EXPECT_THAT(job.all_do("sum 10"), Each(HasSubstr("rank 5 at (1,2) left")));
  EXPECT_THAT(job.all_do("sum 10"), Each("right"));
}

// Rank 1 is inside a barrier, and in a signal handler that waits for the test.
class SignalInsideACall : public testing::Test {
 protected:
  void interrupt(const std::string& handler) {
    job.start_the_rest();
    job.all_do(handler);
    job.ranks.at(1).tell("barrier 0");
    job.await(1, [](const bootstrap::AdminReply& reply) {
      return !reply.status->communicators.at(0).called.empty();
    });
    job.ranks.at(1).signal(SIGUSR1);
    ASSERT_EQ(job.ranks.at(1).hear(), "handling");
  }

  void expect_the_job_to_go_on() {
    auto held_up = job.ranks.extract(1);
    EXPECT_THAT(job.all_do("barrier 0"), Each("right"));
    held_up.mapped().tell("");
    EXPECT_EQ(held_up.mapped().hear(), "right");
    job.ranks.insert(std::move(held_up));
    EXPECT_THAT(job.all_do("sum 100000"), Each("right"));
    EXPECT_EQ(job.ask(0).status.value_or(engine::Status()).epoch, Epoch{1});
  }

  HandStartedJob job{"1x3"};
};

TEST_F(SignalInsideACall, NodeWorksOnWhileTheHandlerRuns) {
  interrupt("handle-signal 0");
  expect_the_job_to_go_on();
}

TEST_F(SignalInsideACall, ChildThatReturnsFromTheHandlerGoesNoFurther) {
  interrupt("handle-signal-and-fork 0");
  expect_the_job_to_go_on();
}

// On 1x4 with two ranks a node. Rank 2 hosts node 1, and runs the operations of its node.
class SlowOperation : public testing::Test {
 protected:
  void SetUp() override {
    job.start_the_rest();
    for (auto& [rank, process] : job.ranks) {
      process.tell(rank == 2 ? "slow-custom 300000" : "custom 300000");
    }
    ASSERT_EQ(job.ranks.at(2).hear(), "combining");
  }

  // A new map needs node 1's vote, and its report on the open sum.
  void expect_a_new_map_with_node_one() {
    job.await(0, [](const bootstrap::AdminReply& reply) { return reply.status->epoch > Epoch{1}; });
    EXPECT_THAT(job.ask(0).status->dead, Not(Contains(node_id(1))));
  }

  HandStartedJob job{"1x4", {{"ranks-per-node", "2"}}};
};

TEST_F(SlowOperation, NodeVotesMeanwhileAndTheSumGoesOnUnderTheNewMap) {
  job.ask(0, bootstrap::SilentCut{node_id(0), node_id(1)});
  expect_a_new_map_with_node_one();
  job.ranks.at(2).tell("");
  EXPECT_THAT(job.hear_all(), Each("right"));
}

// The program may destroy the operation as soon as the call returns.
TEST_F(SlowOperation, CallThatFailsMeanwhileReturnsOnlyAfterTheOperation) {
  job.ranks.erase(6);
  job.ranks.erase(7);
  expect_a_new_map_with_node_one();
  EXPECT_THAT(job.ranks.at(3).hear(), HasSubstr("left"));
  EXPECT_FALSE(job.ranks.at(2).says_anything_within(std::chrono::milliseconds(200)));
  job.ranks.at(2).tell("");
  for (const Rank rank : {0, 1, 2, 4, 5}) EXPECT_THAT(job.ranks.at(rank).hear(), HasSubstr("left"));
  EXPECT_THAT(job.all_do("custom 300000"), Each("right"));
}

// With the ranks in reverse order, it is rank 3 that runs the operations of node 1.
TEST(Hindrances, NodeVotesWhileTheFurtherRankThatMustCombineIsStopped) {
  HandStartedJob job("1x4", {{"ranks-per-node", "2"}, {"bandwidth", "100Gbit/s"}});
  job.start_the_rest();
  job.all_do("reverse 0");
  job.ranks.at(3).tell("custom 2000000");
  job.await(1, [](const bootstrap::AdminReply& reply) {
    return std::ranges::any_of(reply.status->communicators,
                               [](const auto& open) { return !open.called.empty(); });
  });
  job.ranks.at(3).signal(SIGSTOP);
  for (const Rank rank : {0, 1, 2, 4, 5, 6, 7}) job.ranks.at(rank).tell("custom 2000000");
  job.await(0, [](const bootstrap::AdminReply& reply) {
    return std::ranges::any_of(reply.status->communicators, &engine::Status::Open::matched);
  });
  job.ask(0, bootstrap::SilentCut{node_id(0), node_id(1)});
  job.await(0, [](const bootstrap::AdminReply& reply) { return reply.status->epoch > Epoch{1}; });
  EXPECT_THAT(job.ask(0).status->dead, testing::IsEmpty());
  job.ranks.at(3).signal(SIGCONT);
  EXPECT_THAT(job.hear_all(), Each("right"));
}

TEST(Hindrances, WithTooFewDescriptorsARankSaysSoAndNoLinkGoesMissing) {
  if (SANITIZED) GTEST_SKIP() << "UBSan needs a pipe to check a type, and fails without one";
  int refusals = 0;
  int starts = 0;
  for (int limit = 8; limit <= 54; ++limit) {
    SCOPED_TRACE(limit);
    HandStartedJob job("3x3", {{"programs-differ", "true"}});
    for (Rank rank = 0; rank < 9; ++rank) {
      job.start(rank, {}, rank == 4 ? "--open-files=" + std::to_string(limit) : "");
    }
    const std::string answer = job.ranks.at(4).hear();
    if (answer == "joined") {
      ++starts;
      EXPECT_THAT(job.ask(0).status.value_or(engine::Status()).cuts, testing::IsEmpty());
    } else {
      ++refusals;
      EXPECT_THAT(answer, HasSubstr("open files"));
    }
  }
  EXPECT_GT(refusals, 0);
  EXPECT_GT(starts, 0);
}

}  // namespace
}  // namespace gridcast::runtime
