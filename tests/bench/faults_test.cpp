#include <nlohmann/json.hpp>
#include <sstream>

#include "bench/rank/gauges.hpp"
#include "history/checker.hpp"
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr const char* kSlowGrid = "shape = '4x4', bandwidth = '10Mbit/s'";
constexpr const char* kLongSum = "{op = 'allreduce', bytes = '1MB'}";

auto caused_by(const char* kind) { return Field(&Recovery::cause, kind); }

TEST(Workloads, RunOnEveryShapeWithRealBytesAndWithProvenance) {
  for (const char* grid : {"shape = '1x1'", "shape = '1x1', ranks_per_node = 3", "shape = '1x5'",
                           "shape = '2x2', ranks_per_node = 2", "shape = '3x5', wrap = false",
                           "shape = '4x4', dead = [0, 6], cut = [[1, 2]]"}) {
    for (const std::size_t memory : {std::size_t{0}, SIZE_MAX}) {
      const Result result = rehearse(workload_text(grid, kEveryCollective), {memory});
      EXPECT_TRUE(result.promises_held()) << grid;
      EXPECT_EQ(result.timesteps.size(), 2) << grid;
    }
  }
}

TEST(Faults, AKillFailsOneCollectiveWhichIsIssuedAgain) {
  const Result result = rehearse(workload_text(
      kSlowGrid, kLongSum, "{kind = 'kill', timestep = 1, after = '500ms', nodes = [0]}", 3));
  ASSERT_TRUE(result.promises_held());
  EXPECT_EQ(result.timesteps[1].steps[0].failures, 1);
  EXPECT_EQ(result.timesteps[1].live_nodes, 15);
  EXPECT_GT(result.timesteps[1].seconds, result.timesteps[2].seconds + 0.5);
  EXPECT_THAT(result.recoveries, ElementsAre(caused_by("kill")));
  EXPECT_THAT(result.evicted, IsEmpty());
}

TEST(Faults, ACutAndAHealChangeNoDigest) {
  const Result calm = rehearse(workload_text(kSlowGrid, kLongSum, "", 12));
  const Result cut = rehearse(workload_text(kSlowGrid, kLongSum,
                                            "{kind = 'cut', timestep = 0, links = [[0, 1]]}, "
                                            "{kind = 'heal', timestep = 4, links = [[0, 1]]}",
                                            12));
  EXPECT_THAT(cut.recoveries, ElementsAre(caused_by("cut"), caused_by("heal")));
  for (std::size_t at = 0; at < calm.timesteps.size(); ++at) {
    EXPECT_EQ(digests(cut.timesteps.at(at)), digests(calm.timesteps[at]));
  }
  EXPECT_NE(digests(calm.timesteps[0]), digests(calm.timesteps[1]));
}

TEST(Faults, ALinkThatMisbehavesCostsTimeAndChangesNoDigest) {
  const Result calm = rehearse(workload_text(kSlowGrid, kLongSum, "", 3));
  for (const char* kind : {"'reset'", "'corrupt', share = 0.05", "'slow', share = 0.1",
                           "'stall', duration = '700ms'", "'flap', period = '900ms'"}) {
    const Result struck = rehearse(
        workload_text(kSlowGrid, kLongSum,
                      fmt::format("{{kind = {}, timestep = 1, after = '100ms', links = [[0, 1]]}}, "
                                  "{{kind = 'heal', timestep = 1, after = '3s', links = [[0, 1]]}}",
                                  kind),
                      3));
    ASSERT_TRUE(struck.promises_held()) << kind;
    // A reset loses only what the connection holds at that instant, which may be nothing. A flap
    // is several resets, and so shows in the verdict on its link.
    if (std::string_view(kind).starts_with("'flap'")) {
      EXPECT_THAT(struck.bad_links, ElementsAre(Field(&BadLink::health, LinkHealth::lossy)));
    } else if (kind != std::string_view("'reset'")) {
      EXPECT_GT(struck.timesteps.at(1).seconds, calm.timesteps[1].seconds) << kind;
    }
    EXPECT_EQ(digests(struck.timesteps[1]), digests(calm.timesteps[1])) << kind;
    EXPECT_THAT(struck.evicted, IsEmpty()) << kind;
  }
}

