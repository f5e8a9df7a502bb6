// The register's rules, at moments that are too brief for a whole job to meet.
#include <gtest/gtest.h>

#include "engine/recovery_report.hpp"

namespace gridcast::engine {
namespace {

// The world's split of this number, of two ranks.
SplitRecord split_number(std::uint32_t number, std::vector<RankList> rosters = {RankList({0, 1})}) {
  return {.ancestors = {CommunicatorId::world},
          .sequence = number,
          .path = "world/part",
          .divided = RankList({0, 1}),
          .rosters = std::move(rosters),
          .generation = number};
}

// One node's, whose news reaches no other.
struct LoneRegister {
  std::uint32_t generation = 0;
  Register known{{1, 2}, 1, generation, {}};
};

TEST(Register, OneSurvivorThatHasSeenTheLatestClosedKeepsTheNameFromTheOlder) {
  const SplitRecord older = split_number(0);
  const SplitRecord later = split_number(1);
  for (const int informed : {0, 1}) {
    std::array<LoneRegister, 2> nodes;
    for (LoneRegister& node : nodes) {
      node.known.open(older);
      node.known.open(later);
    }
    nodes.at(informed).known.close(later.child(0));
    RecoveryReport verdict{.families = nodes[0].known.families()};
    verdict.add({.families = nodes[1].known.families()});
    verdict.conclude(true, {});
    EXPECT_FALSE(has_name(verdict.families, older, older.child(0), 0));
    EXPECT_FALSE(has_name(verdict.families, later, later.child(0), 0));
  }
}

TEST(Register, ASplitTakesItsNameExactlyIfTheRecoveryCommitsIt) {
  const SplitRecord older = split_number(0);
  const SplitRecord later = split_number(1);
  for (const bool commits : {false, true}) {
    LoneRegister node;
    node.known.open(older);
    // The call root of the one that commits has died before it told any node.
    if (!commits) node.known.open(later);
    RecoveryReport verdict{.families = node.known.families()};
    verdict.communicators[CommunicatorId::world] = {.next = 1, .all_prepared = commits};
    verdict.split_records[later.child(0)] = later;
    verdict.conclude(true, {});
    EXPECT_EQ(has_name(verdict.families, later, later.child(0), 0), commits);
    EXPECT_NE(has_name(verdict.families, older, older.child(0), 0), commits);
  }
}

TEST(Register, ASplitThatGivesNoRankACommunicatorLeavesNoEntry) {
  LoneRegister node;
  node.known.on_committed(node.known.open(split_number(0, {})));
  EXPECT_TRUE(node.known.families().empty());
}

}  // namespace
}  // namespace gridcast::engine
