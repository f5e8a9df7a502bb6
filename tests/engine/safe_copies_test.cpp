// A checkpoint is never less safe by the library's own choice: lost copies are remade while
// programs compute, and no move leaves a state where one loss would take it.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "grid/partners.hpp"
#include "sim/random.hpp"
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

sim::Setup with_spares(Shape shape, const std::vector<std::size_t>& spares) {
  sim::Setup setup{.first_map = Map(shape), .keeps_checkpoints = true};
  std::vector<NodeId> nodes;
  nodes.reserve(spares.size());
  for (const std::size_t spare : spares) nodes.push_back(node_id(spare));
  setup.first_map.set_holders(Holders(nodes));
  setup.timeouts.isolation = 60s;
  setup.timeouts.start = 60s;
  setup.casting_votes = std::make_shared<CastingVotes>();
  return setup;
}

// Each timestep saves, computes and sums. A node whose ranks go home is restarted.
class Job {
 public:
  explicit Job(const sim::Setup& setup)
      : simulation(setup, [this](sim::Process& process) { play(process); }),
        ranks_(setup.ranks().size()) {
    simulation.observe([this](NodeId node, const Event& event) {
      if (event.kind != EventKind::moved) return;
      ++moves;
      if (static_cast<Wish>(event.detail) == Wish::go_home) restart_after(50ms, node);
      if (on_move) std::exchange(on_move, {})();
    });
  }

  Job& run() {
    complaint = simulation.run();
    return *this;
  }
  void restart_after(Duration wait, NodeId node) {
    simulation.after(wait, [this, node] {
      if (finishers_ == 0) simulation.restart(node);
    });
  }
  void kill_after(Duration wait, std::size_t node) {
    simulation.after(wait, [this, node] { simulation.kill(node_id(node)); });
  }
  bool has_finished() const { return finishers_ >= ranks_ && beginnings_ == ranks_; }

  Timestep declared = Timestep::ordinary;
  int timesteps = 3;
  Duration computing = 10s;
  Duration setting_up{};  // A newcomer's, before its restore.
  std::size_t ballast = 20'000;
  Placement racks;
  std::function<void()> on_move;
  int moves = 0;
  bool has_lost_a_state = false;
  std::optional<std::string> complaint;
  sim::Simulation simulation;

 private:
  void play(sim::Process& process) try {
    process.checkpoints.timing.most_timesteps = 1;
    process.checkpoints.racks = racks;
    Communicator world = process.join();
    if (world.rejoined()) process.sleep(setting_up);
    int step = 0;
    std::vector<int> field(ballast + 100 * (world.rank() % 2));
    const auto state = [&] { return RankState{{"step", step}, {"field", field}}; };
    const auto begin = [&] {
      ++beginnings_;
      std::ranges::fill(field, world.rank());
    };
    const auto work = [&] {
      EXPECT_EQ(std::ranges::count(field, world.rank() + step), std::ssize(field));
      for (; step < timesteps; ++step) {
        Outcome outcome = world.begin_timestep(state(), declared);
        if (!outcome) return outcome;
        process.sleep(computing);
        std::array total{step};
        outcome = world.allreduce(total, total, Op::sum);
        if (!outcome) return outcome;
        EXPECT_EQ(total[0], step * world.size());
        for (int& cell : field) ++cell;
      }
      return world.save(state());
    };
    const Error end = world.survive(state, begin, work).error();
    finishers_ += end == Error::none ? 1 : 0;
    has_lost_a_state = has_lost_a_state || end == Error::state_lost;
    if (end == Error::moved) world.rejoin();  // It throws once the node has ended.
  } catch (const JoinError&) {  // NOLINT(bugprone-empty-catch): has_finished() shows it.
  }

  int ranks_;
  int beginnings_ = 0;
  int finishers_ = 0;
};

class TwoDeaths : public testing::TestWithParam<Timestep> {
 protected:
  // Of node 0, and 3 s later of each other in turn, in one timestep's computing.
  void expect_outlived(const sim::Setup& setup, const std::function<void(Job&)>& prepare = {},
                       std::size_t first = 0) const {
    for (std::size_t second = 0; second < setup.first_map.shape().size(); ++second) {
      if (second == first) continue;
      Job job(setup);
      job.declared = GetParam();
      job.kill_after(11s, first);
      job.kill_after(14s, second);
      for (const std::size_t node : {first, second}) job.restart_after(25s, node_id(node));
      if (prepare) prepare(job);
      EXPECT_TRUE(job.run().has_finished()) << "with node " << second;
      EXPECT_EQ(job.complaint, std::nullopt);
    }
  }
};

