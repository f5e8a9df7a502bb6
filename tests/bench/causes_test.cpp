// Which cause is named for which counts, on a made-up run of the main job's broadcast on a ring of
// eight machines, and for the faults of a simulation.
#include <sstream>

#include "bench/rank/delay_gauge.hpp"
#include "bench/results/core_history.hpp"
#include "bench/results/slow_timestep_analysis.hpp"
#include "bench/results/summary.hpp"
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

// Such as "stolen_cpu 3" and "low_rate 1>2", for each slow timestep.
std::vector<std::string> named(const std::vector<SlowTimestep>& slow) {
  std::vector<std::string> all;
  for (const SlowTimestep& timestep : slow) {
    std::set<std::string> causes;
    for (const Cause& cause : timestep.causes) {
      std::string text(name(cause.kind));
      if (cause.machine) text += fmt::format(" {}", *cause.machine);
      if (cause.to_machine) text += fmt::format(">{}", *cause.to_machine);
      causes.insert(text);
    }
    all.push_back(fmt::to_string(fmt::join(causes, ", ")));
  }
  return all;
}

class Causes : public testing::Test {
 protected:
  static constexpr std::size_t kMachines = 8;

  Causes() {
    result_.run_info.machines = kMachines;
    result_.maps.push_back({Epoch{1}, 0, workload_.map});
    for (std::size_t at = 0; at < kMachines; ++at)
      result_.run_info.machine_names.push_back(fmt::format("n{}", at));
  }

  // With a bound of 4 s, and the little trouble that every healthy machine has.
  Delays& add(double seconds) {
    const auto number = static_cast<std::uint32_t>(result_.timesteps.size());
    TimestepResult& timestep = result_.timesteps.emplace_back(
        TimestepResult{.timestep = number,
                       .seconds = seconds,
                       .epoch = Epoch{1},
                       .steps = {{.seconds = seconds, .bound_seconds = 4}}});
    for (std::size_t machine = 0; machine < kMachines; ++machine) {
      timestep.delays.machines[machine] = {.cores = {8, 5s, 2s, 10ms, 20ms},
                                           .run_queue_wait = {300ms},
                                           .late = {90ms},
                                           .port_time_lost = {6ms}};
      timestep.delays.paths[{machine, (machine + 1) % kMachines}] = {.steps = {{0, {500'000'000}}},
                                                                     .retransmissions = 20};
    }
    return timestep.delays;
  }

  static void stall(PathDelays& path, Duration time) {
    path.stalled = path.longest_stall = path.stalled_link.time = time;
    path.steps[0].backed_up.time += time;
  }

  std::vector<SlowTimestep> slow() const { return explain(workload_, result_); }

  workload::Workload workload_ = workload::parse_workload(
      "window = '6s'\n" + workload_text("shape = '8x4'", "{op = 'broadcast', bytes = '500MB'}"),
      "test.toml");
  Result result_;
};

TEST_F(Causes, AHealthyRunHasNone) {
  for (const double seconds : {4.3, 4.2, 4.25, 4.4}) add(seconds);
  EXPECT_THAT(slow(), IsEmpty());
}

TEST_F(Causes, ATimestepThatIsSlowerThanTheMedianIsSlowWithinItsWindow) {
  for (const double seconds : {4.1, 4.1, 4.55}) add(seconds);
  EXPECT_THAT(slow(), SizeIs(1));
}

TEST_F(Causes, NodesThatLeftBetweenTwoTimestepsAreNamedForTheSecond) {
  result_.run_info.machine_of_node.assign(workload_.map.shape().size(), 2);
  for (const double seconds : {4.2, 4.2, 6.5}) add(seconds);
  Map smaller = workload_.map;
  smaller.set_live(node_id(9), false);
  result_.maps.push_back({Epoch{2}, 1, smaller});
  result_.recoveries.push_back({.epoch = Epoch{2}, .timestep = 2, .seconds = 0.04});
  EXPECT_THAT(digest(slow()), ElementsAre(HasSubstr("node 9 on machine 2 (n2) left")));
  EXPECT_THAT(advice(slow(), result_.run_info.machine_names), testing::StartsWith("replace n2"));
}

