#include "membership/next_map.hpp"

#include <gtest/gtest.h>

namespace gridcast::membership {
namespace {

TEST(NextMap, DoesNotBlameALinkForTheSlowPortAtItsEnd) {
  const Map last({3, 3});
  Findings findings{.members = last.live_nodes()};
  findings.slow_ports[node_id(4)] = Share{20};
  const auto report = [&](int node, Direction direction, Share share) {
    findings.links.push_back(
        {.node = node_id(node), .direction = direction, .state = LinkState::up, .share = share});
  };
  report(3, Direction::east, Share{15});
  report(4, Direction::east, Share{3});
  report(0, Direction::east, Share{15});
  EXPECT_EQ(next_map(last, Epoch{1}, findings).rates.describe(),
            "link 0-1 at 15%, link 4-5 at 3%, port 4 at 20%");
}

}  // namespace
}  // namespace gridcast::membership
