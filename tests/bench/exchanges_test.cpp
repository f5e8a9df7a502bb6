// The workload step `exchange`: its peers, its bound and its checks.
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

constexpr const char* kEveryExchange = R"(
  {op = 'exchange', bytes = '8kB', repeat = 2},
  {op = 'exchange', bytes = '8kB', peers = 'fold', skew = 1.0, type = 'f32'},
  {op = 'exchange', bytes = '8B', peers = 'fold', over = 'rows'},
  {op = 'exchange', bytes = '1kB', peers = 'fold', over = 'columns'},
  {op = 'exchange', bytes = '0B'},
  {op = 'exchange', bytes = '40kB', peers = 'all'},
  {op = 'exchange', bytes = '40kB', peers = 'all', skew = 1.5, over = 'rows'})";

// In times that a port takes to send the step's `bytes`, which are 1.28 MB.
double bound_of_exchange(std::string_view grid, std::string_view peers) {
  const std::string step =
      fmt::format("{{op = 'exchange', bytes = '1.28MB', peers = '{}'}}", peers);
  const Result result = rehearse(workload_text(grid, step, "", 1), {.memory = 0});
  EXPECT_TRUE(result.promises_held());
  return result.timesteps.at(0).steps.at(0).bound_seconds * 125e6 / 1.28e6;
}

TEST(exchange_step, is_bound_by_a_port_or_the_middle_or_all_hops) {
  EXPECT_NEAR(bound_of_exchange("shape = '4x4'", "eight"), 4.25, 1e-9);
  EXPECT_NEAR(bound_of_exchange("shape = '4x4', ranks_per_node = 2", "eight"), 8.5, 1e-9);
  EXPECT_NEAR(bound_of_exchange("shape = '2x4'", "fold"), 4.125, 1e-9);
  EXPECT_NEAR(bound_of_exchange("shape = '4x4'", "all"), 15. / 16, 1e-9);
  EXPECT_NEAR(bound_of_exchange("shape = '8x8', wrap = false", "all"), 2, 1e-9);
  EXPECT_NEAR(bound_of_exchange("shape = '8x8', forwarding = 'port'", "all"), 4, 1e-9);
}

TEST(exchange_step, every_kind_of_peers_is_right_on_odd_grids) {
  for (const char* grid : {"shape = '1x1'", "shape = '1x2', ranks_per_node = 2", "shape = '2x1'",
                           "shape = '3x5', wrap = false",
                           "shape = '4x5', dead = [1], cut = [[6, 7]], ranks_per_node = 3"}) {
    const Result result = rehearse(workload_text(grid, kEveryExchange));
    EXPECT_TRUE(result.promises_held()) << grid;
    EXPECT_EQ(result.timesteps.size(), 2U) << grid;
  }
}

TEST(exchange_step, a_restarted_node_goes_on_with_the_digests_of_a_run_without_faults) {
  const char* faults = R"({kind = 'kill', nodes = [2], timestep = 0, after = '1ms'},
                          {kind = 'restart', nodes = [2], timestep = 1})";
  const std::string steps = fmt::format("{}, {{op = 'compute', time = '1s'}}", kEveryExchange);
  const Result struck = rehearse(workload_text("shape = '3x4'", steps, faults, 4));
  EXPECT_TRUE(struck.promises_held());
  EXPECT_EQ(struck.timesteps.at(0).live_nodes, 11U);
  EXPECT_EQ(digests(struck.timesteps.at(3)),
            digests(rehearse(workload_text("shape = '3x4'", steps, "", 4)).timesteps.at(3)));
}

TEST(exchange_step, patterns_outlive_takeovers_with_the_digests_of_a_run_without_faults) {
  const char* faults = R"({kind = 'kill', nodes = [1], timestep = 1, after = '1ms'},
                          {kind = 'kill', nodes = [8], timestep = 2})";
  for (const char* grid : {"shape = '3x4', spares = 'column', ranks_per_node = 2",
                           "shape = '4x4', spares = [2, 5]", "shape = '4x3', spares = 3"}) {
    const Result calm = rehearse(workload_text(grid, kEveryExchange, "", 4));
    const Result struck = rehearse(workload_text(grid, kEveryExchange, faults, 4));
    EXPECT_TRUE(struck.promises_held()) << grid;
    EXPECT_EQ(struck.maps.back().map.holders().moves().size(), 2U) << grid;
    EXPECT_EQ(digests(struck.timesteps.at(3)), digests(calm.timesteps.at(3))) << grid;
  }
}

TEST(exchange_step, a_flipped_bit_in_the_last_message_is_a_wrong_result) {
  const auto run = [](Communicator& on, const Call& call) {
    Outcome outcome = on.run(call);
    if (on.world_rank(on.rank()) == 1 && !call.output.empty()) call.output.back() ^= std::byte{1};
    return outcome;
  };
  const Result result =
      rehearse(workload_text("shape = '3x4'", kEveryExchange, "", 1), {.run = run});
  EXPECT_EQ(result.counters.wrong_results, 7);
}

}  // namespace
}  // namespace gridcast::bench