TEST_F(Causes, ASummaryLeadsWithWhatToDoAndIsShort) {
  add(6.5);
  SlowTimestep& timestep = result_.slow_timesteps.emplace_back(SlowTimestep{0, 2.5});
  for (const Cause::Kind kind :
       {Cause::Kind::stolen_cpu, Cause::Kind::paused, Cause::Kind::busy_cores,
        Cause::Kind::late_wakeups, Cause::Kind::stall, Cause::Kind::low_rate}) {
    timestep.causes.push_back({.kind = kind, .culprit = "n5", .seconds = 0.1, .machine = 5});
  }
  for (std::size_t node = 0; node < 28; ++node) {
    result_.bad_links.push_back({{node_id(node), node_id(node + 4)}, LinkHealth::silent});
  }
  testing::internal::CaptureStdout();
  print_summary(workload_, result_);
  const std::string summary = testing::internal::GetCapturedStdout();
  EXPECT_THAT(summary, HasSubstr("\n28 links (0-4,1-5,2-6,3-7,...) were silent in timestep 0\n"));
  EXPECT_THAT(summary, testing::ContainsRegex(
                           "to do: replace n5[^\n]*\nwhy [^\n]*\n(  timestep[^\n]*\n){4}  --json"));
}

TEST_F(Causes, NoneIsGuessed) {
  add(4.2);
  add(4.2);
  add(6.5).machines[3].cores.most_stolen = 400ms;
  EXPECT_THAT(named(slow()), ElementsAre("not_found"));
}

TEST_F(Causes, AreFoundWhenEveryTimestepIsSlow) {
  for (const double seconds : {8.2, 8.6, 9.0}) {
    Delays& delays = add(seconds);
    // The nodes on the robbed machine are late too, and its neighbour's bytes wait for it.
    delays.machines[5].cores.most_stolen = 3s;
    delays.machines[5].late.time = delays.machines[5].run_queue_wait.time = 3s;
    stall(delays.paths[{4, 5}], 1s);
    // Acknowledgements for 1>2 wait in the queue into machine 1.
    delays.paths[{0, 1}].steps[0].backed_up.time = delays.paths[{1, 2}].steps[0].backed_up.time =
        5s;
  }
  EXPECT_THAT(named(slow()), AllOf(SizeIs(3), Each("low_rate 1, stolen_cpu 5")));
  EXPECT_THAT(
      digest(slow()),
      UnorderedElementsAre(HasSubstr("timesteps 0-2: low rate, machine 1 (n1): in the broadcast it "
                                     "took in 55.6 MB/s where the plan needs 125 MB/s"),
                           HasSubstr("timesteps 0-2: stolen CPU, machine 5 (n5)")));
}

TEST_F(Causes, ASlowPathIsNamedInEveryTimestepInWhichTheRanksHadTheCoresToFillIt) {
  for (const double seconds : {7.3, 7.3, 7.3, 7.3})
    add(seconds).paths[{1, 2}].steps[0].backed_up.time = 6500ms;
  EXPECT_THAT(digest(slow()),
              ElementsAre(AllOf(HasSubstr("timesteps 0-3: low rate, between machine 1 (n1) and "
                                          "machine 2 (n2)"),
                                HasSubstr("where the plan needs 125 MB/s"))));
  Delays& starved = add(11);
  starved.paths[{1, 2}].steps[0].backed_up.time = 2s;
  starved.machines[1].run_queue_wait.time = 9s;
  starved.machines[1].late.time = 7500ms;
  starved.machines[1].port_time_lost.time = 5s;
  EXPECT_THAT(named(slow()), ElementsAre("low_rate 1>2", "low_rate 1>2", "low_rate 1>2",
                                         "low_rate 1>2", "busy_cores 1"));
}

TEST_F(Causes, ALastingOneDoesNotExplainASpike) {
  for (const double seconds : {7.0, 7.0, 7.0, 10.0, 10.0})
    add(seconds).machines[5].cores.most_stolen = 2s;
  stall(result_.timesteps[4].delays.paths[{1, 2}], 3s);
  EXPECT_THAT(named(slow()),
              ElementsAre("stolen_cpu 5", "stolen_cpu 5", "stolen_cpu 5", "not_found, stolen_cpu 5",
                          "retransmissions 1>2, stolen_cpu 5"));
}

