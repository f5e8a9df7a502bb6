#include "observe/replay_prospect.hpp"

#include <gmock/gmock.h>

namespace gridcast::observe {
namespace {

TEST(AReplayProspect, CountsOnlySparesThatHaveListenedSinceTheBase) {
  Map map(Shape{2, 3});
  map.set_holders(Holders({node_id(2), node_id(5)}));
  JobStatus survey{.first_map = map};
  survey.latest.assign(6, {engine::Status{.member = true}});
  EXPECT_EQ(find_replay_prospect(survey, map), std::nullopt);

  survey.latest[0].status->replay.outlook = {.base = 40};
  survey.latest[2].status->replay.heard_since = 41;
  EXPECT_THAT(find_replay_prospect(survey, map)->obstacle,
              testing::HasSubstr("no spare has heard"));

  survey.latest[5].status->replay.heard_since = 40;
  EXPECT_EQ(find_replay_prospect(survey, map)->obstacle, "");
  EXPECT_THAT(find_replay_prospect(survey, map)->ready, testing::ElementsAre(node_id(5)));
}

}  // namespace
}  // namespace gridcast::observe
