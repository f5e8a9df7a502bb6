// A workload's `forwarding` decides its plans, and whether it is emulated does not.
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

using testing::HasSubstr;

Result run_damaged(std::string_view forwarding, bool emulated) {
  BenchConfig config = produce(
      workload_text(fmt::format("shape = '6x6', cut = [[14, 15]], forwarding = '{}'", forwarding),
                    "{op = 'broadcast', bytes = '2MB'}, {op = 'allreduce', bytes = '2MB'}", "", 1));
  config.emulated = emulated;
  return run_simulated(config);
}

TEST(Forwarding, GivesTheSamePlansAndBitsWithAndWithoutEmulation) {
  for (const std::string_view forwarding : kForwardingNames) {
    const Result emulated = run_damaged(forwarding, true);
    const Result real = run_damaged(forwarding, false);
    EXPECT_TRUE(emulated.promises_held() && real.promises_held());
    EXPECT_EQ(digests(emulated.timesteps.at(0)), digests(real.timesteps.at(0)));
    EXPECT_EQ(emulated.timesteps[0].steps[0].algorithm, real.timesteps[0].steps[0].algorithm);
    EXPECT_EQ(emulated.counters.relayed_bytes > 0, forwarding == "port");
    EXPECT_EQ(real.counters.relayed_bytes > 0, forwarding == "port");
  }
}

TEST(Forwarding, OfAFlagOutranksTheFile) {
  const std::string text = workload_text("shape = '2x2', forwarding = 'port'", "{op = 'barrier'}");
  EXPECT_EQ(workload::parse_workload(text, "w").forwarding, Forwarding::port);
  EXPECT_EQ(
      workload::parse_workload(text, "w", {.settings = {{"forwarding", "router"}}}).forwarding,
      Forwarding::router);
}

TEST(Ports, AreOneOrFour) {
  produce(workload_text("shape = '2x2', ports = 1", "{op = 'barrier'}"));
  produce(workload_text("shape = '2x2', ports = 4", "{op = 'barrier'}"));
  EXPECT_THAT([] { produce(workload_text("shape = '2x2', ports = 2", "{op = 'barrier'}")); },
              testing::ThrowsMessage<std::invalid_argument>(HasSubstr("1 port or 4")));
}

TEST(Ports, OutrankForwardingAndGiveWayToAFlag) {
  const auto machine = [](const char* grid, config::SettingTexts flags) {
    const std::string text = workload_text(grid, "{op = 'barrier'}");
    return workload::parse_workload(text, "w", {.settings = std::move(flags)}).forwarding;
  };
  EXPECT_EQ(machine("shape = '2x2', ports = 4", {{"forwarding", "router"}}), Forwarding::links);
  EXPECT_EQ(machine("shape = '2x2', forwarding = 'port'", {{"ports", "4"}}), Forwarding::links);
  EXPECT_EQ(machine("shape = '2x2', ports = 4, forwarding = 'port'", {{"ports", "1"}}),
            Forwarding::port);
}

}  // namespace
}  // namespace gridcast::bench
