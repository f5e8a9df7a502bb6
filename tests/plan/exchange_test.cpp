// The verifier proves the plans of exchanges, and counts what they put on each port.
#include "grid/partners.hpp"
#include "plan/steps.hpp"
#include "proofs.hpp"

namespace gridcast::plan {
namespace {

using proofs::MapRandom;
using proofs::whole;
using Amounts = std::map<Link, std::uint64_t>;  // In elements of 8 bytes.

constexpr std::uint64_t kSide = 1 << 14;

void add_shift(Amounts& amounts, const CommTopology& topology, int down, int across,
               std::uint64_t elements) {
  const Shape& shape = topology.map.shape();
  for (const NodeId from : topology.members) {
    const NodeId to = shape.node((shape.row(from) + down + shape.rows) % shape.rows,
                                 (shape.column(from) + across + shape.columns) % shape.columns);
    if (std::ranges::binary_search(topology.members, to)) amounts[{from, to}] += elements;
  }
}

Amounts diagonal(const CommTopology& topology) {
  Amounts amounts;
  add_shift(amounts, topology, 1, 1, 16 * kSide);
  return amounts;
}

Amounts eight_neighbours(const CommTopology& topology) {
  Amounts amounts;
  for (const int down : {-1, 0, 1}) {
    for (const int across : {-1, 0, 1}) {
      if (down != 0 || across != 0)
        add_shift(amounts, topology, down, across, down != 0 && across != 0 ? kSide / 16 : kSide);
    }
  }
  return amounts;
}

Amounts fold(const CommTopology& topology) {
  const Shape& shape = topology.map.shape();
  Amounts amounts = eight_neighbours(topology);
  std::erase_if(amounts, [&](const auto& amount) {
    return std::abs(shape.row(amount.first.first) - shape.row(amount.first.second)) > 1;
  });
  for (int column = 0; column < shape.columns; ++column)
    amounts[{shape.node(0, column), shape.node(0, shape.columns - 1 - column)}] += kSide;
  return amounts;
}

Amounts everyone(const CommTopology& topology) {
  Amounts amounts;
  for (const NodeId from : topology.members) {
    for (const NodeId to : topology.members) amounts[{from, to}] = kSide / 4;
  }
  return amounts;
}

Amounts at_random(const CommTopology& topology, MapRandom& random) {
  const std::vector<NodeId>& members = topology.members;
  Amounts amounts;
  for (std::size_t left = 1 + random() % (3 * members.size()); left > 0; --left) {
    amounts[{members[random() % members.size()], members[random() % members.size()]}] =
        1 + (random() % (8 * kSide) >> random() % 3 * 6);
  }
  return amounts;
}

Problem problem_of(const Amounts& amounts, bool knows_all = true) {
  std::vector<Trade> list;
  for (const auto& [link, elements] : amounts) list.push_back({link.first, link.second, elements});
  const auto trades = std::make_shared<Trades>(Trades::of(std::move(list), knows_all));
  return {.collective = Collective::exchange,
          .bytes = 8 * trades->most_elements,
          .element = 8,
          .trades = trades,
          .unit = 8};
}

verifier::Verification proved(const CommTopology& topology, const Amounts& amounts,
                              bool knows_all = true) {
  const Problem problem = problem_of(amounts, knows_all);
  const std::vector<Program> programs = proofs::programs_for(topology, problem);
  EXPECT_TRUE(proofs::hashes_agree(programs));
  verifier::Verification verdict = verifier::verify(topology, problem, programs);
  EXPECT_TRUE(verdict) << topology.map.shape().describe() << ": " << verdict.complaint;
  return verdict;
}

// The fullest port's bytes, over the most that any node has of its own.
double fullness(const CommTopology& topology, const Amounts& amounts, bool knows_all = true) {
  return static_cast<double>(proved(topology, amounts, knows_all).traffic.busiest_port()) /
         static_cast<double>(problem_of(amounts).bytes);
}

CommTopology with_ports(CommTopology topology) {
  topology.forwarding = Forwarding::port;
  return topology;
}

CommTopology random_topology(MapRandom& random) {
  const Shape shape{1 + static_cast<int>(random() % 8), 1 + static_cast<int>(random() % 8),
                    random() % 2 == 0};
  Map map = proofs::damaged(Map(shape), random() % std::min<std::size_t>(4, shape.size()),
                            random() % 6, random);
  const NodeId slow = node_id(random() % shape.size());
  if (const auto other = map.across(slow, Direction::east); other && random() % 3 == 0)
    map.rates().set(Link(slow, *other), step_below(0.2));
  CommTopology topology = whole(map);
  if (random() % 3 == 0) topology.forwarding = Forwarding::port;
  if (random() % 4 == 0) topology.placement = Placement::row_on_each_machine(shape);
  if (random() % 3 == 0) {
    std::erase_if(topology.members, [&, first = topology.members.front()](NodeId node) {
      return node != first && random() % 4 == 0;
    });
  }
  return topology;
}

TEST(exchange_plans, any_pattern_is_proved_on_damaged_maps_and_partial_communicators) {
  MapRandom random(1);
  for (int trial = 0; trial < 150; ++trial) {
    SCOPED_TRACE(trial);
    const CommTopology topology = random_topology(random);
    for (const Amounts& amounts :
         {at_random(topology, random), diagonal(topology), eight_neighbours(topology)}) {
      if (amounts.empty()) continue;
      proved(topology, amounts);
      proved(topology, amounts, false);
    }
    if (trial % 5 == 0) proved(topology, everyone(topology), false);
  }
}

TEST(exchange_plans,
     a_save_fills_no_port_more_than_the_links_between_machines_whatever_their_rate) {
  for (const int rows : {2, 4, 8}) {
    for (const double rate : {1e6, 1e12}) {
      CommTopology topology = whole(Shape{32, 8});
      topology.placement = Placement::blocks(topology.map.shape(), rows, 8).at_rate(rate);
      Amounts copies;
      for (const Rank partner : choose_partners({topology.map, 1}, topology.placement))
        copies.emplace(Link(node_id(copies.size()), node_id(partner)), 16 * kSide);
      EXPECT_LE(fullness(topology, copies), rows / 2) << rows << " rows at " << rate;
    }
  }
}

// A save of 5 MB a node over slow links. The ranks of the `dead` are on their rows' last nodes.
std::pair<CommTopology, Amounts> save_without(const std::vector<std::size_t>& dead) {
  const Shape shape{16, 49};
  Map map(shape);
  std::vector<NodeId> spares(shape.rows);
  for (int row = 0; row < shape.rows; ++row) spares[row] = shape.node(row, shape.columns - 1);
  Holders::Moves moves;
  for (const std::size_t home : dead) {
    moves[node_id(home)] = spares[shape.row(node_id(home))];
    map.set_live(node_id(home), false);
  }
  map.set_holders(Holders(spares, moves));
  CommTopology topology = whole(map);
  std::erase_if(topology.members, [&](NodeId node) { return !map.holders().home_held_by(node); });
  topology.speed.bytes_per_second = 2.5e6;
  topology.placement = Placement::row_on_each_machine(shape).at_rate(100e6);
  const RankTable ranks(shape, 1, map.holders());
  Amounts copies;
  for (Rank rank = 0; const Rank partner : choose_partners(ranks, topology.placement))
    copies[{ranks.holder(rank++), ranks.holder(partner)}] = 40 * kSide;
  return {topology, copies};
}

TEST(exchange_plans, far_trades_shrink_the_packets_of_a_save_only_if_they_are_relayed) {
  const auto packet = [](const CommTopology& topology, const Amounts& copies) {
    proved(topology, copies);
    return Planner(topology).program(problem_of(copies), node_id(0)).packet_bytes;
  };
  const auto [sound, near] = save_without({});
  const auto [struck, far] = save_without({122});
  EXPECT_EQ(packet(struck, far), packet(sound, near));
  EXPECT_LT(packet(with_ports(struck), far), packet(with_ports(sound), near));
}

TEST(exchange_plans, long_trades_that_share_a_relay_have_two_packets_in_a_window) {
  const CommTopology topology = whole(Shape{64, 2, false});
  Amounts copies;
  add_shift(copies, topology, 32, 1, 2048 * kSide);
  const Program program = Planner(topology).program(problem_of(copies), node_id(0));
  ASSERT_EQ(program.send_channels.size(), 1);
  EXPECT_GE(program.send_channels[0].window / program.packet_bytes, 2);
}

TEST(exchange_plans, ranks_that_are_away_add_little_to_the_planning_of_a_save) {
  const auto steps = [](const std::vector<std::size_t>& dead) {
    const auto [topology, copies] = save_without(dead);
    const std::uint64_t before = steps_taken();
    Planner(topology).program(problem_of(copies), node_id(0));
    return steps_taken() - before;
  };
  for (const std::size_t other : {160, 260, 430, 700})
    EXPECT_LT(steps({122, other}), 10'000U) << other;
}

TEST(exchange_plans, a_cut_changes_only_routes_and_the_rerouted_plan_is_proved) {
  MapRandom random(2);
  for (int trial = 0; trial < 60; ++trial) {
    const CommTopology first = random_topology(random);
    CommTopology later = first;
    later.map = proofs::damaged(first.map, 0, 3, random);
    const Problem problem = problem_of(at_random(first, random));
    Planner planner(first);
    std::vector<Program> programs;
    for (const NodeId node : first.members) {
      const Program before = planner.program(problem, node);
      programs.push_back(planner.rerouted(problem, node, later));
      EXPECT_EQ(programs.back().channels_hash, before.channels_hash);
      EXPECT_TRUE(std::ranges::equal(programs.back().lanes, before.lanes,
                                     [](const Lane& one, const Lane& other) {
                                       return one.steps[0].range == other.steps[0].range &&
                                              one.steps[0].sources == other.steps[0].sources;
                                     }));
    }
    const verifier::Verification verdict = verifier::verify(later, problem, programs);
    EXPECT_TRUE(verdict) << trial << ": " << verdict.complaint;
  }
}

TEST(exchange_plans, a_diagonal_partner_costs_one_port_with_routers_and_two_without) {
  for (const bool wrap : {true, false}) {
    const CommTopology topology = whole(Shape{16, 16, wrap});
    EXPECT_EQ(fullness(topology, diagonal(topology)), 1);
    EXPECT_LE(fullness(with_ports(topology), diagonal(topology)), wrap ? 2 : 4);
  }
}

TEST(exchange_plans, a_diagonal_partner_is_reached_round_holes_and_cuts_without_a_relay) {
  MapRandom random(3);
  const CommTopology topology = whole(proofs::damaged(Map({32, 32}), 3, 3, random));
  EXPECT_EQ(fullness(topology, diagonal(topology)), 1);
  EXPECT_LE(fullness(with_ports(topology), diagonal(topology)), 2.5);
}

// Partners go by homes, and step over the spares' column.
TEST(exchange_plans, a_diagonal_partner_that_has_moved_to_a_spare_is_reached_without_a_relay) {
  const Shape shape{32, 33};
  std::vector<NodeId> spares(shape.rows);
  for (int row = 0; row < shape.rows; ++row) spares[row] = shape.node(row, 32);
  for (const int takeovers : {0, 1, 3, 10}) {
    Map map(shape);
    Holders::Moves moves;
    for (int moved = 0; moved < takeovers; ++moved) {
      const NodeId home = shape.node((5 + 7 * moved) % 32, (14 + 11 * moved) % 32);
      moves[home] = spares[shape.row(home)];
      map.set_live(home, false);
    }
    map.set_holders(Holders(spares, moves));
    CommTopology topology{map};
    Amounts amounts;
    for (int rank = 0; rank < 32 * 32; ++rank) {
      const NodeId from = map.holders().holder(shape.node(rank / 32, rank % 32));
      topology.members.push_back(from);
      amounts[{from, map.holders().holder(shape.node((rank / 32 + 1) % 32, (rank + 1) % 32))}] =
          16 * kSide;
    }
    std::ranges::sort(topology.members);
    EXPECT_EQ(fullness(topology, amounts), 1);
    EXPECT_LE(fullness(with_ports(topology), amounts), takeovers == 0 ? 2 : 2.5);
  }
}

TEST(exchange_plans, corners_add_a_seventeenth_to_each_port) {
  const CommTopology topology = whole(Shape{16, 16});
  EXPECT_DOUBLE_EQ(fullness(topology, eight_neighbours(topology)), 18.0 / 17);
}

TEST(exchange_plans, a_side_is_shared_among_the_ways_round_a_cut) {
  MapRandom random(4);
  const CommTopology topology = whole(proofs::damaged(Map({16, 16}), 3, 5, random));
  EXPECT_LE(fullness(topology, eight_neighbours(topology)), 1.35);
}

TEST(exchange_plans, a_fold_is_spread_over_many_rows) {
  const CommTopology topology = whole(Shape{32, 32});
  EXPECT_LE(fullness(topology, fold(topology)), 1.4);
  EXPECT_GE(fullness(topology, fold(topology), false), 4);
}

TEST(exchange_plans, express_lanes_relieve_the_ports_of_an_all_to_all) {
  MapRandom random(6);
  for (const auto& [map, share] :
       {std::pair(Map({16, 16}), 0.56), std::pair(Map({8, 8}), 0.9), std::pair(Map({9, 9}), 1.),
        std::pair(Map({3, 20, false}), 1.), std::pair(Map({4, 16}), 1.),
        std::pair(Map({13, 15}), 1.), std::pair(Map({12, 12, false}), 0.6),
        std::pair(proofs::damaged(Map({12, 12}), 2, 2, random), 0.9)}) {
    const CommTopology topology = whole(map);
    const Amounts amounts = everyone(topology);
    EXPECT_LE(fullness(topology, amounts, false),
              share * fullness(with_ports(topology), amounts, false));
  }
}

TEST(exchange_plans, a_long_all_to_all_is_levelled_on_narrow_grids_and_meshes) {
  MapRandom random(6);
  for (const auto& [topology, share] :
       {std::pair(whole(Shape{3, 17, false}), 0.7), std::pair(whole(Shape{2, 13}), 0.85),
        std::pair(whole(proofs::damaged(Map({7, 9}), 1, 2, random)), 0.85),
        std::pair(with_ports(whole(Shape{7, 9, false})), 0.9)}) {
    Amounts few = everyone(topology);
    for (auto& [link, elements] : few) elements = 1;
    EXPECT_LE(fullness(topology, everyone(topology), false),
              share * fullness(topology, few, false));
  }
}

// After a mismatch, some members have planned a call that the others have not.
TEST(exchange_plans, a_halo_has_the_same_routes_after_one_of_another_type) {
  MapRandom random(1);
  for (int trial = 0; trial < 60; ++trial) {
    const CommTopology topology = whole(proofs::damaged(Map({5, 6}), 1, 4, random));
    const std::size_t side = 512 * (1 + random() % 40);
    const auto hash_of = [&](Planner& planner, std::size_t element) {
      const Problem halo = halo_problem(halo_trades(topology), side, element);
      return planner.program(halo, topology.members.front()).flows_hash;
    };
    Planner fresh(topology);
    Planner used(topology);
    hash_of(used, 512);
    EXPECT_EQ(hash_of(used, 1), hash_of(fresh, 1)) << trial;
  }
}

TEST(exchange_plans, a_slow_link_gets_no_more_than_it_can_carry) {
  Map map({8, 8});
  map.rates().set(Link(node_id(9), node_id(10)), step_below(0.05));
  const CommTopology topology = whole(map);
  const verifier::Traffic traffic = proved(topology, eight_neighbours(topology)).traffic;
  EXPECT_LE(traffic.nodes[9].links[index(Direction::east)].bytes, traffic.busiest_port() / 20);
}

TEST(exchange_plans, planning_for_4096_nodes_takes_a_bounded_number_of_steps) {
  MapRandom random(5);
  const CommTopology healthy = whole(Shape{64, 64});
  const CommTopology damaged = whole(proofs::damaged(healthy.map, 40, 10, random));
  const auto budgets = [](const CommTopology& topology, const Amounts& amounts) {
    Planner planner(topology);
    const Problem problem = problem_of(amounts);
    const std::uint64_t before = steps_taken();
    planner.program(problem, topology.members.front());
    return static_cast<double>(steps_taken() - before) / StepBudget::kStepsForEachNode / 4096;
  };
  EXPECT_LE(budgets(healthy, eight_neighbours(healthy)), 0.01);
  EXPECT_LE(budgets(healthy, diagonal(healthy)), 0.01);
  EXPECT_LE(budgets(healthy, fold(healthy)), 11);
  EXPECT_LE(budgets(damaged, eight_neighbours(damaged)), 11);
  EXPECT_LE(budgets(damaged, diagonal(damaged)), 11);
  EXPECT_LE(budgets(damaged, at_random(damaged, random)), 11);
}

TEST(exchange_plans, the_verifier_rejects_an_express_route_that_misses_its_stops) {
  const CommTopology topology = whole(Shape{8, 8});
  const Problem problem = problem_of(everyone(topology), false);
  std::vector<Program> programs = proofs::programs_for(topology, problem);
  Route& route = programs[0].send_channels[35].route;
  route = route.reversed().reversed();
  EXPECT_EQ(verifier::verify(topology, problem, programs).flaw, verifier::Flaw::link_conflict);
}

TEST(exchange_plans, the_verifier_rejects_a_message_that_lands_in_anothers_place) {
  const CommTopology topology = whole(Shape{4, 4});
  const Problem problem = problem_of(everyone(topology));
  for (const bool when_sent : {true, false}) {
    std::vector<Program> programs = proofs::programs_for(topology, problem);
    std::vector<Step*> steps;
    for (Lane& lane : programs[5].lanes) {
      if (lane.steps[0].keep != when_sent) steps.push_back(lane.steps.data());
    }
    std::swap(steps.at(2)->range, steps.at(3)->range);
    EXPECT_EQ(verifier::verify(topology, problem, programs).flaw, verifier::Flaw::wrong_output);
  }
}

TEST(exchange_plans, with_four_ports_any_pattern_is_proved_on_damaged_maps) {
  MapRandom random(2);
  for (int trial = 0; trial < 40; ++trial) {
    SCOPED_TRACE(trial);
    CommTopology topology = random_topology(random);
    topology.forwarding = Forwarding::links;
    proved(topology, at_random(topology, random), trial % 2 == 0);
  }
}

TEST(exchange_plans, with_four_ports_a_long_trade_takes_both_ways_round_its_corner) {
  CommTopology topology = whole(Shape{6, 6});
  topology.forwarding = Forwarding::links;
  for (const bool knows_all : {false, true}) {
    const Amounts one = {{{node_id(0), node_id(14)}, 16 * kSide}};
    EXPECT_LE(proved(topology, one, knows_all).traffic.busiest_link().bytes, 8 * 8 * kSide);
  }
}

}  // namespace
}  // namespace gridcast::plan
