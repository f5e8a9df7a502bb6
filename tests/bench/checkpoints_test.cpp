#include <nlohmann/json.hpp>
#include <sstream>

#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

using testing::AllOf;
using testing::DoubleNear;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr const char* kGrid = "shape = '4x5', spares = 'column', bandwidth = '1MB/s'";
constexpr const char* kSecondLongSum = "{op = 'allreduce', bytes = '528kB'}";

std::string saving(const std::string& text, std::string_view bytes = "500kB", int every = 4) {
  return fmt::format("{}window = '1.3s'\ncheckpoint = {{bytes = '{}', every = {}}}\n", text, bytes,
                     every);
}

Result retiring_slow_nodes(const std::string& text, const SimulationOptions& options = {}) {
  BenchConfig config = produce(text);
  config.timeouts.retire_below = 0.5;
  return run_simulated(config, options);
}

void expect_same_digests(const Result& one, const Result& other) {
  ASSERT_TRUE(one.promises_held()) << testing::PrintToString(one.problems);
  ASSERT_EQ(one.timesteps.size(), other.timesteps.size());
  for (std::size_t at = 0; at < one.timesteps.size(); ++at) {
    for (std::size_t step = 0; step < one.timesteps[at].steps.size(); ++step) {
      const StepResult& got = one.timesteps[at].steps[step];
      EXPECT_TRUE(!got.digest_is_whole || got.digest == other.timesteps[at].steps[step].digest)
          << at;
    }
  }
}

TEST(WorkloadWithCheckpoints, ChargesAllThatIsComputedAgainToTheTimestepOfTheFault) {
  const std::string text = saving(workload_text(
      kGrid, kSecondLongSum, "{kind = 'kill', timestep = 6, after = '500ms', nodes = [6]}", 12));
  const Result result = rehearse(text);
  expect_same_digests(result, rehearse(saving(workload_text(kGrid, kSecondLongSum, "", 12))));
  const double usual = result.timesteps[0].seconds;
  EXPECT_NEAR(result.timesteps[3].seconds, usual + 0.5, 0.08);
  // Half a second, a restore that moves one image through any port, and two timesteps.
  EXPECT_NEAR(result.timesteps[6].lost_seconds, 0.5 + 0.5 + 2 * usual, 0.4);
  EXPECT_NEAR(result.timesteps[6].seconds - result.timesteps[6].lost_seconds, usual, 0.1);
  EXPECT_EQ(result.timesteps[6].steps[0].failures, 1);
  EXPECT_EQ(result.timesteps[5].lost_seconds, 0);
  EXPECT_EQ(result.timesteps.back().live_ranks, 16);

  std::stringstream out;
  write_json(out, produce(text).workload, result);
  const nlohmann::json json = nlohmann::json::parse(out);
  EXPECT_EQ(json["takeovers"][0]["ranks"], nlohmann::json({5}));
  EXPECT_NEAR(json["takeovers"][0]["seconds_lost"], result.timesteps[6].seconds - usual, 0.01);
  EXPECT_NEAR(json["seconds_behind"],
              result.timesteps[6].seconds + result.timesteps[7].seconds - 2.6, 0.1);
}

TEST(WorkloadWithCheckpoints, RetiresASlowNodeAndBringsARepairedOnesRanksHome) {
  const char* const faults =
      "{kind = 'kill', timestep = 1, nodes = [0]}, {kind = 'slow', timestep = 5, nodes = [12], "
      "share = 0.4}, {kind = 'restart', timestep = 9, nodes = [0]}";
  const Result result =
      retiring_slow_nodes(saving(workload_text(kGrid, kSecondLongSum, faults, 16)));
  expect_same_digests(result, rehearse(saving(workload_text(kGrid, kSecondLongSum, "", 16))));
  const auto moved = [](const char* cause, std::size_t holder) {
    return AllOf(Field(&Takeover::cause, cause),
                 Field(&Takeover::holders, ElementsAre(node_id(holder))));
  };
  EXPECT_THAT(result.takeovers,
              ElementsAre(moved("kill", 4), moved("slow", 14), moved("restart", 0)));
  EXPECT_THAT(result.evicted, IsEmpty());
  // At the slow port's rate, then the third copies, then the restore. Nothing is computed again.
  EXPECT_THAT(result.timesteps[7].save_seconds, DoubleNear(0.5 / 0.4 + 0.5, 0.15));
  EXPECT_THAT(result.timesteps[7].lost_seconds, DoubleNear(0.5, 0.15));
  EXPECT_THAT(result.maps.back().map.dead_nodes(), ElementsAre(node_id(12)));
}

