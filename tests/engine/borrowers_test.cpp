// Communicators that lack a few live nodes borrow links, as the world does (see engine/lender.hpp).
// Times are on the simulator's virtual clock.
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

constexpr Shape kTorus{8, 9};
constexpr Rank kLender = 31;  // The middle of that grid.

std::optional<Communicator> all_but(Communicator& world, std::vector<Rank> left_out) {
  const bool is_out = std::ranges::count(left_out, world.rank()) > 0;
  return world.split("all but " + std::to_string(left_out.front()), is_out ? -1 : 0).communicator;
}

struct Sum {
  Duration took{};
  std::uint64_t relayed_bytes = 0;
  std::vector<double> total;
};

// A long sum over all of the map but one node. A dead node and a cut link are in its way.
Sum sum_without(Rank absent, bool is_dead, const std::string& algorithm) {
  Map map(kTorus);
  map.set_live(node_id(12), false);
  map.set_live(node_id(absent), !is_dead);
  map.cut({node_id(56), node_id(57)});
  Sum sum;
  const sim::Setup setup{.first_map = map, .algorithms = {{Collective::allreduce, algorithm}}};
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    if (std::optional<Communicator> part = all_but(world, {absent})) {
      std::vector<double> values(200'000, 1 / (3.0 + world.rank()));
      const Time began = process.now();
      EXPECT_TRUE(part->allreduce(std::span(values), std::span(values), Op::sum));
      sum.took = std::max(sum.took, process.now() - began);
      sum.total = values;
    }
    EXPECT_TRUE(world.barrier());
    sum.relayed_bytes += world.statistics().relayed_bytes;
    expect_no_conflict(world);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  return sum;
}

TEST(ACommunicatorThatLacksALiveNode, SumsAsIfThatWereDead) {
  for (const char* algorithm : {"row-column", "snake"}) {
    for (const Rank absent : {0, kLender, 40}) {
      const Sum beside_live = sum_without(absent, false, algorithm);
      const Sum beside_dead = sum_without(absent, true, algorithm);
      EXPECT_LT(beside_live.took, 1.02 * beside_dead.took) << algorithm << " without " << absent;
      EXPECT_EQ(beside_live.relayed_bytes, beside_dead.relayed_bytes);
      EXPECT_TRUE(beside_live.total == beside_dead.total);
    }
  }
}

// Three borrowers with different call roots, and two nodes that only relays can join, all sum at
// once. After a loss of members each goes on with those that are left.
void sum_side_by_side(const std::function<void(sim::Simulation&)>& strike) {
  const sim::Setup setup{.first_map = Map(kTorus),
                         .algorithms = {{Collective::allreduce, "snake"}}};
  std::optional<sim::Simulation> simulation;
  simulation.emplace(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    std::array parts = {
        all_but(world, {kLender, 2}), all_but(world, {2, 60, kLender + 1}),
        all_but(world, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17}),
        world.split("pair", world.rank() == 2 || world.rank() == 60 ? 0 : -1).communicator};
    if (world.rank() == 0) strike(*simulation);
    for (int round = 0; round < 2; ++round) {
      std::vector ones(parts.size(), std::vector<double>(20'000, 1.0));
      std::vector totals = ones;
      std::vector<std::optional<Request>> requests(parts.size());
      for (std::size_t i = 0; i < parts.size(); ++i) {
        if (!parts[i]) continue;
        requests[i] = parts[i]->start(
            Communicator::typed(Collective::allreduce, std::span(ones[i]), std::span(totals[i])));
      }
      for (std::size_t i = 0; i < parts.size(); ++i) {
        if (!parts[i]) continue;
        const Outcome outcome = requests[i].value().wait();
        if (outcome.error() == Error::membership_changed) continue;
        EXPECT_TRUE(outcome) << outcome;
        const auto members = static_cast<double>(outcome.members().size());
        EXPECT_EQ(std::ranges::count(totals[i], members), std::ssize(totals[i]));
      }
    }
    expect_no_conflict(world);
  });
  EXPECT_EQ(simulation->run(), std::nullopt);
}

TEST(BorrowersThatOverlap, TakeTurns) {
  sum_side_by_side([](sim::Simulation&) {});
}

TEST(BorrowersThatOverlap, GoOnWhenTheLenderDies) {
  for (const Duration wait : {1ms, 5ms, 15ms}) {
    sum_side_by_side([&](sim::Simulation& simulation) {
      simulation.after(wait, [&] { simulation.kill(node_id(kLender)); });
    });
  }
}

// Node 11 is then joined to the first communicator only through node 2, which is no member.
TEST(BorrowersThatOverlap, GoOnByRelaysWhenCutsPartTheirMembers) {
  sum_side_by_side([](sim::Simulation& simulation) {
    simulation.after(3ms, [&] {
      for (const int neighbour : {10, 12, 20}) simulation.cut({node_id(11), node_id(neighbour)});
    });
  });
}

// A long sum by a custom operation on a damaged grid, which a link's cut may interrupt. Each row
// sums one number after another meanwhile.
struct CustomSum {
  Duration took{};
  Duration longest_of_a_row{};
  std::vector<double> total;
};

CustomSum custom_sum(const std::string& algorithm, bool has_rows, std::optional<Duration> cut) {
  Map map({4, 4});
  map.set_live(node_id(6), false);
  CustomSum sum;
  const sim::Setup setup{.first_map = map, .algorithms = {{Collective::allreduce, algorithm}}};
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    std::optional<Communicator> row;
    if (has_rows) row = world.split_rows().communicator;
    std::vector<double> values(1'000'000, 1 / (3.0 + world.rank()));
    const Time began = process.now();
    Request request = world.start(
        world.typed(Collective::allreduce, values, values, 0, {}, custom<double>(std::plus())));
    for (int round = 0; row && round < 5; ++round) {
      process.sleep(10ms);
      const Time called = process.now();
      std::array one = {1};
      EXPECT_TRUE(row->allreduce(one, one, Op::min));
      sum.longest_of_a_row = std::max(sum.longest_of_a_row, process.now() - called);
    }
    EXPECT_TRUE(request.wait());
    sum.took = std::max(sum.took, process.now() - began);
    sum.total = values;
    expect_no_conflict(world);
  });
  if (cut) simulation.after(*cut, [&] { simulation.cut({node_id(8), node_id(9)}); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  return sum;
}

TEST(ACustomOperation, LeavesOtherCommunicatorsTheirLinks) {
  for (const char* algorithm : {"row-column", "snake"}) {
    const CustomSum sum = custom_sum(algorithm, true, std::nullopt);
    EXPECT_LT(sum.longest_of_a_row, sum.took / 2) << algorithm;
  }
}

TEST(ACustomOperation, GivesTheSameBitsByRelaysAsOverBorrowedLinks) {
  for (const char* algorithm : {"row-column", "snake"}) {
    const CustomSum alone = custom_sum(algorithm, false, std::nullopt);
    EXPECT_TRUE(custom_sum(algorithm, true, std::nullopt).total == alone.total);
    EXPECT_TRUE(custom_sum(algorithm, true, alone.took / 2).total == alone.total);
  }
}

}  // namespace
}  // namespace gridcast
