#include "bench/fit.hpp"
#include "os/read_text.hpp"
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;

std::string refusal(const std::function<void()>& action) {
  try {
    action();
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
  return "accepted";
}

std::string refusal(const std::string& text, const workload::Overrides& overrides = {}) {
  return refusal([&] { workload::parse_workload(text, "test.toml", overrides); });
}

workload::Workload main_job(std::size_t scale) {
  return workload::read_workload(WORKLOADS "/stratus-forge.toml", {.scale = scale});
}

TEST(Workload, ScaleDividesSizesAndBandwidthButNotLatency) {
  const workload::Workload workload = main_job(10);
  EXPECT_EQ(workload.steps.at(0).bytes(), 25'600'000);
  EXPECT_EQ(workload.speed, (LinkSpeed{12.5e6, 20us}));
}

TEST(Workload, SizesRoundDownToWholeElementsAndNeverToNothing) {
  const workload::Workload workload = workload::parse_workload(
      workload_text("shape = '2x2'",
                    "{op = 'reduce', bytes = '8B'}, {op = 'halo', bytes = '239B'}"),
      "", {.scale = 10});
  EXPECT_EQ(workload.steps.at(0).bytes(), 8);
  EXPECT_EQ(workload.steps.at(1).bytes(), 16);
}

TEST(Workload, FaultsBeyondTheLastTimestepAreDroppedWithANotice) {
  const workload::Workload workload =
      workload::read_workload(WORKLOADS "/faults.toml", {.timesteps = 5});
  EXPECT_EQ(workload.faults.size(), 2);
  EXPECT_EQ(workload.notices.size(), 2);
}

TEST(Workload, ANodeThatAnOverriddenGridLacksIsAnError) {
  EXPECT_THAT(refusal(os::read_text(WORKLOADS "/faults.toml"), {.settings = {{"grid", "4x8"}}}),
              HasSubstr("has no node 400"));
}

TEST(Workload, ErrorsNameTheirLine) {
  const std::string barrier = "{op = 'barrier'}";
  const std::string grid = "shape = '3x3'";
  const std::tuple<std::string, const char*, const char*> cases[] = {
      {"name = 'x'\nseed = = 1", ":2:", ""},
      {"name = 'x'\nseed = 1\n", ":1:", "needs `timesteps`"},
      {workload_text(grid, barrier) + "colour = 1", ":7:", "unknown key `colour`"},
      {workload_text("shape = '0x3'", barrier), ":4:", "ROWSxCOLUMNS"},
      {workload_text(grid + ", cut = [[0, 4]]", barrier), ":4:", "no link between"},
      {workload_text("shape = '1x3', wrap = false, dead = [1]", barrier), ":4:", "not connected"},
      {workload_text(grid, "{op = 'sum'}"), ":5:", "none of broadcast"},
      {workload_text(grid, "{op = 'gather'}"), ":5:", "needs `bytes`"},
      {workload_text(grid, "{op = 'gather', bytes = '1 mile'}"), ":5:", "1 mile"},
      {workload_text(grid, "{op = 'reduce', bytes = '8B', root = 3, over = 'rows'}"),
       ":5:", "root"},
      {workload_text(grid, barrier, "{kind = 'pause', timestep = 0, nodes = [1]}"),
       ":6:", "duration"},
      {workload_text(grid, barrier, "{kind = 'cut', timestep = 0, nodes = [1]}"), ":6:", "links"},
  };
  for (const auto& [text, line, why] : cases) {
    EXPECT_THAT(refusal(text), AllOf(HasSubstr(std::string("test.toml") + line), HasSubstr(why)));
  }
}

TEST(Fit, AJobTooLargeIsRefusedWithAScaleThatWouldFit) {
  const MachineResources machine{24'000'000'000, 2};
  EXPECT_THAT(refusal([&] { check_memory(main_job, 1, 1024, machine); }),
              HasSubstr("--scale 50 would fit"));
  EXPECT_NO_THROW(check_memory(main_job, 50, 1024, machine));
}

TEST(Fit, FewCoresCallForALargerScale) {
  EXPECT_EQ(fitting_scale(main_job, {120'000'000'000, 32}), 10);
  EXPECT_EQ(fitting_scale(main_job, {24'000'000'000, 2}), 200);
}

TEST(Script, TheMainJobsStepsRunBackToBackAtAnyScale) {
  for (const std::size_t scale : {1, 10, 1000}) {
    EXPECT_EQ(workload::write_script(main_job(scale)).parts.size(), 1);
  }
}

TEST(Script, ManyShortRepeatsTakeNoMoreMemoryThanAFew) {
  const auto memory = [](int repeats) {
    const BenchConfig config = produce(workload_text(
        "shape = '2x2'", fmt::format("{{op = 'allreduce', bytes = '8B', repeat = {}}}", repeats)));
    EXPECT_LT(to_line(config.script).size(), 100);
    return workload::buffer_bytes(config.workload, config.script, 1);
  };
  EXPECT_EQ(memory(100'000'000), memory(10'000));
}

TEST(Script, ManyLargeRepeatsStayWithinANodesMemory) {
  const BenchConfig config =
      produce(workload_text("shape = '2x2'", "{op = 'allreduce', bytes = '128MB', repeat = 50}"));
  EXPECT_LT(buffer_bytes(config.workload, config.script, 1), 2'000'000'000);
  std::size_t call_indices = 0;
  for (const workload::Part& part : config.script.parts)
    call_indices += part.call_indices(0).size();
  EXPECT_EQ(call_indices, 50);
}

}  // namespace
}  // namespace gridcast::bench