TEST(WorkloadWithCheckpoints, OutlivesRandomFaultsWithRealBytesAndWithProvenance) {
  const std::string steps = kEveryCollective + std::string(", {op = 'compute', time = '500ms'}");
  for (const char* grid :
       {"shape = '4x5', spares = 'column', ranks_per_node = 2", "shape = '4x4'"}) {
    const std::string text = saving(workload_text(grid, steps, "", 24), "40kB", 3);
    for (const std::size_t memory : {std::size_t{0}, SIZE_MAX}) {
      BenchConfig config = produce(text);
      config.random_faults = {.seed = memory % 7,
                              .mean_gap = std::chrono::milliseconds(1500),
                              .kinds = {launch::FaultKind::restart}};
      config.random_fault_count = 6;
      const Result result = run_simulated(config, {memory});
      expect_same_digests(result, rehearse(text, {memory}));
      std::uint64_t failures = 0;
      for (const TimestepResult& timestep : result.timesteps) {
        for (const StepResult& step : timestep.steps) failures += step.failures;
      }
      EXPECT_GE(failures, 2);  // Idle spares are struck too, which fails no call.
    }
  }
}

TEST(WorkloadWithCheckpoints, LetsTheLibraryTimeItsSaves) {
  const auto timed = [](const char* faults, const char* window, const char* every) {
    return rehearse(
        fmt::format("{}window = '{}'\ncheckpoint = {{bytes = '500kB', replay = true{}}}\n",
                    workload_text(kGrid, kSecondLongSum, faults, 8), window, every));
  };
  const auto saves = [](const Result& result) {
    std::vector<std::uint32_t> after;
    for (const TimestepResult& timestep : result.timesteps) {
      if (timestep.save_seconds > 0) after.push_back(timestep.timestep);
    }
    return after;
  };
  const Result calm = timed("", "1.3s", "");
  EXPECT_THAT(saves(calm), ElementsAre(0, 2, 4, 6, 7));
  EXPECT_THAT(saves(timed("", "0.5s", ", every = 3")), ElementsAre(2, 5, 7));
  for (const char* after : {"500ms", "1300ms"}) {
    const std::string death =
        fmt::format("{{kind = 'kill', timestep = 4, after = '{}', nodes = [6]}}", after);
    expect_same_digests(timed(death.c_str(), "1.3s", ""), calm);
  }
}

// A state takes 0.5 s to send. In the short window, node 6's ranks wait to go home until the save
// that ends timestep 5. In the long one they go at the end of timestep 3.
TEST(WorkloadWithCheckpoints, ChargesADeathAndARepairThatOverlapOnlyWhatIsTheirOwn) {
  for (const auto& [window, timestep] : {std::pair("0.5s", 4U), std::pair("9s", 3U)}) {
    SCOPED_TRACE(window);
    const auto losses = [window = window](const std::string& more) {
      const std::string faults =
          "{kind = 'kill', timestep = 1, after = '500ms', nodes = [6]}, "
          "{kind = 'restart', timestep = 3, nodes = [6]}, " +
          more;
      const Result result = rehearse(fmt::format(
          "{}window = '{}'\ncheckpoint = {{bytes = '500kB', replay = true, every = 3}}\n",
          workload_text(kGrid, kSecondLongSum, faults, 9), window));
      std::map<std::pair<std::string, std::uint32_t>, double> lost;
      for (const Takeover& takeover : result.takeovers) {
        EXPECT_TRUE(takeover.was_replayed);
        lost[{takeover.cause, takeover.timestep}] = takeover.seconds_lost;
      }
      return lost;
    };
    const auto apart = losses("");
    const auto together = losses(
        fmt::format("{{kind = 'kill', timestep = {}, after = '500ms', nodes = [12]}}", timestep));
    // On so small a grid, the second hole makes two of the move's images share a port.
    EXPECT_NEAR(apart.at({"restart", 3}), 1.05, 0.1);
    EXPECT_NEAR(together.at({"restart", 3}), 1.55, 0.1);
    EXPECT_LT(together.at({"kill", timestep}), apart.at({"kill", 1}) + 0.2);
    EXPECT_GT(together.at({"kill", timestep}), 0.9);
  }
}

