// The judgement, on figures that are made up, so that this machine's load cannot sway it.
#include "check/check_report.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "grid/placement.hpp"

namespace gridcast::check {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr double kMegabit = 1e6 / 8;

// An 8x8 torus on machines m0, m1, ..., and the main job at scale 10, which needs 100 Mbit/s.
class Judgement : public testing::Test {
 protected:
  void deal(std::size_t machines, double between, double inside = 0) {
    const Placement placement = Placement::spread(shape_, machines);
    found_ = {.map = Map(shape_)};
    for (std::size_t at = 0; at < machines; ++at) {
      found_.machine_names.push_back(fmt::format("m{}", at));
    }
    for (const NodeId node : found_.map.live_nodes()) {
      NodeMeasurement& one = found_.nodes[node];
      one = {.node = node, .machine = placement.machine(node), .wake_ups = 100};
      for (const Direction side : kDirections) {
        const bool local =
            placement.machine(shape_.neighbour(node, side).value_or(node)) == one.machine;
        one.sides[side] = {.carrier = local ? Carrier::inside : Carrier::network,
                           .round_trip = local ? 10us : 200us,
                           .rate_in = rate(local ? inside : between)};
      }
    }
  }

  static std::uint64_t rate(double megabits) { return std::llround(megabits * kMegabit); }
  NodeMeasurement& node(std::size_t number) { return found_.nodes.at(node_id(number)); }
  void limit_intake(std::size_t number, double megabits) {
    for (auto& [side, link] : node(number).sides) {
      if (link.carrier == Carrier::network) link.rate_in = rate(megabits);
    }
  }

  CheckReport verdict(bool emulated) const {
    const config::SettingTexts texts = {{"grid", "8x8"}, {"emulate", emulated ? "on" : "off"}};
    return {found_, config::read_settings(texts),
            workload::read_workload(GRIDCAST_SOURCE "/workloads/stratus-forge.toml",
                                    {.scale = 10, .settings = texts})};
  }

  std::vector<std::string> findings(bool emulated = false) const {
    std::vector<std::string> lines;
    for (const CheckReport all = verdict(emulated); const Finding& finding : all.findings()) {
      lines.push_back(fmt::format("{}: {}", name(finding.kind), finding.text));
    }
    return lines;
  }