// The stall makes sure that the connection holds something to lose.
TEST(Faults, WhatAResetLosesIsSentAgainUnderTheSameMap) {
  const std::string stall =
      "{kind = 'stall', timestep = 1, after = '100ms', duration = '100ms', links = [[0, 1]]}";
  const Result stalled = rehearse(workload_text(kSlowGrid, kLongSum, stall));
  const Result struck = rehearse(
      workload_text(kSlowGrid, kLongSum,
                    stall + ", {kind = 'reset', timestep = 1, after = '190ms', links = [[0, 1]]}"));
  ASSERT_TRUE(struck.promises_held());
  EXPECT_EQ(stalled.counters.resent_bytes, 0);
  EXPECT_GT(struck.counters.resent_bytes, 0);
  EXPECT_EQ(struck.maps.size(), 1);
  EXPECT_EQ(digests(struck.timesteps.at(1)), digests(stalled.timesteps.at(1)));
}

TEST(Faults, TheResultNamesEachBadLinkAndCountsNoRerun) {
  const Result result = rehearse(
      workload_text(kSlowGrid, "{op = 'allreduce', bytes = '4MB'}",
                    "{kind = 'cut', timestep = 1, after = '1s', links = [[0, 1]]}, "
                    "{kind = 'slow', timestep = 2, after = '1s', links = [[6, 5]], share = 0.1}, "
                    "{kind = 'corrupt', timestep = 3, links = [[10, 11]], share = 0.05}",
                    5));
  const auto named = [](int from, int to, LinkHealth health) {
    return testing::AllOf(Field(&BadLink::link, Link(node_id(from), node_id(to))),
                          Field(&BadLink::health, health), Field(&BadLink::last_timestep, 4));
  };
  EXPECT_THAT(result.bad_links,
              ElementsAre(named(0, 1, LinkHealth::silent), named(5, 6, LinkHealth::slow),
                          named(10, 11, LinkHealth::lossy)));
  EXPECT_THAT(result.recoveries,
              ElementsAre(caused_by("cut"), caused_by("slow"), caused_by("corrupt")));
  EXPECT_EQ(result.reruns, 0);
  EXPECT_GT(result.counters.resent_bytes, 0);
}

TEST(Faults, AHealedLinkShortensTheBoundOfTheTimestepInWhichItReturns) {
  const Result result =
      rehearse(workload_text("shape = '1x3', latency = '5ms'", "{op = 'barrier', repeat = 20}",
                             "{kind = 'cut', timestep = 0, links = [[0, 1]]}, "
                             "{kind = 'heal', timestep = 2, links = [[0, 1]]}",
                             12));
  ASSERT_THAT(result.recoveries, ElementsAre(caused_by("cut"), caused_by("heal")));
  const double whole = result.timesteps.back().bound_seconds();
  EXPECT_DOUBLE_EQ(result.timesteps[1].bound_seconds(), 2 * whole);
  EXPECT_DOUBLE_EQ(result.timesteps.at(result.maps.back().timestep).bound_seconds(), whole);
}

TEST(Faults, ALongPauseEvictsTheSleeperWhoThenRejoins) {
  const Result result = rehearse(workload_text(
      kSlowGrid, kLongSum, "{kind = 'pause', timestep = 0, nodes = [5], duration = '6s'}", 6));
  EXPECT_TRUE(result.promises_held());
  EXPECT_THAT(result.evicted, ElementsAre(node_id(5)));
  EXPECT_EQ(result.timesteps.back().live_nodes, 16);
}

