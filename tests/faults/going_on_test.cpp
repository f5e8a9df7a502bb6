// A long collective goes on from where it stood, whatever happens to links or to others' calls.
#include "long_sums.hpp"
#include "plan/planner.hpp"

namespace gridcast::faults {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

// The most that the plan lets a node have sent and not yet credited, over all its channels.
std::size_t windows_of(const SumJob& job, Rank rank) {
  const Map map(job.shape);
  plan::Planner planner({map, map.live_nodes(), job.speed, job.forwarding});
  const plan::Problem problem{Collective::allreduce, job.elements * sizeof(float), sizeof(float)};
  std::size_t bytes = 0;
  for (const plan::ChannelEnd& outlet : planner.program(problem, node_id(rank)).send_channels) {
    if (outlet.peer != node_id(rank)) bytes += outlet.window;
  }
  return bytes;
}

void expect_few_windows_resent(const LongSums& run, const SumJob& job) {
  for (const auto& [rank, counted] : run.statistics) {
    EXPECT_LE(counted.resent_bytes, 2 * windows_of(job, rank)) << "by rank " << rank;
  }
}

TEST(GoingOn, AResetMakesNoNewMapAndNoRerun) {
  std::uint64_t resent = 0;
  const Calm calm({});
  for (int tenth = 1; tenth < 10; ++tenth) {
    SCOPED_TRACE(tenth);
    const SumJob job{.seed = static_cast<std::uint64_t>(tenth)};
    LongSums run(job);
    run.at(calm.time * tenth / 10, [&] { run.simulation.abort(link(5, 6)); });
    run.run();
    EXPECT_EQ(run.expect_only_delays(), calm.digest);
    EXPECT_THAT(run.maps, SizeIs(1));
    EXPECT_LT(run.end(), calm.time + 50ms);
    expect_few_windows_resent(run, job);
    resent += run.resent_bytes();
  }
  EXPECT_GT(resent, 0U) << "no reset lost any data";
}

Link busiest_link_of(Rank rank, const Calm& calm, const Shape& shape) {
  const auto bytes = [&](Direction to) {
    return calm.statistics.at(rank).links[index(to)].data_bytes;
  };
  return {node_id(rank),
          shape.neighbour(node_id(rank), std::ranges::max(kDirections, {}, bytes)).value()};
}

using CutCase = std::tuple<Forwarding, bool, bool>;
class SilentCut : public testing::TestWithParam<CutCase> {};

TEST_P(SilentCut, AtAnyMomentGivesTheSameBitsAndResendsAFewWindows) {
  const auto [forwarding, one_way, in_place] = GetParam();
  SumJob job{.forwarding = forwarding, .in_place = in_place};
  const Calm calm(job);
  // A node sends nearly twice the vector, so starting again could not pass for going on.
  ASSERT_LT(2 * windows_of(job, 5), job.elements * sizeof(float));
  constexpr int kMoments = 24;
  int new_maps = 0;
  for (int moment = 1; moment <= kMoments; ++moment) {
    SCOPED_TRACE(moment);
    job.seed = moment;
    LongSums run(job);
    // One way, that loses the data on odd moments and the credit on even ones.
    Link struck = busiest_link_of(moment * 7 % 16, calm, job.shape);
    if (moment % 2 == 0) std::swap(struck.first, struck.second);
    run.at(calm.time * moment / kMoments,
           [&, one_way = one_way] { run.simulation.cut(struck, one_way); });
    run.run();
    EXPECT_EQ(run.expect_only_delays(), calm.digest);
    EXPECT_LT(run.end(), 2 * calm.time + 1s);
    expect_few_windows_resent(run, job);
    new_maps += run.maps.size() > 1 && run.maps.rbegin()->second < run.end() ? 1 : 0;
  }
  EXPECT_GT(new_maps, kMoments / 2);
}

INSTANTIATE_TEST_SUITE_P(GoingOn, SilentCut,
                         testing::Combine(testing::Values(Forwarding::router, Forwarding::port),
                                          testing::Bool(), testing::Bool()),
                         [](const testing::TestParamInfo<CutCase>& info) {
                           return std::string(name(std::get<0>(info.param))) +
                                  (std::get<1>(info.param) ? "_one_way" : "_both_ways") +
                                  (std::get<2>(info.param) ? "_in_place" : "");
                         });

// Nodes 0, 2, 8 and 10 make a long sum, which their neighbours relay. The others run `trouble` on a
// communicator of their own, from 100 ms on.
void expect_sum_undisturbed_by(
    const std::function<void(LongSums&, Communicator&, sim::Process&)>& trouble,
    std::size_t maps = 2) {
  const auto play = [](LongSums& run, const auto& others_do) {
    run.run([&](Communicator& world, sim::Process& process) {
      const bool sums = world.rank() % 2 == 0 && world.rank() % 8 < 4;
      Communicator part = world.split("parts", sums ? 0 : 1).communicator.value();
      if (sums) return run.sum(part);
      process.sleep(100ms);
      others_do(run, part, process);
    });
    return run.expect_only_delays();
  };
  LongSums calm({});
  const std::size_t digest = play(calm, [](auto&...) {});
  LongSums run({});
  EXPECT_EQ(play(run, trouble), digest);
  ASSERT_THAT(run.maps, SizeIs(maps));
  EXPECT_LT(run.maps.rbegin()->second, run.end());
  EXPECT_LT(run.resent_bytes(), SumJob().elements * sizeof(float));
}

TEST(GoingOn, AnothersMismatchRestartsNothing) {
  expect_sum_undisturbed_by(
      [](LongSums& /*run*/, Communicator& others, sim::Process& /*process*/) {
        std::vector<int> data(others.rank() == 3 ? 2 : 1);
        EXPECT_EQ(others.broadcast(std::span(data), 0).error(), Error::mismatch);
      },
      /*maps=*/1);
}

TEST(GoingOn, AnothersMissedDeadlineRestartsNothing) {
  expect_sum_undisturbed_by([](LongSums& /*run*/, Communicator& others, sim::Process& process) {
    others.set_deadline(20ms);
    if (others.rank() == 3) process.sleep(100ms);
    EXPECT_EQ(others.barrier().error(), Error::deadline_missed);
  });
}

TEST(GoingOn, TheDeathOfANodeThatOnlyRelayedRestartsNothing) {
  expect_sum_undisturbed_by([](LongSums& run, Communicator& others, sim::Process& /*process*/) {
    if (others.rank() != others.size() - 1) return;
    const int relay = run.status(1).relayed_bytes > 0 ? 1 : 3;
    EXPECT_GT(run.status(relay).relayed_bytes, 0U);
    run.simulation.kill(node_id(relay));
  });
}

void expect_no_new_map(const std::function<void(sim::Simulation&)>& fault) {
  SumJob job{.sums = 3};
  const Calm calm(job);
  for (job.seed = 0; job.seed < 6; ++job.seed) {
    SCOPED_TRACE(job.seed);
    LongSums run(job);
    run.at(50ms + job.seed * 77ms, [&] { fault(run.simulation); });
    run.run();
    EXPECT_EQ(run.expect_only_delays(), calm.digest);
    EXPECT_THAT(run.maps, SizeIs(1));
    EXPECT_EQ(run.convictions, 0);
    EXPECT_GT(run.end(), 2s);
  }
}

TEST(GoingOn, APauseOfTwoSecondsMakesNoNewMap) {
  expect_no_new_map([](sim::Simulation& simulation) { simulation.pause(node_id(5), 2s); });
}

// Two rows on two machines, whose connections all wait for one TCP timeout.
void stall_between_rows(sim::Simulation& simulation, Duration stagger) {
  for (int column = 0; column < 4; ++column) {
    simulation.stall(link(4 + column, 8 + column), 2s - column * stagger);
  }
}

TEST(GoingOn, AStallOfAllLinksBetweenTwoRowsMakesNoNewMap) {
  expect_no_new_map([](sim::Simulation& simulation) { stall_between_rows(simulation, 0ms); });
}

TEST(GoingOn, AStallThatEndsLinkByLinkMakesNoNewMap) {
  expect_no_new_map([](sim::Simulation& simulation) { stall_between_rows(simulation, 50ms); });
}

TEST(GoingOn, AStallOfOneConnectionMakesNoNewMapAndEndsWithANewConnection) {
  SumJob job{.sums = 4};
  const Calm calm(job);
  for (const Duration length : {200ms, 450ms, 1000ms, 2000ms}) {
    for (job.seed = 1; job.seed <= 8; ++job.seed) {
      SCOPED_TRACE(testing::Message() << length.count() << " ns, seed " << job.seed);
      LongSums run(job);
      const Link way = busiest_link_of(static_cast<Rank>(job.seed), calm, job.shape);
      run.at(job.seed * 77ms, [&] {
        if (job.seed % 3 != 0) run.simulation.stall_connection(way, length);
        if (job.seed % 3 != 1) run.simulation.stall_connection({way.second, way.first}, length);
      });
      run.run();
      EXPECT_EQ(run.expect_only_delays(), calm.digest);
      EXPECT_THAT(run.maps, SizeIs(1));
      EXPECT_LT(run.end(), calm.time + std::min<Duration>(length, 300ms) + 200ms);
    }
  }
}

// The first is replaced, and the others are waited out.
TEST(GoingOn, ConnectionsThatStallAgainAndAgainMakeNoNewMap) {
  const SumJob job{.sums = 20};
  const Calm calm(job);
  LongSums run(job);
  for (int stall = 0; stall < 8; ++stall) {
    run.at(100ms + stall * 1100ms,
           [&] { run.simulation.stall_connection(busiest_link_of(5, calm, job.shape), 700ms); });
  }
  run.run();
  EXPECT_EQ(run.expect_only_delays(), calm.digest);
  EXPECT_THAT(run.maps, SizeIs(1));
  EXPECT_GT(run.end(), calm.time + 3s);
}

// A path that drops long packets answers every call, and each new connection soon stalls too.
TEST(GoingOn, ALinkWhoseNewConnectionsAllStallIsLeftOutHoweverLongTheSuspicionTimeout) {
  for (const Duration suspicion : {3s, 10s}) {
    const SumJob job{.sums = 2, .timeouts = {.suspicion = suspicion}};
    const Calm calm(job);
    const Link way = busiest_link_of(5, calm, job.shape);
    for (const Duration back_from : {100ms, 2500ms, 60'000ms}) {
      SCOPED_TRACE(testing::Message() << suspicion / 1s << " s, " << back_from / 1ms << " ms");
      LongSums run(job);
      for (Duration moment = 100ms; moment < 60s; moment += 10ms) {
        run.at(moment, [&, moment] {
          run.simulation.stall_connection(way, 1h);
          if (moment >= back_from) run.simulation.stall_connection({way.second, way.first}, 1h);
        });
      }
      run.run();
      EXPECT_EQ(run.expect_only_delays(), calm.digest);
      EXPECT_LT(run.end(), calm.time + suspicion + 2s);
    }
  }
}

// TCP hides a real link's lost packets, and waits out a timeout for every few.
TEST(GoingOn, ALinkWhoseConnectionStallsMostOfTheTimeIsAvoided) {
  const SumJob job{.sums = 20};
  const Calm calm(job);
  LongSums run(job);
  const Link way = busiest_link_of(5, calm, job.shape);
  for (Duration moment = 100ms; moment < 6s; moment += 300ms) {
    run.at(moment, [&] { run.simulation.stall_connection(way, 240ms); });
  }
  run.run();
  EXPECT_EQ(run.expect_only_delays(), calm.digest);
  EXPECT_THAT(run.maps, SizeIs(testing::Ge(2)));
  EXPECT_LT(run.end(), calm.time + 2500ms);
}

// Each row is a machine. Its host takes some nodes' cores away, and its connections stall.
TEST(GoingOn, StarvedNodesAndStalledConnectionsTogetherMakeNoNewMap) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    LongSums run({.sums = 4, .seed = seed});
    sim::Random random(seed);
    for (Duration moment = 50ms; moment < 4s; moment += 100ms) {
      run.at(moment, [&] {
        run.simulation.pause(node_id(random.below(16)), random.up_to(300ms));
        if (!random.percent(30)) return;
        const auto upper = static_cast<int>(random.below(12));
        const Link way = random.percent(50) ? link(upper, upper + 4) : link(upper + 4, upper);
        run.simulation.stall_connection(way, 200ms + random.up_to(1800ms));
      });
    }
    run.run();
    run.expect_only_delays();
    EXPECT_THAT(run.maps, SizeIs(1));
  }
}

