// Plans that also give idle spares the result (see plan/taps.hpp).
#include "spare_maps.hpp"

namespace gridcast::plan::proofs {
namespace {

constexpr std::array kHeard = {Collective::broadcast, Collective::allgather, Collective::allreduce,
                               Collective::reduce, Collective::reduce_scatter};

Problem heard(Problem problem, const Map& map) {
  problem.listeners = listeners_on(map);
  return problem;
}

Map with_spare_row(Shape shape) {
  std::vector<NodeId> spares;
  spares.reserve(shape.columns);
  for (int column = 0; column < shape.columns; ++column)
    spares.push_back(shape.node(shape.rows - 1, column));
  Map map(shape);
  map.set_holders(Holders(spares));
  return map;
}

void expect_proved_across(const CommTopology& world, const CommTopology& later,
                          const Problem& problem) {
  Planner planner(world);
  std::vector<Program> programs;
  for (const auto* nodes : {&world.members, &problem.listeners}) {
    for (const NodeId node : *nodes) programs.push_back(planner.rerouted(problem, node, later));
  }
  const verifier::Verification verdict = verifier::verify(later, problem, programs);
  EXPECT_TRUE(verdict && hashes_agree(programs)) << verdict.complaint;
}

TEST(Listeners, EveryAlgorithmIsProvedWithThemAndKeepsItsBits) {
  constexpr std::array kMachines = {Forwarding::router, Forwarding::port, Forwarding::links};
  for (std::uint64_t seed = 0; seed < 45; ++seed) {
    MapRandom random(seed);
    const Map map = after_blows(with_spares_anywhere(random), seed % 5, random);
    const CommTopology world = holders_of(all_homes(map), map, kMachines.at(seed % 3));
    for (const Collective collective : kHeard) {
      const Problem problem =
          rooted_at_first_home(world, collective, some_length(random), random());
      for (const std::string_view algorithm : algorithm_names(collective, 4)) {
        if (algorithm == "naive") continue;
        SCOPED_TRACE(fmt::format("seed {}, {} by {}", seed, name(collective), algorithm));
        const CommTopology asking = asking_for(world, collective, algorithm);
        const verifier::Verification with = prove(asking, heard(problem, map)).verdict;
        ASSERT_TRUE(with) << with.complaint;
        if (combines(collective)) {
          EXPECT_EQ(with.combining_order, prove(asking, problem).verdict.combining_order);
        }
      }
    }
  }
}

TEST(Listeners, ACallThatIsUnderWayKeepsThemAcrossACut) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    MapRandom random(seed);
    const Map map = after_blows(with_spares_anywhere(random), seed % 3, random);
    const CommTopology world = holders_of(all_homes(map), map, kForwardings.at(seed % 2));
    CommTopology later = world;
    later.map = damaged(map, 0, 3, random);
    for (const Collective collective : kHeard) {
      expect_proved_across(
          world, later, heard(rooted_at_first_home(world, collective, some_length(random)), map));
    }
  }
}

// Its sums and its totals take turns on the links of the spares (see Plan::end_before_totals()).
TEST(Listeners, ASumOfOneRoundIsProvedOnWornGrids) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    MapRandom random(seed);
    const Map first = seed % 3 > 0 ? with_spare_column({8, 9}) : with_spare_row({9, 8});
    const Map map = after_blows(first, seed % 8, random);
    const CommTopology world = asking_for(holders_of(all_homes(map), map, Forwarding::router),
                                          Collective::allreduce, "row-column");
    CommTopology later = world;
    later.map = damaged(map, 0, 6, random);
    const Problem problem = rooted_at_first_home(world, Collective::allreduce,
                                                 1 + random() % (seed % 2 == 0 ? 40 : 4'000));
    const verifier::Verification verdict = prove(world, heard(problem, map)).verdict;
    EXPECT_TRUE(verdict) << verdict.complaint;
    EXPECT_EQ(verdict.combining_order, prove(world, problem).verdict.combining_order);
    expect_proved_across(world, later, heard(problem, map));
  }
}

// Its columns sum from both ends, and each node awaits the next one's column.
TEST(Listeners, ATallSumOfOneRoundIsProvedAndKeepsItsOrderOnWornGrids) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    MapRandom random(seed);
    const Map first = seed % 3 > 0 ? with_spare_column({16, 17}) : with_spare_row({17, 16});
    const auto world_on = [](const Map& map) {
      return asking_for(holders_of(all_homes(map), map, Forwarding::router), Collective::allreduce,
                        "row-column");
    };
    const Map map = after_blows(first, seed, random);
    const CommTopology world = world_on(map);
    CommTopology later = world;
    later.map = damaged(map, 0, 3, random);
    const Problem problem =
        rooted_at_first_home(world, Collective::allreduce, 50'000 + 10'000 * seed);
    const verifier::Verification verdict = prove(world, heard(problem, map)).verdict;
    EXPECT_TRUE(verdict) << verdict.complaint;
    EXPECT_EQ(verdict.combining_order, prove(world_on(first), problem).verdict.combining_order);
    expect_proved_across(world, later, heard(problem, map));
  }
}

TEST(Listeners, TheVerifierRejectsOneThatKeepsNothing) {
  const Map map = with_spare_column({4, 5});
  const CommTopology world = holders_of(all_homes(map), map, Forwarding::router);
  const Problem problem = heard(rooted_at_first_home(world, Collective::allreduce, 400'000), map);
  std::vector<Program> programs = programs_for(world, problem);
  for (Lane& lane : programs.back().lanes) {
    for (Step& step : lane.steps) step.keep = false;
  }
  EXPECT_EQ(verifier::verify(world, problem, programs).flaw, verifier::Flaw::wrong_output);
}

// It is gathered as well, and the snake's windows are the widest.
TEST(Listeners, ALongReduceScatterKeepsToTheUsualWindows) {
  const Map map = with_spare_row({3, 4});
  const CommTopology world = asking_for(holders_of(all_homes(map), map, Forwarding::router),
                                        Collective::reduce_scatter, "snake");
  const Problem problem = rooted_at_first_home(world, Collective::reduce_scatter, 1 << 27);
  for (const Program& program : programs_for(world, heard(problem, map))) {
    std::size_t windows = 0;
    for (const ChannelEnd& inlet : program.recv_channels) windows += inlet.window;
    EXPECT_LE(windows, kMaxWindowBytes);
  }
}

TEST(Listeners, ASpareColumnOrRowAddsLittleToTheBusiestPort) {
  for (const Map& map : {with_spare_column({16, 17}), with_spare_row({17, 16})}) {
    for (const Forwarding forwarding : {Forwarding::router}) {
      const CommTopology world = on_one_machine(holders_of(all_homes(map), map, forwarding));
      for (const Collective collective : kHeard) {
        if (collective == Collective::reduce_scatter) continue;  // It is gathered as well.
        const Problem problem = rooted_at_first_home(world, collective, 4'000'000);
        const auto busiest = [&](const Problem& of) {
          const verifier::Verification verdict = prove(world, of).verdict;
          EXPECT_TRUE(verdict) << verdict.complaint;
          return static_cast<double>(verdict.traffic.busiest_port());
        };
        EXPECT_LE(busiest(heard(problem, map)) / busiest(problem), 1.07)
            << name(collective) << " on " << map.shape().describe() << ", forwarding "
            << static_cast<int>(forwarding);
      }
    }
  }
}

}  // namespace
}  // namespace gridcast::plan::proofs