// A restarted row finds its communicator reset, and later newcomers must still find their place.
TEST(Faults, RestartedRanksPickUpWhereTheOthersAreWheneverTheyCome) {
  const char* grid = "shape = '4x3', bandwidth = '10Mbit/s', ranks_per_node = 2";
  const Result calm = rehearse(workload_text(grid, kEveryCollective, "", 8));
  for (int delay = 0; delay < 400; delay += 23) {
    const std::string faults = fmt::format(
        "{{kind = 'kill', timestep = 1, nodes = [0, 1, 2]}}, "
        "{{kind = 'restart', timestep = 2, after = '{0}ms', nodes = [0, 2]}}, "
        "{{kind = 'restart', timestep = 4, after = '{0}ms', nodes = [1, 7]}}",
        delay);
    BenchConfig config = produce(workload_text(grid, kEveryCollective, faults, 8));
    std::stringstream history;
    config.script.keeps_history = true;
    config.history = &history;
    const Result result = run_simulated(config);
    ASSERT_TRUE(result.promises_held()) << delay;
    EXPECT_THAT(result.evicted, IsEmpty());
    EXPECT_EQ(digests(result.timesteps.back()), digests(calm.timesteps.back())) << delay;
    history::Checker checker;
    for (std::string line; std::getline(history, line);) checker.read(line);
    EXPECT_THAT(checker.breaches(), IsEmpty()) << delay;
  }
}

TEST(Gauges, ANodeThatHasEndedReportsNothing) {
  Gauges gauges;
  PartTotals totals;
  Loads loads;
  gauges.read({.relayed_bytes = 9, .maps = {{Epoch{1}}}}, {}, totals, loads);
  gauges.admitted({});
  gauges.read({}, {}, totals, loads);
  EXPECT_EQ(totals.counters.relayed_bytes, 9);
}

TEST(FaultTimeline, ARecoveryBetweenTimestepsIsChargedToTheNext) {
  const auto at = [](int second) { return Time(std::chrono::seconds(second)); };
  FaultTimeline timeline({});
  timeline.timed(0, {at(10), at(15)});
  timeline.timed(1, {at(20), at(25)});
  timeline.struck({.at = at(16)});
  timeline.installed(Epoch{2}, {at(17), at(18)});
  Result result{.timesteps = {{.timestep = 0, .seconds = 5}, {.timestep = 1, .seconds = 5}}};
  timeline.conclude(result);
  EXPECT_EQ(result.timesteps[0].seconds, 5);
  EXPECT_EQ(result.timesteps[1].seconds, 7);
  EXPECT_EQ(result.recoveries.at(0).timestep, 1);
  EXPECT_EQ(result.recoveries.at(0).seconds, 2);
}

TEST(FaultTimeline, ALinkThatLeavesTheMapIsBlamedOnItsLastingFault) {
  const auto at = [](int second) { return Time(std::chrono::seconds(second)); };
  const std::vector<Link> link = {{node_id(0), node_id(1)}};
  FaultTimeline timeline({});
  timeline.struck({.fault = {.kind = launch::FaultKind::corrupt, .links = link}, .at = at(1)});
  timeline.struck({.fault = {.kind = launch::FaultKind::stall, .links = link}, .at = at(2)});
  timeline.installed(Epoch{2}, {at(3), at(3)});
  Result result{.maps = {{Epoch{1}, 0, Map({3, 3})}, {Epoch{2}, 0, Map({3, 3})}}};
  result.maps.back().map.cut(link.front());
  timeline.conclude(result);
  EXPECT_THAT(result.recoveries, ElementsAre(caused_by("corrupt")));
}

TEST(FaultTimeline, AMapMayComeJustBeforeThisMachineNotesAnothersStrike) {
  const auto at = [](int ms) { return Time(std::chrono::milliseconds(ms)); };
  FaultTimeline timeline({});
  timeline.installed(Epoch{2}, {at(1000), at(1002)});
  timeline.struck({.at = at(1005)});
  Result result{.run_info = {.machines = 2}};
  timeline.conclude(result);
  EXPECT_EQ(result.recoveries.at(0).cause, "kill");
}

