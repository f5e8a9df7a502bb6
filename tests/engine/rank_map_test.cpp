#include "engine/rank_map.hpp"

#include <gtest/gtest.h>

namespace gridcast::engine {
namespace {

// A new communicator starts on its parent's map. If that were not the agreed one, a member that
// opened it before the link became slow would plan differently from one that opened it after.
TEST(RankMap, KeepsTheAgreedMapThoughItsTreesAvoidASlowLink) {
  Map map({2, 2});
  map.rates().set(Link(node_id(0), node_id(1)), Share{50});
  const NodeConfig config{.first_map = map};
  const RankList roster(std::vector<Rank>{0, 1, 2, 3});
  const auto drop = [](const std::shared_ptr<const void>& /*earlier*/) {};
  const std::shared_ptr<RankMap> rank_map = config.rank_maps->rank_map(config, map, roster, drop);
  EXPECT_TRUE(rank_map->map == map);
  EXPECT_EQ(config.rank_maps->rank_map(config, map, roster, drop), rank_map);
}

}  // namespace
}  // namespace gridcast::engine