// On a congested network both ends dial, their calls cross, and each closes the other's.
TEST(GoingOn, ResetsWhileAStalledConnectionIsReplacedDoNotMakeItLossy) {
  const SumJob job{.sums = 4};
  LongSums run(job);
  run.at(100ms, [&] {
    run.simulation.stall_connection(link(5, 6), 2s);
    run.simulation.stall_connection(link(6, 5), 2s);
  });
  for (const Duration moment : {600ms, 700ms})
    run.at(moment, [&] { run.simulation.abort(link(5, 6)); });
  run.run();
  run.expect_only_delays();
  EXPECT_THAT(run.maps, SizeIs(1));
}

// A recovery over links of 1 ms takes longer than the link stays up.
TEST(GoingOn, ALinkThatResetsEvery20MsDoesNotStopTheJob) {
  const SumJob job{
      .shape = {8, 8}, .speed = {.latency = 1ms}, .elements = 1 << 12, .sums = 30, .seed = 1};
  const Calm calm(job);
  LongSums run(job);
  run.at(calm.time / 4, [&] { run.simulation.flap(link(27, 28), 20ms); });
  run.at(calm.time * 3, [&] { run.simulation.stop(); });
  run.run();
  ASSERT_THAT(run.statistics, SizeIs(64));
  EXPECT_EQ(run.expect_only_delays(), calm.digest);
  EXPECT_THAT(run.maps, SizeIs(2));
  EXPECT_EQ(run.rates.back(), "link 27-28 at 90%");
}

}  // namespace
}  // namespace gridcast::faults