TEST_P(TwoDeaths, AreOutlivedThoughAllRanksCompute) {
  sim::Setup setup = with_spares({3, 3}, {2, 5, 8});
  expect_outlived(setup);
  setup.ranks_per_node = 2;
  expect_outlived(setup, {}, 4);
}

TEST_P(TwoDeaths, AreOutlivedThoughTheNewcomerHasYetToRestore) {
  expect_outlived(with_spares({3, 3}, {2, 5, 8}), [](Job& job) {
    job.setting_up = 20s;
    job.computing = 2s;
    job.timesteps = 8;
  });
}

TEST_P(TwoDeaths, AreOutlivedThoughNoSpareIsLeftForTheFirst) {
  sim::Setup setup = with_spares({3, 3}, {8});
  setup.ranks_per_node = 2;
  expect_outlived(setup, [](Job& job) {
    job.kill_after(1s, 8);
    job.restart_after(25s, node_id(8));
  });
}

TEST_P(TwoDeaths, AreOutlivedInAJobWithoutSpares) { expect_outlived(with_spares({3, 3}, {})); }

INSTANTIATE_TEST_SUITE_P(InTimesteps, TwoDeaths, testing::Values(Timestep::ordinary, replayable));

// The loss strikes as the first node goes, and all that it takes are restarted.
void lose_in_the_move(Job& job, const std::vector<NodeId>& nodes, Duration delay = {}) {
  job.computing = 1s;
  job.timesteps = 7;
  job.setting_up = 500ms;
  job.on_move = [&job, nodes, delay] {
    for (const NodeId node : nodes) {
      job.kill_after(delay, index(node));
      job.restart_after(2s, node);
    }
  };
}

TEST(AMove, HomeOutlivesTheDeathOfTheOnlyOtherNodeWithRanks) {
  for (const Timestep declared : {Timestep::ordinary, replayable}) {
    for (const Slot ranks_per_node : {1, 3}) {
      sim::Setup setup = with_spares({1, 3}, {2});
      setup.ranks_per_node = ranks_per_node;
      Job job(setup);
      job.declared = declared;
      job.kill_after(1500ms, 0);
      job.restart_after(2s, node_id(0));
      lose_in_the_move(job, {node_id(1)});
      EXPECT_TRUE(job.run().has_finished());
      EXPECT_GE(job.moves, 1);
    }
  }
}

TEST(AMove, OfTwoNodesOutlivesAColumn) {
  Job job(with_spares({3, 3}, {2, 5, 8}));
  job.simulation.after(1500ms, [&] {
    for (const std::size_t node : {4, 7}) job.simulation.retire(node_id(node));
  });
  lose_in_the_move(job, {node_id(0), node_id(3), node_id(6)});
  EXPECT_TRUE(job.run().has_finished());
  EXPECT_GE(job.moves, 2);
}

TEST(AMove, OnAMeshOutlivesARackAndTheLossOfASecondPartnersSide) {
  struct Case {
    Shape shape;
    std::pair<int, int> rack;
    std::size_t mover = 0;
  };
  for (const auto& [shape, rack, mover] :
       {Case{{5, 6, false}, {3, 4}, 18}, Case{{6, 6, false}, {4, 4}, 32}}) {
    std::vector<std::size_t> spares(shape.rows);
    for (int row = 0; row < shape.rows; ++row) spares[row] = index(shape.node(row, 5));
    const sim::Setup setup = with_spares(shape, spares);
    Job job(setup);
    job.racks = Placement::blocks(shape, rack.first, rack.second);
    std::vector<NodeId> lost = setup.first_map.live_nodes();
    std::erase_if(lost, [&](NodeId node) { return job.racks.separates(node, node_id(0)); });
    job.simulation.after(1500ms, [&job, node = node_id(mover)] { job.simulation.retire(node); });
    lose_in_the_move(job, lost);
    EXPECT_TRUE(job.run().has_finished()) << mover;
    EXPECT_GE(job.moves, 1) << mover;
  }
}

