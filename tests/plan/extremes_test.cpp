// Plans for elements of every size that a call may have, and for the least and the greatest
// settings. The verifier also holds every node's windows to their cap.
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

constexpr std::array kSums = {Collective::reduce, Collective::allreduce,
                              Collective::reduce_scatter};

template <class Value, std::size_t Size>
Value any_of(const std::array<Value, Size>& values, MapRandom& random) {
  return values.at(random() % Size);
}

// --gtest_shuffle with --gtest_repeat draws other trials each time.
template <class Trial>
void run_trials(int trials, Trial trial) {
  const int run = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  for (int seed = run * trials; seed < (run + 1) * trials; ++seed) {
    SCOPED_TRACE(seed);
    MapRandom random(seed);
    trial(random);
  }
}

Problem with_elements_of(std::size_t element, Problem problem) {
  if (problem.trades) problem.unit = problem.unit / problem.element * element;
  const auto scaled = [&](std::size_t bytes) { return bytes / problem.element * element; };
  for (Range& block : problem.blocks) block = {scaled(block.offset), scaled(block.size)};
  problem.bytes = scaled(problem.bytes);
  problem.element = element;
  return problem;
}

// Square or thin, with or without holes. The members are the world, a row, or nearly the world.
CommTopology any_topology(MapRandom& random) {
  const auto up_to = [&](int most) { return 1 + static_cast<int>(random() % most); };
  Shape shape = random() % 3 == 0 ? Shape{up_to(3), up_to(40)} : Shape{up_to(9), up_to(9)};
  if (random() % 2 == 0) std::swap(shape.rows, shape.columns);
  shape.wrap = random() % 3 != 0;
  CommTopology topology = whole(damaged(Map(shape), random() % 2 * (random() % 6), 0, random));
  const NodeId kept = topology.members[random() % topology.members.size()];
  const std::uint64_t kind = random() % 6;
  std::erase_if(topology.members, [&](NodeId node) {
    if (kind == 0) return shape.row(node) != shape.row(kept);
    return kind == 1 && node != kept && random() % 8 == 0;
  });
  topology.forwarding = random() % 2 == 0 ? Forwarding::router : Forwarding::port;
  topology.placement =
      any_of(std::array{Placement(), Placement::spread(shape, 1), Placement::blocks(shape, 1, 1),
                        Placement::blocks(shape, shape.rows, 1)},
             random);
  return topology;
}

CommTopology with_cuts_and_slow_links(CommTopology topology, MapRandom& random) {
  Map& map = topology.map;
  map = damaged(map, 0, random() % (2 + map.shape().size()), random);
  for (std::uint64_t links = random() % 2 * (random() % 5); links > 0; --links) {
    const NodeId node = node_id(random() % map.shape().size());
    const Share share = any_of(std::array{Share{1}, Share{10}, Share{60}}, random);
    if (const std::optional<NodeId> other = map.across(node, any_of(kDirections, random)))
      map.rates().set(Link(node, *other), share);
  }
  return topology;
}

// Whatever is asked for, on the sound map and on a worn one, and with the same order on both.
void expect_right_sound_or_worn(const CommTopology& sound, const Problem& problem,
                                MapRandom& random) {
  const CommTopology worn = with_cuts_and_slow_links(sound, random);
  std::vector<std::string_view> names = algorithm_names(problem.collective);
  std::ranges::replace(names, std::string_view("naive"), std::string_view());
  for (const std::string_view asked : names) {
    std::optional<std::uint64_t> order;
    for (const CommTopology* topology : {&sound, &worn}) {
      const auto [verdict, first] =
          prove(as_planned(asking_for(*topology, problem.collective, asked)), problem);
      const std::string story = fmt::format(
          "{} by {}, {} elements of {}, {} members on {} with {} cuts", name(problem.collective),
          first.algorithm, problem.bytes / problem.element, problem.element, sound.members.size(),
          sound.map.shape().describe(), topology->map.cuts().size());
      EXPECT_TRUE(verdict) << story << ": " << verdict.complaint;
      if (!verdict || !combines(problem.collective)) continue;
      EXPECT_EQ(verdict.combining_order, order.value_or(verdict.combining_order)) << story;
      order = verdict.combining_order;
    }
  }
}

TEST(Plans, AreRightForElementsOfAnySize) {
  run_trials(150, [](MapRandom& random) {
    const CommTopology topology = any_topology(random);
    const std::size_t below = kMaxPacketBytes >> (random() % 2 == 0 ? random() % 3 : random() % 18);
    const std::size_t element = below - random() % 2 * (random() % (below / 2));
    const std::size_t elements = 1 + random() % (std::size_t{2} << random() % 10);
    const NodeId root = topology.members[random() % topology.members.size()];
    const Problem problem = problem_on(topology, any_of(kSums, random), elements, root,
                                       random() % 2 == 0 ? &random : nullptr);
    expect_right_sound_or_worn(topology, with_elements_of(element, problem), random);
  });
}

TEST(Plans, AreRightForTheLeastAndTheGreatestSettings) {
  constexpr std::array kRates = {1.0, 125e6, 0.999e18};
  constexpr std::array kLatencies = {Duration(0), Duration(1), Duration(20'000),
                                     Duration(999'000'000'000'000'000)};
  run_trials(150, [&](MapRandom& random) {
    CommTopology topology = any_topology(random);
    topology.speed = {any_of(kRates, random), any_of(kLatencies, random)};
    if (random() % 2 == 0) topology.placement = topology.placement.at_rate(any_of(kRates, random));
    const Collective collective = any_of(kPlanned, random);
    const std::size_t elements = 1 + random() % (std::size_t{2} << random() % 16);
    const NodeId root = topology.members[random() % topology.members.size()];
    const Problem problem =
        problem_on(topology, collective, elements, root, random() % 2 == 0 ? &random : nullptr);
    const std::size_t element = combines(collective) && elements < 1000 && random() % 2 == 0
                                    ? kMaxPacketBytes
                                    : any_of(std::array<std::size_t, 2>{1, 8}, random);
    expect_right_sound_or_worn(topology, with_elements_of(element, problem), random);
  });
}

// No flow has any bytes, and no hop takes any time, so the plan's least time was 0.
TEST(Routing, EndsWithNoLatencyAndNothingToSendOverSlowLinks) {
  CommTopology topology = whole(Shape{3, 2, false});
  topology.speed = {12.5e6, Duration(0)};
  topology.placement = Placement::row_on_each_machine(topology.map.shape());
  for (const int west : {0, 2})
    topology.map.rates().set(Link(node_id(west), node_id(west + 1)), Share{1});
  Problem problem{Collective::gather, 8, 8, node_id(0), std::vector<Range>(6, {8, 0})};
  problem.blocks.front() = {0, 8};
  expect_all_right(topology, problem);
}

}  // namespace
}  // namespace gridcast::plan::proofs