TEST_F(Causes, WhatGoodTimestepsHaveTooIsNotOne) {
  for (const double seconds : {4.3, 4.3, 5.3}) add(seconds).machines[5].cores.most_stolen = 600ms;
  EXPECT_THAT(named(slow()), ElementsAre("not_found"));
}

TEST_F(Causes, APausedMachineIsNamedAndNotThePathsThatWaitedForIt) {
  Delays& delays = add(6.2);
  delays.machines[2].paused = delays.machines[2].late.time =
      delays.machines[2].port_time_lost.time = 2s;
  delays.machines[2].paused_ranks = {8, 9};
  stall(delays.paths[{1, 2}], 2100ms);
  stall(delays.paths[{2, 3}], 2s);
  EXPECT_THAT(named(slow()), ElementsAre("paused 2"));
}

TEST_F(Causes, ManyShortWaitsForACoreExcuseShortStallsButNotALongOne) {
  add(4.3);
  Delays& delays = add(10);
  for (auto& [number, machine] : delays.machines) {
    machine.late.time = machine.absent.time = machine.run_queue_wait.time = 6s;
    machine.longest_absence = 400ms;
  }
  for (auto& [ends, path] : delays.paths) {
    stall(path, 4s);
    path.timeouts = 30;
    if (ends.first != 1) path.longest_stall = 700ms;
  }
  EXPECT_THAT(named(slow()), ElementsAre(testing::EndsWith("busy_cores 7, retransmissions 1>2")));
}

TEST_F(Causes, APauseThatOutlastsTheBoundIsNamedBesideFarCostlierCauses) {
  Delays& delays = add(50);
  delays.machines[5].cores.most_stolen = delays.machines[5].port_time_lost.time = 40s;
  delays.machines[2].paused = 5s;
  delays.machines[2].paused_ranks = {8};
  EXPECT_THAT(named(slow()), ElementsAre("paused 2, stolen_cpu 5"));
}

TEST(Delays, AStopIsToldFromWaitsForACoreThatAddUpToMore) {
  const Time start = Time() + 1h;
  for (const int stops : {0, 1}) {
    DelayGauge::Reading last{.at = start + 7s, .run_queue_wait = 5s, .times_continued = stops};
    last.statistics.pauses = {{start + 1s, start + 1300ms}, {start + 2s, start + 4s}};
    MachineDelays machine;
    machine.append(DelayGauge(6, {4, 4}, node_id(6), {start}).finish(0, last).machines.at(0),
                   {start, last.at});
    EXPECT_EQ(machine.paused, stops * 2s);
  }
}

TEST_F(Causes, TimeThatIsStolenInSmallPiecesEverywhereDoesNotHideAStall) {
  Delays& delays = add(4.9);
  for (auto& [number, machine] : delays.machines)
    machine.cores.most_stolen = machine.late.time = 250ms;
  stall(delays.paths[{1, 2}], 400ms);
  EXPECT_THAT(named(slow()), ElementsAre("retransmissions 1>2"));
}

TEST_F(Causes, ANetworkThatIsSlowEverywhereIsNoOneMachinesFaultAndTakesFewLines) {
  for (auto& [ends, path] : add(7).paths) path.steps[0].backed_up.time = 6s;
  const std::vector<SlowTimestep> all = slow();
  EXPECT_THAT(all.at(0).causes,
              AllOf(SizeIs(kMachines),
                    Each(testing::Field(&Cause::to_machine, testing::Ne(std::nullopt)))));
  EXPECT_THAT(digest(all), AllOf(SizeIs(4), testing::Contains(HasSubstr("in 5 other places"))));
  EXPECT_THAT(advice(all, {"n0", "n1"}), HasSubstr("gridcast check"));
}

TEST(Advice, IsToReplaceAMachineOnlyIfItStandsOut) {
  const auto for_losses = [](double first, double second) {
    const auto stolen = [](std::size_t machine, double seconds) {
      return Cause{.kind = Cause::Kind::stolen_cpu, .seconds = seconds, .machine = machine};
    };
    return advice({{0, 9, {stolen(0, first), stolen(1, second)}}}, {"n0", "n1"});
  };
  EXPECT_THAT(for_losses(1, 4), testing::StartsWith("replace n1, which accounts for 80%"));
  EXPECT_THAT(for_losses(3, 4), testing::StartsWith("use machines that nothing else"));
}

