// The workload keys `batch` and `loop`.
#include <sstream>

#include "history/checker.hpp"
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

constexpr const char* kSolver = R"(
  {op = 'loop', repeat = 20, steps = [{op = 'halo', bytes = '80B'},
                                      {op = 'allreduce', bytes = '8B', in_place = true, repeat = 2}]},
  {op = 'compute', time = '1ms'},
  {op = 'exchange', bytes = '8kB', repeat = 2},
  {op = 'broadcast', bytes = '2MB', root = 'rotate'})";

std::string in_batches(const std::string& workload) { return "batch = true\n" + workload; }

TEST(loops, make_their_steps_in_turn) {
  const BenchConfig config = produce(workload_text("shape = '2x2'", kSolver));
  std::vector<std::pair<int, int>> calls;
  for (const workload::CallIndex& call : config.script.part(0).call_indices(0))
    calls.emplace_back(call.step, call.repeat);
  ASSERT_EQ(calls.size(), 64U);
  calls.resize(5);
  EXPECT_EQ(calls, (decltype(calls){{0, 0}, {1, 0}, {1, 1}, {0, 1}, {1, 2}}));
}

TEST(batches, are_held_to_a_bound_of_their_own) {
  for (const auto& [steps, bound] : std::map<std::string, double>{
           {"{op = 'broadcast', bytes = '8B', repeat = 10}", 4 * 20e-6},
           {"{op = 'allreduce', bytes = '8B', repeat = 10}", 10 * 4 * 20e-6},
           {"{op = 'broadcast', bytes = '1MB', root = 'rotate', repeat = 4}",
            4 * 8e-3 * 15 / 16}}) {
    Result result = rehearse(in_batches(workload_text("shape = '4x4'", steps)));
    TimestepResult& timestep = result.timesteps.at(0);
    EXPECT_NEAR(timestep.batch_bound_seconds.value(), bound, 1e-9) << steps;
    EXPECT_TRUE(result.promises_held()) << steps;
    timestep.seconds = 0.9 * bound;
    EXPECT_FALSE(result.promises_held()) << steps;
  }
}

TEST(loops, and_batches_that_make_no_sense_are_refused) {
  for (const auto& [steps, why] : std::map<std::string, std::string>{
           {"{op = 'loop'}", "at least one step"},
           {"{op = 'loop', bytes = '8B', steps = [{op = 'barrier'}]}", "not for the loop"},
           {"{op = 'loop', steps = [{op = 'loop'}]}", "cannot hold another"},
           {"{op = 'barrier', steps = []}", "only for a loop"},
           {"{op = 'barrier', over = 'rows'}", "one communicator"}}) {
    const std::string text = in_batches(workload_text("shape = '2x2'", steps));
    EXPECT_THAT([&] { produce(text); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(why)));
  }
}

TEST(batches, give_the_same_bits_sooner_and_bound_a_halo_by_one_hop) {
  const std::string text = workload_text("shape = '6x6', ranks_per_node = 2", kSolver);
  const Result apart = rehearse(text);
  const Result batched = rehearse(in_batches(text));
  ASSERT_TRUE(apart.promises_held() && batched.promises_held());
  const TimestepResult& timestep = batched.timesteps.at(1);
  EXPECT_EQ(digests(timestep), digests(apart.timesteps.at(1)));
  EXPECT_LT(timestep.seconds, apart.timesteps.at(1).seconds);
  EXPECT_NEAR(timestep.steps[0].bound_seconds, 20 * 20e-6, 1e-9);
  EXPECT_NEAR(timestep.of_loop({0, 2}).bound_seconds, (20 + 40 * 6) * 20e-6, 1e-9);
}

TEST(batches, are_redone_after_a_death_and_a_return_and_leave_a_sound_history) {
  BenchConfig config = produce(in_batches(workload_text("shape = '3x4'", kSolver, R"(
      {kind = 'kill', timestep = 1, after = '2ms', nodes = [5]},
      {kind = 'restart', timestep = 2, nodes = [5]},
      {kind = 'cut', timestep = 3, after = '1ms', links = [[0, 1]]})",
                                                        6)));
  std::stringstream history;
  config.script.keeps_history = true;
  config.history = &history;
  const Result result = run_simulated(config, {});
  EXPECT_TRUE(result.promises_held());
  ASSERT_EQ(result.timesteps.size(), 6U);
  EXPECT_EQ(result.timesteps[1].steps.back().failures, 1U);
  EXPECT_EQ(result.timesteps[5].live_nodes, 12U);
  history::Checker checker;
  for (std::string line; std::getline(history, line);) checker.read(line);
  for (const history::Breach& breach : checker.breaches()) ADD_FAILURE() << breach.describe();
}

}  // namespace
}  // namespace gridcast::bench
