// One node's real port slows down in the middle of a job. It must be named, nothing healthy may be
// blamed, and it must keep its links.
#include <fmt/format.h>

#include "scenario.hpp"

namespace gridcast::faults {
namespace {

constexpr NodeId kSlowNode{2};

struct SlowPortCase {
  const char* name = "";
  Shape shape{4, 4};
  double setting = 5e6;  // In bytes a second, as is the next.
  double real_rate = setting;
  std::size_t cells = 300'000;
  int timesteps = 3;
  double inward = 1;
  double outward = 1;
  Duration from{};
  bool merges_wake_ups = false;
  bool setting_is_guess = false;
};

class ASlowPort : public testing::TestWithParam<SlowPortCase> {
 protected:
  static void run_timesteps(sim::Process& process) {
    Communicator world = process.join();
    std::vector<double> forcing(2 * GetParam().cells);
    std::vector<double> field(GetParam().cells);
    for (int timestep = 0; timestep < GetParam().timesteps; ++timestep) {
      ASSERT_TRUE(world.broadcast(std::span(forcing), 0));
      ASSERT_TRUE(world.allreduce(std::span(field), std::span(field), Op::sum));
    }
  }
};

TEST_P(ASlowPort, IsNamedAloneAndKeepsItsLinks) {
  const SlowPortCase& job = GetParam();
  sim::Simulation simulation(
      {.first_map = Map(job.shape),
       .emulated = false,
       .speed = {.bytes_per_second = job.setting, .is_guess = job.setting_is_guess},
       .real_speed = LinkSpeed{.bytes_per_second = job.real_rate},
       .merges_wake_ups = job.merges_wake_ups,
       .patience = 2000s},
      run_timesteps);
  bool is_named = false;
  std::set<std::string> wrongs;
  simulation.observe([&](NodeId node, const Event& event) {
    if (event.kind == EventKind::link_down || event.kind == EventKind::link_distrusted) {
      wrongs.insert(fmt::format("node {} blamed its link to {}", index(node), event.subject));
    }
    if (event.kind != EventKind::installed) return;
    Rates rates = simulation.status(node).value_or(engine::Status()).rates;
    is_named |= rates.of(kSlowNode) < Share::full;
    rates.set(kSlowNode, Share::full);
    if (!rates.all_full()) wrongs.insert(rates.describe());
  });
  simulation.after(job.from, [&] { simulation.slow_port(kSlowNode, job.inward, job.outward); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_TRUE(is_named);
  EXPECT_THAT(wrongs, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    , ASlowPort,
    testing::ValuesIn(std::vector<SlowPortCase>{
        // A neighbour's intake fell during its own test, since the job's data ebbed.
        {.name = "inward",
         .setting = 125e6,
         .real_rate = 12.5e6,
         .inward = 0.1,
         .from = 900ms,
         .merges_wake_ups = true},
        {.name = "both_ways",
         .setting = 125e6,
         .cells = 1'000'000,
         .inward = 0.1,
         .outward = 0.1,
         .from = 61'440us,
         .merges_wake_ups = true},
        // No port has yet been seen to be faster.
        {.name = "from_the_start_with_no_bandwidth_given",
         .setting = 125e6,
         .real_rate = 12.5e6,
         .cells = 780'000,
         .timesteps = 2,
         .inward = 0.1,
         .outward = 0.1,
         .setting_is_guess = true},
        // Its links' packets wait behind each other, which was taken for stalls.
        {.name = "outward", .outward = 0.1, .from = 1620ms},
        // The root's port is full too, but at its rate.
        {.name = "outward_beside_the_root", .shape = {3, 3}, .outward = 0.1, .from = 2100ms},
        // Its neighbours all wait for it, so that it hears nothing in the middle of its test.
        {.name = "outward_and_hearing_little",
         .shape = {3, 3},
         .setting = 50e6,
         .real_rate = 5e6,
         .cells = 200'000,
         .outward = 0.03,
         .from = 500ms},
        // One neighbour's data holds the others' hellos up for longer than the timeout.
        {.name = "crawling_inward",
         .setting = 125e6,
         .real_rate = 12.5e6,
         .timesteps = 1,
         .inward = 0.01,
         .from = 135ms,
         .merges_wake_ups = true},
        {.name = "crawling_both_ways",
         .setting = 125e6,
         .real_rate = 12.5e6,
         .timesteps = 1,
         .inward = 0.01,
         .outward = 0.01,
         .from = 233ms,
         .merges_wake_ups = true},
    }),
    [](const auto& info) { return info.param.name; });

// Its links are backed up, so it says few hellos, and its neighbours tell it that they hear
// nothing.
TEST(APortThatTakesInAFewKilobytes, KeepsItsLinks) {
  for (const Duration from : {90ms, 100ms}) {
    const sim::Setup setup{.first_map = Map({3, 3, false}),
                           .emulated = false,
                           .speed = {.bytes_per_second = 50e6},
                           .real_speed = LinkSpeed{.bytes_per_second = 5e6},
                           .patience = 5000s};
    sim::Simulation simulation(setup, [](sim::Process& process) {
      Communicator world = process.join();
      std::vector<double> forcing(60'000);
      std::vector<double> field(30'000);
      for (int timestep = 0; timestep < 2; ++timestep) {
        ASSERT_TRUE(world.broadcast(std::span(forcing), 0));
        ASSERT_TRUE(world.allreduce(std::span(field), std::span(field), Op::sum));
      }
    });
    int falls = 0;
    simulation.observe([&](NodeId /*node*/, const Event& event) {
      falls += event.kind == EventKind::link_down ? 1 : 0;
    });
    simulation.after(from, [&] { simulation.slow_port(kSlowNode, 0.0005, 1); });
    EXPECT_EQ(simulation.run(), std::nullopt);
    EXPECT_EQ(falls, 0) << "slow from " << from / 1ms << " ms";
  }
}

TEST(AFarSlowerLink, IsFoundBesideASlowPort) {
  const sim::Setup setup{
      .first_map = Map({3, 4, false}), .emulated = false, .speed = {.bytes_per_second = 5e6}};
  sim::Simulation simulation(setup, [](sim::Process& process) {
    Communicator world = process.join();
    std::vector<double> forcing(400'000);
    for (int timestep = 0; timestep < 10; ++timestep)
      ASSERT_TRUE(world.broadcast(std::span(forcing), 0));
  });
  bool is_found = false;
  simulation.observe([&](NodeId node, const Event& event) {
    if (event.kind != EventKind::installed) return;
    is_found |=
        simulation.status(node).value_or(engine::Status()).rates.of(link(5, 6)) < Share::full;
  });
  simulation.after(300ms, [&] {
    simulation.slow(link(5, 6), 0.03);
    simulation.slow_port(node_id(6), 0.5);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_TRUE(is_found);
}

// The corner's last link falls silent, while hellos still come over one that works only inward.
TEST(AJammedPort, IsNoExcuseForANodeThatIsCutOff) {
  std::optional<Error> error;
  const sim::Setup setup{
      .first_map = Map({3, 3, false}), .emulated = false, .timeouts = {.isolation = 5s}};
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    process.sleep(process.rank() == 0 ? 10s : 30s);
    if (process.rank() == 0) error = world.barrier().error();
  });
  simulation.after(1s, [&] { simulation.cut(link(0, 1), true); });
  simulation.after(10s, [&] { simulation.cut(link(0, 3)); });
  simulation.after(20s, [&] { simulation.stop(); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(error, Error::isolated);
}

}  // namespace
}  // namespace gridcast::faults