TEST(ResultBuilder, TrustsNoOtherMachinesClock) {
  const auto at = [](int second) { return Time(std::chrono::seconds(second)); };
  const BenchConfig config = produce(workload_text("shape = '1x2'", "{op = 'barrier'}", "", 1));
  FaultTimeline timeline({});
  ResultBuilder results(config.workload, config.script, 0, timeline, config.progress);
  results.add(0, {.timings = {{0, {{at(10), at(12)}}}}, .closers = 2, .closed = 1}, at(13));
  results.add(0, {.timings = {{1, {{at(9000), at(9003)}}}}, .closers = 2, .closed = 1}, at(14));
  EXPECT_EQ(results.conclude().timesteps.at(0).seconds, 3);
}

// As the result file has them, for one timestep.
std::vector<std::string> written_digests(const BenchConfig& config, const Result& result,
                                         std::size_t timestep) {
  std::stringstream file;
  write_json(file, config.workload, result);
  const nlohmann::json json = nlohmann::json::parse(file);
  std::vector<std::string> all;
  for (const nlohmann::json& step : json.at("timesteps").at(timestep).at("steps")) {
    all.push_back(step.at("digest").dump());
  }
  return all;
}

std::vector<std::string> written_digests(const std::string& text, std::size_t timestep) {
  const BenchConfig config = produce(text);
  return written_digests(config, run_simulated(config), timestep);
}

TEST(Digests, AreLeftOutIfARankDiesWithItsPartUnreported) {
  const char* steps = R"(
    {op = 'scatter', bytes = '4kB'}, {op = 'gather', bytes = '4kB', root = 1},
    {op = 'gather', bytes = '4kB', root = 0}, {op = 'allreduce', bytes = '4kB'},
    {op = 'allreduce', bytes = '4kB', over = 'columns'}, {op = 'compute', time = '2s'})";
  const char* kill = "{kind = 'kill', timestep = 0, after = '1s', nodes = [1]}";
  const std::vector calm = written_digests(workload_text("shape = '3x3'", steps), 0);
  EXPECT_THAT(calm, testing::Each(testing::Ne("null")));
  EXPECT_THAT(written_digests(workload_text("shape = '3x3'", steps, kill), 0),
              ElementsAre("null", "null", calm[2], calm[3], calm[4], calm[5]));
  EXPECT_THAT(written_digests(workload_text("shape = '3x3'", steps, kill), 1),
              testing::Each(testing::Ne("null")));
  // Here it is a whole column, of whose call nothing is heard at all.
  EXPECT_EQ(written_digests(workload_text("shape = '1x3'", steps, kill), 0).at(4), "null");
}

TEST(Digests, DoNotDifferWithWhetherAnEvictedRanksReportCameInTime) {
  const BenchConfig config =
      produce(workload_text("shape = '1x3'", "{op = 'scatter', bytes = '24B'}", "", 1));
  constexpr Rank kEvicted = 2;
  const auto digest_after = [&](const std::vector<Rank>& reporters) {
    FaultTimeline timeline({});
    ResultBuilder results(config.workload, config.script, 0, timeline, config.progress);
    for (const Rank rank : reporters) {
      PartTotals totals{.absent = {{0, {}}, {1, {kEvicted}}}};
      totals.returns[{0, 1}] = {.own_digests = workload::mix(7, rank)};
      if (rank != kEvicted) {
        totals.returns[{0, 3}] = {.call_index = Return::kClosing, .members = 1};
        totals.closers = 2;
        totals.closed = 1;
      }
      results.add(0, std::move(totals), {});
    }
    return written_digests(config, results.conclude(), 0).at(0);
  };
  EXPECT_NE(digest_after({kEvicted, 0, 1}), "null");
  EXPECT_EQ(digest_after({0, 1, kEvicted}), "null");
}

}  // namespace
}  // namespace gridcast::bench
