// With emulation off, where a node sees none of the queues that its packets wait in.
#include <fmt/format.h>

#include "long_sums.hpp"

namespace gridcast::faults {
namespace {

using testing::ElementsAre;
using testing::SizeIs;
using testing::StartsWith;

const SumJob kRealJob{.emulated = false, .elements = 1 << 21, .sums = 3};

SumJob with_setting(double bytes_per_second) {
  SumJob job = kRealJob;
  job.real_speed = std::exchange(job.speed, {.bytes_per_second = bytes_per_second});
  return job;
}

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

TEST(RealLinks, CarryTheirOwnRateWhateverTheSetting) {
  const double bound = 3 * 2 * 15.0 / 16 * (4 << 21) / 12.5e6;
  for (const double setting : {1.25e6, 12.5e6, 125e6}) {
    LongSums run(with_setting(setting));
    run.run();
    EXPECT_GT(seconds(run.end()), bound) << setting;
    EXPECT_LT(seconds(run.end()), 1.25 * bound) << setting;
    EXPECT_THAT(run.maps, SizeIs(1)) << setting;
  }
}

// Padding once held up the first calls for three times as long as they take.
TEST(RealPorts, AreNotTestedForFallingShortOfAGuess) {
  const auto time_with = [](LinkSpeed setting) {
    const SumJob job{.speed = setting,
                     .real_speed = LinkSpeed{.bytes_per_second = 2e6},
                     .emulated = false,
                     .elements = 250'000,
                     .sums = 3};
    LongSums run(job);
    run.run();
    return seconds(run.end());
  };
  EXPECT_LT(time_with({.is_guess = true}), 2 * time_with({.bytes_per_second = 2e6}));
}

// Its neighbours are held to its rate too, so their padding must find what a port can carry.
TEST(RealPort, ThatIsSlowFromTheStartGetsItsTrueShareWithNoBandwidthGiven) {
  LongSums run({.speed = {.is_guess = true}, .emulated = false, .elements = 1 << 22, .sums = 2});
  run.at(0s, [&] { run.simulation.slow_port(node_id(5), 0.02); });
  run.run();
  EXPECT_THAT(run.rates.back(), testing::MatchesRegex("port 5 at [1-3]%"));
}

// A train would have to wait behind the link's backlog, so the backlog itself must be timed.
TEST(RealLinks, ThatAreSlowAreMeasuredByTheirBacklog) {
  const std::size_t digest = Calm(kRealJob).digest;
  for (const int percent : {10, 30, 70}) {
    LongSums run(kRealJob);
    run.at(500ms, [&] { run.simulation.slow(link(5, 6), percent / 100.0); });
    run.run();
    EXPECT_EQ(run.expect_only_delays(), digest);
    ASSERT_THAT(run.rates, ElementsAre("", fmt::format("link 5-6 at {}%", percent)));
    EXPECT_LT(run.maps.at(Epoch{2}), 2500ms);
  }
}

TEST(RealLinks, AreMeasuredAgainstEachOtherIfTheSettingIsWrong) {
  for (const double setting : {1.25e6, 125e6}) {
    LongSums run(with_setting(setting));
    run.at(500ms, [&] { run.simulation.slow(link(5, 6), 0.25); });
    run.run();
    EXPECT_THAT(run.rates, ElementsAre("", "link 5-6 at 20%")) << setting;
  }
}

// A cut link's bytes are never acknowledged, which used to hold its node to the setting.
TEST(RealLinks, CostNoMoreWhenCutIfTheSettingIsTooLow) {
  const auto time_with = [](double setting) {
    LongSums run(with_setting(setting));
    run.at(1500ms, [&] { run.simulation.cut(link(5, 6)); });
    run.run();
    return seconds(run.end());
  };
  EXPECT_LT(time_with(1.25e6), 1.03 * time_with(12.5e6));
}

// Its windows are longer, and the map would wait behind the whole of one.
TEST(RealLinks, ThatAreSlowAreMappedAsSoonIfTheSettingIsTooHigh) {
  const auto mapped_at = [](double setting) {
    LongSums run(with_setting(setting));
    run.at(1500ms, [&] { run.simulation.slow(link(5, 6), 0.1); });
    run.run();
    return seconds(run.maps.at(Epoch{2}));
  };
  EXPECT_LT(mapped_at(125e6), mapped_at(12.5e6) + 0.3);
}

TEST(RealLinks, KeepTheirShareUntilTheyCanCarryMore) {
  SumJob job = kRealJob;
  job.sums = 13;
  LongSums run(job);
  run.at(500ms, [&] { run.simulation.slow(link(5, 6), 0.2); });
  run.at(9s, [&] { run.simulation.heal(link(5, 6)); });
  run.run();
  ASSERT_THAT(run.rates, ElementsAre("", "link 5-6 at 20%", ""));
  EXPECT_GT(run.maps.at(Epoch{3}), 9s);
}

// A link is found to carry 100 kB/s. It then gets this share of 1 MB/s, and a message of 500 kB.
bool is_dropped_under_a_later_message(double later_share) {
  LongSums run({.speed = {.bytes_per_second = 1e6}, .emulated = false, .elements = 1 << 17});
  bool is_dropped = false;
  run.simulation.observe([&](NodeId /*node*/, const Event& event) {
    is_dropped |= event.kind == EventKind::link_down;
  });
  run.at(100ms, [&] { run.simulation.slow(link(5, 6), 0.1); });
  run.run([&](Communicator& world, sim::Process& /*process*/) {
    run.sum(world);
    std::vector<char> message(500'000);
    if (world.rank() == 5) {
      EXPECT_EQ(run.rates.back(), "link 5-6 at 10%");
      EXPECT_FALSE(is_dropped);
      run.simulation.slow(link(5, 6), later_share);
      EXPECT_TRUE(world.send(std::span(message), 6));
    } else if (world.rank() == 6) {
      EXPECT_TRUE(world.receive(std::span(message), 5));
    }
    EXPECT_TRUE(world.barrier());
  });
  return is_dropped;
}

TEST(RealLinks, AreGivenUpForABacklogOnlyAtTheirPresentRate) {
  EXPECT_TRUE(is_dropped_under_a_later_message(0.1));
  for (const double share : {0.2, 0.3, 0.4})
    EXPECT_FALSE(is_dropped_under_a_later_message(share)) << share;
}

// A window of data takes longer than the suspicion timeout, and acknowledgements wait behind it.
TEST(RealLinks, ThatCrawlLoseNoNodeWhileDataStillComes) {
  const SumJob job{.shape = {1, 3, false},
                   .speed = {.bytes_per_second = 2e6},
                   .emulated = false,
                   .elements = 1 << 18};
  LongSums run(job);
  run.at(10ms, [&] { run.simulation.slow(link(0, 1), 0.01); });
  run.run();
  EXPECT_EQ(run.expect_only_delays(), Calm(job).digest);
}

TEST(RealLinks, AreNotBlamedForASlowPort) {
  for (const double share : {0.5, 0.2}) {
    LongSums run(kRealJob);
    run.at(100ms, [&] { run.simulation.slow_port(node_id(5), share); });
    run.run();
    EXPECT_GT(seconds(run.end()), 3.5 / share);
    EXPECT_EQ(run.convictions, 0) << share;
    EXPECT_THAT(run.rates, ElementsAre("", StartsWith("port 5 at"))) << share;
  }
}

TEST(RealLinks, ThatAreAllSlowAreNotTakenForASlowPort) {
  LongSums run(kRealJob);
  run.at(500ms, [&] {
    for (const int neighbour : {1, 4, 6, 9}) run.simulation.slow(link(5, neighbour), 0.5);
  });
  run.run();
  EXPECT_EQ(run.rates.back(), "link 4-5 at 50%, link 5-6 at 50%");  // The other two keep up.
}

TEST(RealPort, GetsItsFullShareBackOnceItCarriesMore) {
  SumJob job = kRealJob;
  job.sums = 8;
  LongSums run(job);
  run.at(500ms, [&] { run.simulation.slow_port(node_id(5), 0.4); });
  run.at(9s, [&] { run.simulation.slow_port(node_id(5), 1); });
  run.run();
  EXPECT_THAT(run.rates, ElementsAre("", "port 5 at 40%", ""));
}

TEST(RealPort, GetsItBackTooIfTheJobNoLongerFillsIt) {
  LongSums run(kRealJob);
  run.at(500ms, [&] { run.simulation.slow_port(node_id(5), 0.4); });
  run.run([&](Communicator& world, sim::Process& process) {
    while (world.successes() < 3) run.sum(world);
    run.simulation.slow_port(node_id(5), 1);
    process.sleep(70s);
    EXPECT_TRUE(world.barrier());
  });
  EXPECT_THAT(run.rates, ElementsAre("", "port 5 at 40%", ""));
}

TEST(RealLinks, AreNotBlamedForNodesThatKeepStopping) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    LongSums run(kRealJob);
    sim::Random random(seed);
    for (Duration moment = 50ms; moment < 8s; moment += 60ms) {
      run.at(moment, [&] {
        const std::size_t node = random.percent(50) ? 5 : random.below(16);
        run.simulation.pause(node_id(node), random.up_to(200ms));
      });
    }
    run.run();
    EXPECT_THAT(run.maps, SizeIs(1)) << seed;
  }
}

// Nodes 5 and 6 share machines with their neighbours to the north, or else each node has its own.
// Either way, link 5-6 lies between two machines.
class SharedNetwork : public testing::TestWithParam<bool> {
 protected:
  static SumJob job() {
    SumJob job = kRealJob;
    std::vector<std::uint16_t> machines(job.shape.size());
    std::iota(machines.begin(), machines.end(), 0);
    if (GetParam()) std::tie(machines[5], machines[6]) = std::pair(machines[1], machines[2]);
    job.placement = Placement(machines);
    return job;
  }
};

TEST_P(SharedNetwork, ExcusesASlowConnection) {
  LongSums run(job());
  run.at(100ms, [&] { run.simulation.slow(link(5, 6), 0.1); });
  run.run();
  EXPECT_EQ(run.convictions == 0, GetParam());
}

TEST_P(SharedNetwork, ExcusesAConnectionThatKeepsStalling) {
  LongSums run(job());
  for (Duration moment = 100ms; moment < 4s; moment += 300ms) {
    run.at(moment, [&] { run.simulation.stall_connection(link(5, 6), 200ms); });
  }
  run.run();
  EXPECT_EQ(run.convictions == 0, GetParam());
}

INSTANTIATE_TEST_SUITE_P(, SharedNetwork, testing::Bool(),
                         [](const auto& info) { return info.param ? "shared" : "own"; });

}  // namespace
}  // namespace gridcast::faults
