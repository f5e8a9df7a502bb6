#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(WorkloadWithSpares, NamesThemByNumberByListOrAsAColumn) {
  const auto spares = [](const std::string& value) {
    return produce(workload_text("shape = '2x3', spares = " + value, "{op = 'barrier'}"))
        .workload.map.holders()
        .spares();
  };
  EXPECT_THAT(spares("2"), ElementsAre(node_id(4), node_id(5)));
  EXPECT_THAT(spares("[2]"), ElementsAre(node_id(2)));
  EXPECT_THAT(spares("'column'"), ElementsAre(node_id(2), node_id(5)));
}

TEST(WorkloadWithSpares, NamesThemAsARowOrAsARowAndAColumn) {
  const auto spares = [](const std::string& value) {
    return produce(workload_text("shape = '4x4', spares = " + value, "{op = 'barrier'}"))
        .workload.map.holders()
        .spares();
  };
  EXPECT_EQ(spares("'row'"), spares("[12, 13, 14, 15]"));
  EXPECT_EQ(spares("'row+column'"), spares("[3, 7, 11, 12, 13, 14, 15]"));
}

TEST(WorkloadWithSpares, IsRefusedIfItCouldNotRun) {
  const auto expect_refusal = [](const char* keys, const char* faults, const char* why) {
    const std::string text =
        workload_text(fmt::format("shape = '2x3', {}", keys), "{op = 'barrier'}", faults);
    EXPECT_THAT([&] { produce(text); }, ThrowsMessage<std::exception>(HasSubstr(why)));
  };
  expect_refusal("spares = 3", "", "under half of the nodes");
  expect_refusal("spares = 'diagonal'", "", "column");
  expect_refusal("spares = 'row'", "", "under half of the nodes");
  expect_refusal("spares = 1, dead = [0]", "", "`spares` and `dead` together");
  expect_refusal("spares = 1", "{kind = 'kill', timestep = 0, nodes = [0, 1]}", "wait for ever");
}

TEST(WorkloadWithSpares, GivesTheDigestsOfARunWithoutFaults) {
  const char* grid = "shape = '3x4', spares = 'column', ranks_per_node = 2";
  const std::string steps = fmt::format("{}, {{op = 'compute', time = '1s'}}", kEveryCollective);
  const Result calm = rehearse(workload_text(grid, steps, "", 20));
  const Result struck = rehearse(workload_text(
      grid, steps,
      "{kind = 'kill', timestep = 1, nodes = [0]}, {kind = 'kill', timestep = 3, nodes = [3]}, "
      "{kind = 'pause', timestep = 5, nodes = [5], duration = '5s'}, "
      "{kind = 'kill', timestep = 17, nodes = [9]}",
      20));
  ASSERT_TRUE(struck.promises_held());
  for (const int timestep : {2, 4, 16, 19}) {
    EXPECT_EQ(digests(struck.timesteps.at(timestep)), digests(calm.timesteps.at(timestep)));
  }
  EXPECT_THAT(struck.evicted, ElementsAre(node_id(5)));
  EXPECT_EQ(struck.maps.back().map.holders().holder(node_id(9)), node_id(5));
}

}  // namespace
}  // namespace gridcast::bench
