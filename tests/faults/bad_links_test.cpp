// Links that are up, but slow or lossy.
#include <fmt/format.h>

#include "long_sums.hpp"

namespace gridcast::faults {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class BadLink : public testing::TestWithParam<LinkHealth> {
 protected:
  static void spoil(LongSums& run, Link link) {
    run.at(100ms, [&run, link] {
      if (GetParam() == LinkHealth::slow) return run.simulation.slow(link, 0.1);
      run.simulation.corrupt(link, 0.02);
    });
  }

  // What the two ends say of the link from `west` to the east.
  static std::vector<Statistics::Link> ends_of(const LongSums& run, Rank west) {
    return {run.statistics.at(west).links[index(Direction::east)],
            run.statistics.at(west + 1).links[index(Direction::west)]};
  }
  static auto is_named() { return Contains(testing::Field(&Statistics::Link::health, GetParam())); }
  static std::string rated(std::string_view link) {
    return fmt::format("link {} at {}%", link, GetParam() == LinkHealth::slow ? 10 : 90);
  }
};

TEST_P(BadLink, GetsItsShareInOneMapAndIsNamed) {
  const SumJob job{.sums = 10};
  const Calm calm(job);
  LongSums run(job);
  spoil(run, link(5, 6));
  run.run();
  EXPECT_EQ(run.expect_only_delays(), calm.digest);
  EXPECT_THAT(run.maps, SizeIs(2));
  EXPECT_LT(run.end(), calm.time + 2s);
  EXPECT_THAT(run.rates, ElementsAre("", rated("5-6")));
  EXPECT_THAT(ends_of(run, 5), is_named());
  for (const Statistics::Link& end : ends_of(run, 5)) {
    if (end.health != LinkHealth::slow) continue;
    EXPECT_NEAR(end.slow_bytes_per_second / job.speed.bytes_per_second, 0.1, 0.03);
  }
}

TEST_P(BadLink, KeepsItsShareWhileItIsBadAndGetsAllBackWhenItIsWell) {
  const SumJob job{.speed = {.bytes_per_second = 1.25e6}, .elements = 1 << 17, .sums = 75};
  LongSums run(job);
  spoil(run, link(5, 6));
  std::uint64_t carried = 0;
  run.at(20s, [&] {
    EXPECT_THAT(run.rates, ElementsAre("", rated("5-6")));
    carried = run.status(5).neighbours.at(0).sent.data_bytes;
    run.simulation.heal(link(5, 6));
  });
  run.run();
  run.expect_only_delays();
  EXPECT_THAT(run.statistics[0].cut_links, IsEmpty());
  EXPECT_THAT(run.rates, ElementsAre("", rated("5-6"), ""));
  EXPECT_THAT(ends_of(run, 5),
              testing::Each(testing::Field(&Statistics::Link::health, LinkHealth::good)));
  EXPECT_GT(ends_of(run, 5).front().data_bytes, carried);
}

TEST_P(BadLink, IsKeptWhereItIsTheOnlyWay) {
  const SumJob job{.shape = {1, 4, false}, .sums = 10};
  LongSums run(job);
  spoil(run, link(1, 2));
  run.run();
  EXPECT_EQ(run.expect_only_delays(), Calm(job).digest);
  EXPECT_THAT(run.rates, ElementsAre("", rated("1-2")));
}

TEST_P(BadLink, IsUsedOnceItIsTheOnlyWay) {
  const SumJob job{.shape = {1, 4}, .sums = 15};
  LongSums run(job);
  spoil(run, link(1, 2));
  run.at(3s, [&] {
    EXPECT_EQ(run.status(0).rates.describe(), rated("1-2"));
    run.simulation.cut(link(3, 0));
  });
  run.run();
  EXPECT_EQ(run.expect_only_delays(), Calm(job).digest);
  EXPECT_THAT(run.statistics[0].cut_links, ElementsAre(testing::UnorderedElementsAre(0, 3)));
  EXPECT_THAT(run.maps, SizeIs(3));
}

INSTANTIATE_TEST_SUITE_P(, BadLink, testing::Values(LinkHealth::slow, LinkHealth::lossy),
                         [](const auto& info) {
                           return info.param == LinkHealth::slow ? "slow" : "lossy";
                         });

TEST(IdleLink, ThatIsCutIsLeftOutInSixTenthsOfASecond) {
  for (Duration moment = 1s; moment < 1200ms; moment += 25ms) {
    for (const bool one_way : {false, true}) {
      LongSums run({});
      run.at(moment, [&] { run.simulation.cut(link(5, 6), one_way); });
      run.at(moment + 600ms, [&] { EXPECT_THAT(run.status(0).cuts, ElementsAre(link(5, 6))); });
      run.run([](Communicator& /*world*/, sim::Process& process) { process.sleep(3s); });
    }
  }
}

// Only the end that hears a gap counts three losses, and the last one takes its hello with it.
TEST(LossyLink, ThatOnlyOneEndDistrustsSetsOffNoStormOfMaps) {
  for (const Link& way : {link(5, 6), link(6, 5)}) {
    const Link back(way.second, way.first);
    LongSums run({.sums = 5});
    run.at(100ms, [&] { run.simulation.cut(way, true); });
    run.at(150ms, [&] { run.simulation.heal(way); });
    run.at(600ms, [&] {
      run.simulation.cut(way);
      run.simulation.reset(back);
    });
    run.at(630ms, [&] { run.simulation.heal(way); });
    run.at(650ms, [&] { run.simulation.reset(back); });
    run.run();
    run.expect_only_delays();
    EXPECT_EQ(run.convictions, 1);
    EXPECT_THAT(run.maps, SizeIs(2));
  }
}

// Data waits long for its acknowledgement on a starved host, and none of that is the link's doing.
TEST(LossyLink, KeepsItsShareWhenItsNodesAreStarved) {
  LongSums run({.shape = {1, 3, false}, .sums = 20});
  run.at(100ms, [&] { run.simulation.corrupt(link(0, 1), 0.01); });
  sim::Random random(1);
  for (Duration moment = 100ms; moment < 30s; moment += 40ms) {
    run.at(moment, [&] { run.simulation.pause(node_id(random.below(2)), random.up_to(70ms)); });
  }
  run.run();
  EXPECT_THAT(run.rates, ElementsAre("", "link 0-1 at 90%"));
}

TEST(LossyLink, ThatDamagesOnePacketInFiveLosesMostOfItsShare) {
  LongSums run({.shape = {1, 3, false}, .sums = 3});
  run.at(100ms, [&] { run.simulation.corrupt(link(0, 1), 0.2); });
  run.run();
  EXPECT_THAT(run.rates.back(), testing::MatchesRegex("link 0-1 at (10|15|20)%"));
}

// Each burst breaks several connections in a row, and so loses the hellos that they begin with.
TEST(LossyLink, ThatLosesSeveralGreetingsAtOnceIsNotTakenToFlap) {
  LongSums run({.elements = 1 << 10});
  for (const Duration burst : {1050ms, 2050ms, 3050ms, 4050ms}) {
    run.at(burst, [&] {
      run.simulation.corrupt(link(5, 6), 1);
      run.simulation.reset(link(5, 6));
    });
    run.at(burst + 5ms, [&] { run.simulation.heal(link(5, 6)); });
  }
  run.run([&](Communicator& world, sim::Process& process) {
    process.sleep(5s);
    run.sum(world);
  });
  EXPECT_THAT(run.rates, ElementsAre("", "link 5-6 at 90%"));
  EXPECT_THAT(run.statistics[0].cut_links, IsEmpty());
}

TEST(VerySlowLink, ThatIsTheOnlyWayIsLeftToTheJob) {
  const SumJob job{.shape = {1, 2}, .speed = {.bytes_per_second = 2e6}, .elements = 1 << 18};
  const auto time_after = [&](int resets) {
    LongSums run(job);
    run.at(10ms, [&] { run.simulation.slow(link(0, 1), 0.02); });
    for (int reset = 1; reset <= resets; ++reset) {
      run.at(reset * 100ms, [&] { run.simulation.reset(link(0, 1)); });
    }
    run.run();
    EXPECT_GT(run.convictions, 0);
    EXPECT_LT(run.end(), 26200ms * 21 / 20);  // The sum's bytes alone take 26.2 s.
    return run.end();
  };
  EXPECT_LT(time_after(3), time_after(0) * 21 / 20);
}

// Each new connection used to queue a hello, many times faster than the link could send them.
TEST(VerySlowLink, ThatDamagedEveryPacketWorksSoonAfterThatEnds) {
  LongSums run({.shape = {2, 2}, .speed = {.bytes_per_second = 2e6}, .elements = 1 << 16});
  run.at(10ms, [&] { run.simulation.slow(link(0, 1), 0.02); });
  run.at(6s, [&] {
    EXPECT_GT(run.convictions, 0);
    run.simulation.corrupt(link(0, 1), 1);
  });
  run.at(20s, [&] { run.simulation.heal(link(0, 1)); });
  run.at(21s, [&] { EXPECT_TRUE(run.status(0).neighbours.at(0).up); });
  run.run([&](Communicator& world, sim::Process& process) {
    run.sum(world);
    process.sleep(22s);
  });
}

TEST(MendedLink, ReturnsAtOnceOnlyAfterALongFirstFault) {
  const auto is_back_soon_after = [](Duration cut_for, int times) {
    LongSums run({.elements = 1 << 8});
    Duration healed{};
    for (int time = 0; time < times; ++time) {
      run.at(healed + 5s, [&] { run.simulation.cut(link(5, 6)); });
      run.at(healed += 5s + cut_for, [&] { run.simulation.heal(link(5, 6)); });
    }
    bool is_back = false;
    run.at(healed + 1s, [&] { is_back = run.status(0).cuts.empty(); });
    run.run([&](Communicator& world, sim::Process& process) {
      while (world.successes() < static_cast<std::uint64_t>((healed + 2s) / 100ms)) {
        run.sum(world);
        process.sleep(100ms);
      }
    });
    return is_back;
  };
  EXPECT_TRUE(is_back_soon_after(8s, 1));
  EXPECT_FALSE(is_back_soon_after(2s, 1));
  EXPECT_FALSE(is_back_soon_after(8s, 2));
}

TEST(FourSlowLinks, EachGetTheirShareAndTheNodeUsesThemAll) {
  const SumJob job{.sums = 6};
  LongSums run(job);
  run.at(100ms, [&] {
    for (const int neighbour : {1, 4, 6, 9}) run.simulation.slow(link(5, neighbour), 0.1);
  });
  run.run();
  const Calm calm(job);
  EXPECT_EQ(run.expect_only_delays(), calm.digest);
  EXPECT_EQ(run.rates.back(), "link 1-5 at 10%, link 4-5 at 10%, link 5-6 at 10%, link 5-9 at 10%");
  EXPECT_THAT(run.maps, SizeIs(testing::Le(5)));
  EXPECT_LT(run.end(), 3 * calm.time);
}

TEST(SlowLink, GetsTheStepAtOrBelowItsRateUnlessItHasNearlyAll) {
  for (const auto& [share, step] :
       {std::pair(0.01, 1), {0.33, 30}, {0.667, 60}, {0.8, 80}, {0.92, 100}}) {
    LongSums run({.elements = 1 << 18, .sums = 20});
    run.at(100ms, [&, share = share] { run.simulation.slow(link(5, 6), share); });
    run.run();
    EXPECT_EQ(run.rates.back(), step == 100 ? "" : fmt::format("link 5-6 at {}%", step));
    EXPECT_THAT(run.maps, SizeIs(testing::Le(2))) << share;
  }
}

// A minute of sums, during which the link's rate changes with this period.
std::vector<std::string> rates_under_flutter(Duration period, double low, double high) {
  LongSums run({.speed = {.bytes_per_second = 1.25e6}, .elements = 1 << 16, .sums = 140});
  for (Duration moment = 100ms; moment < 60s; moment += period) {
    run.at(moment, [&] { run.simulation.slow(link(5, 6), low); });
    run.at(moment + period / 2, [&] { run.simulation.slow(link(5, 6), high); });
  }
  run.run();
  run.expect_only_delays();
  return run.rates;
}

TEST(SlowLink, ThatFluttersSetsOffNoStormOfMaps) {
  EXPECT_THAT(rates_under_flutter(700ms, 0.56, 0.62), SizeIs(2));
  EXPECT_THAT(rates_under_flutter(200ms, 0.5, 1), SizeIs(testing::Le(2)));
  EXPECT_THAT(rates_under_flutter(4s, 0.2, 1), SizeIs(testing::Le(3)));
  // It is well for long enough to return once, and then has to wait for longer.
  EXPECT_THAT(rates_under_flutter(14s, 0.2, 1),
              SizeIs(testing::AllOf(testing::Ge(4), testing::Le(6))));
}

// Tests used to send trains for the full rate, and so held a sum of a millisecond up for seconds.
TEST(VerySlowLink, IsNotSwampedByItsTests) {
  LongSums run({.speed = {}, .elements = 1 << 13});
  run.at(100ms, [&] { run.simulation.slow(link(5, 6), 0.01); });
  Duration longest{};
  run.run([&](Communicator& world, sim::Process& process) {
    while (world.successes() < 400) {
      const Time began = process.now();
      run.sum(world);
      longest = std::max(longest, process.now() - began);
      process.sleep(30ms);
    }
  });
  EXPECT_THAT(run.rates, ElementsAre("", "link 5-6 at 1%"));
  EXPECT_LT(longest, 100ms);
}

}  // namespace
}  // namespace gridcast::faults
