// An algorithm that was asked for gives way where it cannot run, and the job's log says so.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

std::vector<std::string> warnings_of_three_broadcasts(const Map& map) {
  std::vector<std::string> warnings;
  const sim::Setup setup{.first_map = map,
                         .ranks_per_node = 2,
                         .algorithms = {{Collective::broadcast, "fences"}},
                         .warn = [&](std::string_view text) { warnings.emplace_back(text); }};
  simulate(setup, [](Communicator& world) {
    for (const std::size_t count : {1000, 1000, 2000}) {
      std::vector<int> numbers(count);
      EXPECT_TRUE(world.broadcast(std::span(numbers), world.members().back()));
    }
  });
  return warnings;
}

TEST(Fallback, IsSaidOnceForAllNodesAndCalls) {
  Map map({4, 4});
  EXPECT_THAT(warnings_of_three_broadcasts(map), testing::IsEmpty());
  map.set_live(node_id(0), false);
  EXPECT_THAT(warnings_of_three_broadcasts(map),
              testing::ElementsAre(testing::StartsWith("broadcast=fences was asked for")));
}

}  // namespace
}  // namespace gridcast