  Shape shape_{8, 8};
  Measurements found_;
};

TEST_F(Judgement, PassesSoundLinksAndSaysWhatToPlanWith) {
  deal(64, 96);
  node(5).sides[Direction::west].rate_in = rate(90);
  EXPECT_THAT(verdict(false).text(),
              AllOf(HasSubstr("--bandwidth 96Mbit/s --latency 100us"), HasSubstr("PASSED")));
  EXPECT_THAT(verdict(false).json()["timestep_s"].get<double>(), testing::DoubleNear(5.1, 0.2));
}

TEST_F(Judgement, ExpectsAQuarterOfTheTimeWhereFourPortsCarriedTheirLoadsAtOnce) {
  deal(64, 96);
  found_.ports = 4;
  const config::SettingTexts texts = {{"grid", "8x8"}, {"emulate", "off"}, {"ports", "4"}};
  const CheckReport four(found_, config::read_settings(texts),
                         workload::read_workload(GRIDCAST_SOURCE "/workloads/stratus-forge.toml",
                                                 {.scale = 10, .settings = texts}));
  EXPECT_THAT(four.json()["timestep_s"].get<double>(), testing::DoubleNear(1.3, 0.1));
}

TEST_F(Judgement, FailsAWorkloadThatTheLinksAreAllTooSlowFor) {
  deal(64, 80);
  EXPECT_THAT(findings(), ElementsAre(StartsWith("missed window")));
}

// A row's seven states of 25.6 MB all go south, over a path of eight links.
TEST_F(Judgement, CountsSavesAtTheRateOfThePathsThatTheyCross) {
  const config::SettingTexts texts = {{"grid", "8x8"}};
  workload::Workload workload = workload::read_workload(GRIDCAST_SOURCE "/workloads/outages.toml",
                                                        {.scale = 10, .settings = texts});
  workload.placement = workload.placement.with_machines_of(Placement::spread(shape_, 8));
  workload.checkpoints = {.bytes = 25'600'000, .every = 5};
  deal(8, 200, 1000);
  const CheckReport ample(found_, config::read_settings(texts), workload);
  EXPECT_THAT(ample.text(), AllOf(HasSubstr("a save of about 2.0"), HasSubstr("PASSED")));
  deal(8, 35, 1000);
  const CheckReport scant(found_, config::read_settings(texts), workload);
  EXPECT_NEAR(scant.json()["save_s"].get<double>(), 7 * 25.6e6 / (8 * 35 * kMegabit), 0.01);
  EXPECT_THAT(scant.text(), AllOf(HasSubstr("missed window"), HasSubstr("with 1 finding")));
}

TEST_F(Judgement, CountsAsManyTimedSavesAsASparesRecordNeeds) {
  config::SettingTexts texts = {{"grid", "8x8"}, {"spares", "column"}};
  const auto text = [&] {
    workload::Workload workload =
        workload::read_workload(GRIDCAST_SOURCE "/workloads/outages.toml",
                                {.scale = 10, .timesteps = 1, .settings = texts});
    workload.checkpoints = {.bytes = 25'600'000, .every = 0, .replay = true};
    workload.placement = workload.placement.with_machines_of(Placement::spread(shape_, 8));
    return CheckReport(found_, config::read_settings(texts), workload).text();
  };
  deal(8, 200, 1000);
  EXPECT_THAT(text(), HasSubstr("in every 16 timesteps"));
  texts["record-size"] = "800MB";
  EXPECT_THAT(text(), HasSubstr("in every 2 timesteps"));
  texts["spares"] = "0";
  EXPECT_THAT(text(), HasSubstr("no saves: the library makes them in the slack"));
}

TEST_F(Judgement, SaysWhetherTheWindowOutlastsADeadNode) {
  deal(64, 200);
  EXPECT_THAT(verdict(false).text(), testing::ContainsRegex("one node dead: .* keeps the window"));
  EXPECT_GT(verdict(false).json()["one_dead"]["timestep_s"], 0);
  deal(64, 80);
  EXPECT_THAT(verdict(false).text(), testing::ContainsRegex("one node dead: .* misses the window"));
  EXPECT_EQ(verdict(false).json()["one_dead"]["keeps_window"], false);
}

TEST_F(Judgement, NamesASlowLinkAndWhatItDoesToTheWindow) {
  deal(64, 100);
  node(28).sides[Direction::west].rate_in = rate(10);
  EXPECT_THAT(findings(),
              ElementsAre(StartsWith("slow link: link 27>28 (m27 to m28) carried 10 Mbit/s"),
                          StartsWith("missed window")));
}

TEST_F(Judgement, NamesABrokenLinkOnceAndForecastsTheWayAroundIt) {
  deal(64, 100);
  const double healthy = verdict(false).json()["timestep_s"];
  node(27).sides[Direction::east] = node(28).sides[Direction::west] = {.problem = "no answer"};
  EXPECT_THAT(findings().front(), StartsWith("broken link: node 27 cannot reach node 28"));
  EXPECT_THAT(findings(), testing::Contains(StartsWith("broken link")).Times(1));
  EXPECT_THAT(verdict(false).json()["timestep_s"].get<double>(),
              AllOf(testing::Gt(healthy), testing::Lt(2 * healthy)));
}

TEST_F(Judgement, BlamesAMachineIfAllItsLinksAreSlow) {
  deal(64, 100);
  limit_intake(9, 30);
  EXPECT_THAT(findings(), ElementsAre(StartsWith("slow machine: m9 takes in at most 30 Mbit/s"),
                                      StartsWith("missed window")));
  EXPECT_EQ(verdict(false).json()["machines"][9]["passed"], false);
  EXPECT_EQ(verdict(false).json()["machines"][10]["passed"], true);
}

TEST_F(Judgement, NamesStarvedMachinesFromTheThresholdsOn) {
  deal(64, 100);
  node(1).stolen_per_mille = 100;
  node(2).stolen_per_mille = 330;
  node(3).late_wake_ups = 9;
  node(4).late_wake_ups = 11;
  EXPECT_THAT(findings(), ElementsAre(StartsWith("starved machine: m2 lost 33%"),
                                      StartsWith("starved machine: on m4, 11% of wake-ups")));
}

TEST_F(Judgement, AddsUpTheLinksThatShareANetwork) {
  deal(8, 25, 500);
  node(8).sides[Direction::north].rate_in = rate(1);
  EXPECT_THAT(findings(true), IsEmpty());
}

TEST_F(Judgement, TurnsDownAMachineThatCannotTakeInWhatAnEmulatedJobNeeds) {
  deal(8, 20, 500);
  for (std::size_t number = 24; number < 32; ++number) limit_intake(number, 14);
  EXPECT_THAT(findings(true),
              ElementsAre(StartsWith("too little capacity: m3 took in 112 Mbit/s")));
  EXPECT_EQ(verdict(true).json()["machines"][3]["passed"], false);
}

TEST_F(Judgement, TurnsDownAMachineWithTooLittleCpuForItsNodes) {
  deal(1, 0, 15);
  EXPECT_THAT(findings(true), ElementsAre(StartsWith("too little capacity: the nodes of m0 moved"),
                                          StartsWith("missed window")));
}

}  // namespace
}  // namespace gridcast::check