TEST_F(Causes, ShortStallsInSeveralPlacesAddUp) {
  add(4.2);
  add(4.2);
  Delays& delays = add(5.2);
  for (const std::size_t from : {0, 3, 6}) stall(delays.paths[{from, from + 1}], 220ms);
  EXPECT_THAT(named(slow()),
              ElementsAre("retransmissions 0>1, retransmissions 3>4, retransmissions 6>7"));
}

TEST_F(Causes, AWindowThatTheBoundFillsIsItsOwnCause) {
  workload_.window = 4s;
  add(4.1);
  EXPECT_THAT(digest(slow()), ElementsAre(HasSubstr("the window is too short")));
}

// Stolen time cannot be made to order, so this follows it from /proc/stat's text to the summary.
TEST_F(Causes, StolenTimeCountsOnlyOnTheMachinesOwnCoresAndWhileTheClockRuns) {
  CoreHistory history({0, 1});
  const Time start(1h);
  const auto sample = [&](Duration at, const char* text) {
    std::istringstream stat(text);
    history.add(start + at, os::parse_core_times(stat));
  };
  sample(0s, "cpu\ncpu0 0 0 0 0 0 0 0 0\ncpu1 0 0 0 0 0 0 0 0\ncpu2 0 0 0 0 0 0 0 0\n");
  sample(1s, "cpu\ncpu0 0 0 0 0 0 0 0 100\ncpu1 0 0 0 0 0 0 0 100\ncpu2 0 0 0 0 0 0 0 100\n");
  sample(
      11s,
      "cpu\ncpu0 300 0 100 100 0 0 0 600\ncpu1 300 0 100 400 0 0 0 300\ncpu2 0 0 0 0 0 0 0 1100\n");
  add(8).machines[4].cores = history.during({start + 1s, start + 9s});
  EXPECT_THAT(digest(slow()), ElementsAre("timestep 0: stolen CPU, machine 4 (n4): its host took "
                                          "35% of its 2 cores, and 4 s from one"));
}

TEST(Delays, OfStallsThatOverlapCountOnce) {
  const Time start(1h);
  Delays part;
  for (const auto& [node, from] : {std::pair(0, 0ms), {1, 100ms}, {2, 900ms}}) {
    Delays of_rank{
        .paths = {{{node, node + 3},
                   {.stalled_link = {200ms}, .stalls = {{start + from, start + from + 200ms}}}}}};
    of_rank.place(7, {7, 7, 7, 8, 8, 8});
    part.add(of_rank);
  }
  PathDelays figures;
  figures.append(part.paths.at({7, 8}));
  EXPECT_EQ(figures.stalled, 500ms);
}

constexpr const char* kSum = "{op = 'allreduce', bytes = '4MB'}";
constexpr const char* kGrid = "shape = '4x4', bandwidth = '100Mbit/s'";

TEST(CausesInASimulation, AFaultIsNamedWithItsRecoveryAndAHarmlessOneIsNot) {
  const Result result = rehearse(workload_text(kGrid, kSum, R"(
      {kind = 'pause', timestep = 1, after = '100ms', nodes = [5], duration = '1s'},
      {kind = 'reset', timestep = 2, after = '100ms', links = [[0, 1]]},
      {kind = 'kill', timestep = 4, after = '500ms', nodes = [6]})",
                                               5));
  EXPECT_THAT(digest(result.slow_timesteps),
              UnorderedElementsAre(HasSubstr("timestep 1: fault, pause node 5 for 1 s"),
                                   AllOf(HasSubstr("timestep 4: fault, kill node 6"),
                                         HasSubstr("every survivor had map 2"))));
}

TEST(CausesInASimulation, TheNaiveAlgorithmsConflictsAreNamed) {
  BenchConfig config = produce(workload_text(kGrid, "{op = 'broadcast', bytes = '4MB'}"));
  config.algorithms = {{Collective::broadcast, "naive"}};
  EXPECT_THAT(named(run_simulated(config, {}).slow_timesteps),
              ElementsAre("conflicts", "conflicts"));
}

}  // namespace
}  // namespace gridcast::bench
