#include "grid/rank_table.hpp"

#include <gtest/gtest.h>

namespace gridcast {
namespace {

const Shape kShape{3, 4};
const std::vector<NodeId> kSpares = {node_id(0), node_id(5), node_id(6), node_id(11)};

TEST(RankTable, WithoutSparesARankIsItsProcessesNumber) {
  const RankTable ranks(kShape, 3);
  ASSERT_EQ(ranks.size(), 36);
  for (Rank rank = 0; rank < ranks.size(); ++rank) {
    EXPECT_EQ(ranks.holder(rank), node_id(rank / 3));
    EXPECT_EQ(ranks.rank_of(ranks.process(rank)), rank);
  }
}

TEST(RankTable, RanksAreNumberedOverTheNodesThatAreNotSpares) {
  const RankTable ranks(kShape, 2, Holders(kSpares));
  const std::vector<std::size_t> homes = {1, 2, 3, 4, 7, 8, 9, 10};
  ASSERT_EQ(ranks.size(), 16);
  for (Rank rank = 0; rank < ranks.size(); ++rank) {
    EXPECT_EQ(ranks.home(rank), node_id(homes[rank / 2]));
    EXPECT_EQ(ranks.rank_of({ranks.home(rank), ranks.slot(rank)}), rank);
  }
  for (const NodeId spare : kSpares) EXPECT_FALSE(ranks.rank_of({spare}));
}

TEST(RankTable, AMovedRankKeepsItsHomeAndItsSlot) {
  const RankTable ranks(kShape, 2, Holders(kSpares, {{node_id(7), node_id(5)}}));
  EXPECT_EQ(ranks.home(9), node_id(7));
  EXPECT_EQ(ranks.holder(9), node_id(5));
  EXPECT_EQ(ranks.rank_of({node_id(5), 1}), 9);
  EXPECT_FALSE(ranks.rank_of({node_id(7), 1}));
}

TEST(Holders, NoNodeMayHoldTheRanksOfTwoHomes) {
  const auto allows = [](const std::map<std::size_t, std::size_t>& numbers) {
    Holders::Moves moves;
    for (const auto& [home, holder] : numbers) moves[node_id(home)] = node_id(holder);
    return Holders(kSpares).allows(moves, kShape);
  };
  EXPECT_TRUE(allows({{7, 5}, {8, 7}}));
  EXPECT_FALSE(allows({{7, 5}, {8, 5}}));
  EXPECT_FALSE(allows({{8, 7}}));
  EXPECT_FALSE(allows({{5, 6}}));
  EXPECT_FALSE(allows({{12, 5}}));
  EXPECT_FALSE(allows({{7, 12}}));
}

TEST(Holders, NeighboursStepOverThePlacesOfSpares) {
  const Holders holders(kSpares);
  EXPECT_EQ(holders.beside(kShape, node_id(4), Direction::east), node_id(7));
  EXPECT_EQ(holders.beside(kShape, node_id(1), Direction::west), node_id(3));
  EXPECT_FALSE(holders.beside({3, 4, false}, node_id(1), Direction::west));
}

}  // namespace
}  // namespace gridcast