sim::Setup draw_setup(sim::Random& random) {
  // Small grids have the fewest safe places.
  const Shape shape{random.between(1, random.percent(70) ? 3 : 5),
                    random.percent(70) ? 3 : random.between(4, 6), random.percent(80)};
  std::set<std::size_t> spares;
  for (int row = 0; row < shape.rows; ++row) {
    if (row == 0 || random.percent(85)) spares.insert(index(shape.node(row, shape.columns - 1)));
  }
  sim::Setup setup = with_spares(shape, {spares.begin(), spares.end()});
  setup.ranks_per_node = random.pick(std::array<Slot, 3>{1, 1, 2});
  setup.placement =
      random.percent(30) ? Placement::blocks(shape, 2, 2) : Placement::blocks(shape, 1, 1);
  setup.seed = random.next();
  setup.jitter = random.up_to(300us);
  return setup;
}

// It mostly takes the keeper of the mover's copy.
std::vector<NodeId> draw_loss(sim::Random& random, const sim::Setup& setup, NodeId mover) {
  const Shape& shape = setup.first_map.shape();
  const RankTable ranks = setup.ranks();
  const Rank keeper =
      choose_partners(ranks, FailureDomains(setup.placement))[ranks.rank_from(mover)];
  const NodeId one = random.percent(75) ? ranks.home(keeper) : node_id(random.below(shape.size()));
  const std::size_t kind = random.pick(std::array{0, 1, 2, 2, 3});
  std::vector<NodeId> nodes = setup.first_map.live_nodes();
  std::erase_if(nodes, [&](NodeId node) {
    return std::array{node != one, shape.row(node) != shape.row(one),
                      shape.column(node) != shape.column(one), setup.placement.separates(node, one)}
        .at(kind);
  });
  return nodes;
}

// Nodes retire, or one goes home, beside the loss of a node, a row, a column or a machine. If that
// loss alone would have left the checkpoint, it must leave it now. MOVE_SEEDS=0-2000 plays more.
TEST(MoveSchedules, LoseNoCheckpointThatTheLossAloneWouldHaveLeft) {
  std::uint64_t first = 0;
  std::uint64_t end = 100;
  if (const char* const seeds = std::getenv("MOVE_SEEDS")) {  // NOLINT(concurrency-mt-unsafe)
    const std::string range = seeds;
    first = std::stoull(range);
    end = std::stoull(range.substr(range.find('-') + 1));
  }
  std::uint64_t outlived = 0;
  for (std::uint64_t seed = first; seed < end; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    sim::Random random(seed);
    sim::Setup setup = draw_setup(random);
    const RankTable ranks = setup.ranks();
    const auto any_home = [&] { return ranks.home(random.between(0, ranks.size() - 1)); };
    const std::array movers = {any_home(), any_home()};
    const std::vector<NodeId> loss = draw_loss(random, setup, movers[0]);
    const bool goes_home = random.percent(40);
    const Timestep declared = random.pick(std::array{Timestep::ordinary, replayable});
    const auto play = [&](Job& job, bool moves) {
      job.declared = declared;
      lose_in_the_move(job, loss, random.percent(50) ? Duration() : random.up_to(3ms));
      if (goes_home) job.kill_after(1500ms, index(movers[0]));
      job.simulation.after(3500ms, [&job, &movers, moves, goes_home] {
        if (!moves) return std::exchange(job.on_move, {})();
        if (goes_home) return job.simulation.restart(movers[0]);
        for (const NodeId node : movers) job.simulation.retire(node);
      });
      if (goes_home && !moves) job.restart_after(5500ms, movers[0]);
      job.run();
    };
    Job still(setup);
    play(still, false);
    if (!still.has_finished()) continue;
    setup.casting_votes = std::make_shared<CastingVotes>();
    Job moving(setup);
    play(moving, true);
    EXPECT_FALSE(moving.has_lost_a_state);
    if (moving.moves > 0 && moving.has_finished()) ++outlived;
  }
  EXPECT_GE(outlived, (end - first) / 3);
}

}  // namespace
}  // namespace gridcast
