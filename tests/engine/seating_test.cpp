#include "engine/seating.hpp"

#include <gtest/gtest.h>

namespace gridcast::engine {
namespace {

// A new communicator starts on its parent's map. If that were not the agreed one, a member that
// opened it before the link became slow would plan differently from one that opened it after.
TEST(Seating, KeepsTheAgreedMapThoughItsTreesAvoidASlowLink) {
  Map map({2, 2});
  map.rates().set(Link(node_id(0), node_id(1)), Share{50});
  const NodeConfig config{.first_map = map};
  const RankList roster(std::vector<Rank>{0, 1, 2, 3});
  const std::shared_ptr<Seating> seating = config.sites->seating(config, map, roster);
  EXPECT_TRUE(seating->map == map);
  EXPECT_EQ(config.sites->seating(config, map, roster), seating);
}

}  // namespace
}  // namespace gridcast::engine