TEST(WorkloadWithCheckpoints, ReplaysTheRootThoughOnlyItsStateAndItsScatterHaveRealBytes) {
  const auto play = [](const char* faults) {
    const std::string steps = fmt::format("{{op = 'scatter', bytes = '8kB'}}, {}", kSecondLongSum);
    return rehearse(workload_text(kGrid, steps, faults, 5) +
                        "checkpoint = {bytes = '1kB', replay = true, every = 4}\n",
                    {.memory = 1'000'000});
  };
  const Result result = play("{kind = 'kill', timestep = 2, after = '500ms', nodes = [0]}");
  expect_same_digests(result, play(""));
  EXPECT_THAT(result.run_info.steps_without_bits, ElementsAre(1));
  ASSERT_EQ(result.takeovers.size(), 1U);
  EXPECT_LT(result.timesteps[2].seconds, 2 * result.timesteps[1].seconds);
  EXPECT_EQ(result.timesteps[2].lost_seconds, 0);
}

TEST(WorkloadWithCheckpoints, ChargesAReplayThatFallsBetweenTimesteps) {
  const auto play = [](const std::string& faults) {
    return rehearse(workload_text(kGrid, kSecondLongSum, faults, 5) +
                    "checkpoint = {bytes = '500kB', replay = true, every = 8}\n");
  };
  const auto end = static_cast<int>(play("").timesteps[2].seconds * 1e6);
  // From the end of the sum, through both barriers, to the next sum.
  for (int after = end - 1000; after < end + 3000; after += 250) {
    const Result result =
        play(fmt::format("{{kind = 'kill', timestep = 2, after = '{}us', nodes = [6]}}", after));
    ASSERT_EQ(result.takeovers.size(), 1U);
    EXPECT_GT(result.takeovers[0].seconds_lost, 0.5) << after - end;  // One state through a port.
  }
}

// The newcomer fails in the call that it repeats, and the others in a later one.
TEST(WorkloadWithCheckpoints, SeesNoSplitOutcomeIfASecondDeathEndsAReplay) {
  const std::string steps =
      fmt::format("{{op = 'scatter', bytes = '8kB'}}, {{op = 'compute', time = '300ms'}}, {0}, {0}",
                  kSecondLongSum);
  const char* faults =
      "{kind = 'kill', timestep = 2, after = '1500ms', nodes = [0]}, "
      "{kind = 'kill', timestep = 2, after = '1700ms', nodes = [8]}";
  const Result result = rehearse(workload_text(kGrid, steps, faults, 4) +
                                 "checkpoint = {bytes = '100kB', replay = true, every = 8}\n");
  EXPECT_GT(result.timesteps[2].lost_seconds, 0);
  EXPECT_EQ(result.split_outcomes, 0);
  EXPECT_TRUE(result.promises_held());
}

TEST(WorkloadWithCheckpoints, IsRefusedIfItCouldNotRun) {
  const auto refusal_of = [](const std::string& text, const char* why) {
    EXPECT_THAT([&] { produce(text); }, ThrowsMessage<std::invalid_argument>(HasSubstr(why)));
  };
  refusal_of(saving(workload_text(kGrid, kSecondLongSum), "1kB", 0), "every");
  refusal_of(saving(workload_text("shape = '3x3', dead = [1]", kSecondLongSum)),
             "needs every rank");
  refusal_of(saving(workload_text("shape = '3x3'", kSecondLongSum,
                                  "{kind = 'kill', timestep = 0, nodes = [1]}")),
             "wait for ever");
  refusal_of(
      workload_text(kGrid, kSecondLongSum,
                    "{kind = 'slow', timestep = 0, nodes = [1], links = [[0, 1]], share = 0.5}"),
      "not both");
}

}  // namespace
}  // namespace gridcast::bench
