// With emulation off, `bandwidth` guides plans and is no limit.
#include "plan/algorithm.hpp"
#include "simulated_job.hpp"

namespace gridcast {
namespace {

constexpr std::size_t kBytes = 8'000'000;
constexpr LinkSpeed kSetting{.bytes_per_second = 1.25e6};
constexpr LinkSpeed kReal{.bytes_per_second = 1.25e9};

// Over each row, or else over the world.
void expect_faster_than_the_setting(sim::Setup setup, Collective collective, bool over_rows) {
  setup.emulated = false;
  setup.speed = kSetting;
  setup.real_speed = kReal;
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    std::optional<Communicator> row = over_rows ? world.split_rows().communicator : std::nullopt;
    Communicator& on = row ? *row : world;
    std::vector<float> mine(kBytes / sizeof(float), 1);
    const Time start = process.now();
    const Outcome outcome = collective == Collective::broadcast ? on.broadcast(mine, on.size() / 2)
                            : collective == Collective::reduce
                                ? on.reduce(mine, mine, Op::sum, on.size() / 2)
                                : on.allreduce(mine, mine, Op::sum);
    EXPECT_TRUE(outcome);
    EXPECT_LT((process.now() - start).count(), kSetting.transmission(kBytes).count() / 10)
        << name(collective) << " by " << outcome.algorithm();
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(LowBandwidth, DoesNotHoldBackTheReduceOfARowWithACut) {
  sim::Setup setup{.first_map = Map({2, 5, false}), .forwarding = Forwarding::port};
  setup.first_map.cut(node_id(0), Direction::east);
  expect_faster_than_the_setting(setup, Collective::reduce, true);
}

TEST(LowBandwidth, HoldsBackNoAlgorithm) {
  for (const Collective collective :
       {Collective::broadcast, Collective::reduce, Collective::allreduce}) {
    for (const std::string_view algorithm : plan::algorithm_names(collective)) {
      sim::Setup setup{.first_map = Map({4, 4}), .forwarding = Forwarding::router};
      setup.algorithms[collective] = algorithm;
      expect_faster_than_the_setting(setup, collective, false);
    }
  }
}

}  // namespace
}  // namespace gridcast
