#include "grid/movers.hpp"

#include <gtest/gtest.h>

namespace gridcast {
namespace {

TEST(StandIns, AreNotRankZeroWhileAnotherIsAsSafe) {
  const Shape shape{4, 5};
  const RankTable ranks(shape, 1, Holders({NodeId{4}, NodeId{9}, NodeId{14}, NodeId{19}}));
  const Overlap overlap(ranks, {});
  const std::vector<Rank> partners = choose_partners(ranks, overlap);
  for (Rank rank = 0; rank < ranks.size(); ++rank) {
    std::vector<ThirdCopy> copies = choose_stand_ins_for_partners(
        ranks, overlap, partners, std::array{rank}, std::vector<bool>(ranks.size()));
    ASSERT_EQ(copies.size(), 1U);
    const SafeMove move = make_safe(ranks, {}, {partners}, {ranks.holder(rank)}, {}).value();
    for (const ThirdCopy& copy : move.copies) copies.push_back(copy);
    for (const ThirdCopy& copy : copies) EXPECT_NE(copy.to, 0) << rank;
  }
}

}  // namespace
}  // namespace gridcast
