// `gridcast bench` on real processes.
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "os/read_text.hpp"
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class BenchCommand : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directories(folder_); }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  int run(const std::string& arguments, const std::string& workload = "") const {
    std::ofstream(folder_ / "w.toml") << workload;
    const std::string command = fmt::format("cd {} && {} bench {} --json r.json >output 2>&1",
                                            folder_.string(), GRIDCAST_COMMAND, arguments);
    return WEXITSTATUS(std::system(command.c_str()));
  }
  void write(const char* name, const char* text) const { std::ofstream(folder_ / name) << text; }
  std::string output() const { return os::read_text(folder_ / "output"); }
  json result() const { return json::parse(os::read_text(folder_ / "r.json")); }

 private:
  std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / fmt::format("gridcast-bench-test-{}", getpid());
};

TEST_F(BenchCommand, PrintsThePlacementAndScalesTheMachinesRate) {
  ASSERT_EQ(run(WORKLOADS "/stratus-forge.toml --grid 2x3 --scale 100 --timesteps 1 "
                          "--placement 0:3,1:3 --machine-bandwidth 300MB/s"),
            0)
      << output();
  EXPECT_THAT(output(), HasSubstr("2 machines of 3 MB/s: --placement rows"));
  EXPECT_EQ(result()["workload"]["grid"]["placement"], "rows");
  EXPECT_EQ(result()["workload"]["grid"]["machine_bytes_per_second"], 3e6);
}

TEST_F(BenchCommand, WritesEveryFieldOfTheFormat) {
  ASSERT_EQ(run(WORKLOADS "/stratus-forge.toml --grid 2x3 --scale 100 --timesteps 1"), 0)
      << output();
  const json all = result();
  for (const char* field :
       {"nodes", "processes", "machines", "scale", "simulated", "transport", "wrong_results",
        "split_outcomes", "order_violations", "evicted", "link_conflicts", "max_flows_per_link",
        "relayed_bytes", "missed_windows", "recoveries", "peak_node_rss_bytes", "cpu_seconds"}) {
    EXPECT_TRUE(all.contains(field)) << field;
  }
  const json& timestep = all.at("timesteps").at(0);
  EXPECT_GE(timestep.at("seconds"), timestep.at("bound_seconds"));
  EXPECT_EQ(timestep.at("live_nodes"), 6);
  EXPECT_EQ(timestep.at("epoch"), 1);
  for (const char* field : {"op", "algorithm", "seconds", "bound_seconds", "failures", "digest"}) {
    EXPECT_FALSE(timestep.at("steps").at(3).at(field).is_null()) << field;
  }
  EXPECT_GT(all.at("peak_node_rss_bytes"), 5'120'000);
}

TEST_F(BenchCommand, LeavesAddressesRandomizedIfAsked) {
  const std::string text = workload_text("shape = '1x1'", "{op = 'barrier'}");
  write("wrap", "echo \"personality $(cat /proc/self/personality)\" >&2; exec \"$@\"");
  ASSERT_EQ(run("w.toml --randomize-addresses --wrapper 'sh wrap'", text), 0) << output();
  EXPECT_THAT(output(), HasSubstr("personality 00000000"));
}

TEST_F(BenchCommand, ClaimsNoCountOfConflictsWithEmulationOff) {
  const std::string text = workload_text("shape = '2x2'", "{op = 'broadcast', bytes = '1MB'}");
  ASSERT_EQ(run("w.toml --emulate false", text), 0) << output();
  EXPECT_THAT(output(), HasSubstr("link conflicts: not measured"));
  EXPECT_TRUE(result().at("link_conflicts").is_null());
  EXPECT_TRUE(result().at("max_flows_per_link").is_null());
  EXPECT_TRUE(result().at("links").at(0).at("conflicts").is_null());

  ASSERT_EQ(run("--op allreduce -b 8 -e 8 --grid 2x2 --emulate false"), 0) << output();
  EXPECT_THAT(output(), HasSubstr("not measured"));
}

TEST_F(BenchCommand, GivesTheSameBitsOnProcessesAsInASimulation) {
  const std::string text = workload_text("shape = '2x3', ranks_per_node = 2", kEveryCollective);
  ASSERT_EQ(run("w.toml", text), 0) << output();
  const json steps = result().at("timesteps").at(1).at("steps");
  const std::vector<std::uint64_t> simulated = digests(rehearse(text).timesteps.at(1));
  for (std::size_t at = 0; at < simulated.size(); ++at) {
    EXPECT_EQ(steps.at(at).at("digest"), fmt::format("{:016x}", simulated[at]));
  }
}

TEST_F(BenchCommand, GoesOnWithoutAKilledRoot) {
  const std::string text =
      workload_text("shape = '3x3', bandwidth = '1MB/s'", "{op = 'broadcast', bytes = '2MB'}",
                    "{kind = 'kill', timestep = 0, after = '100ms', nodes = [0]}");
  ASSERT_EQ(run("w.toml", text), 0) << output();
  EXPECT_EQ(result().at("timesteps").at(1).at("live_nodes"), 8);
  EXPECT_EQ(result().at("recoveries").at(0).at("cause"), "kill");
}

TEST_F(BenchCommand, ExitsWithOneOnAHang) {
  const std::string text = workload_text("shape = '1x2'", "{op = 'compute', time = '2s'}",
                                         "{kind = 'kill', timestep = 0, nodes = [0]}");
  EXPECT_EQ(run("w.toml --hang-timeout 3s", text), 1);
  EXPECT_THAT(output(), HasSubstr("hang"));
}

TEST_F(BenchCommand, ExitsWithTwoOnBadInput) {
  const std::string good = workload_text("shape = '2x2'", "{op = 'broadcast', bytes = '8B'}");
  for (const char* arguments :
       {"", "missing.toml", "w.toml --scale 0", "w.toml --timesteps 0", "w.toml --grid 3",
        "w.toml --algorithm broadcast=quick", "w.toml --algorithm naive", "--op reduce -r 16"}) {
    EXPECT_EQ(run(arguments, good), 2) << arguments;
  }
  EXPECT_EQ(run("w.toml", workload_text("shape = '8x8'", "{op = 'allreduce', bytes = '9000GB'}")),
            2);
  EXPECT_THAT(output(), HasSubstr("would fit"));
}

TEST_F(BenchCommand, SweepsSizesInAndOutOfPlace) {
  ASSERT_EQ(run("--op allgather -b 8 -e 4K -f 8 --grid 2x2"), 0) << output();
  EXPECT_THAT(output(), testing::ContainsRegex("busbw.*\n +8 +1 .*\n +64 .*\n +512 .*\n +4096 "));
  EXPECT_THAT(output(), HasSubstr("0 OK"));
}

}  // namespace
}  // namespace gridcast::bench
