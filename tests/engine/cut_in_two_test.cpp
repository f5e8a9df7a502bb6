// A torus that goes on without a row, and then loses another. See grid/needed_nodes.hpp.
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

constexpr Shape kShape{9, 5};
constexpr int kFirstLost = 2;
constexpr Duration kSave = 100ms;  // Through one link.

// Twelve timesteps of a second, each of which is saved. The last row is spare.
class Job {
 public:
  explicit Job(bool has_spare_column = false, std::uint64_t seed = 0)
      : simulation(setup(has_spare_column, seed),
                   [this](sim::Process& process) { play(process); }) {
    simulation.observe([this](NodeId /*node*/, const Event& event) {
      if (event.kind == EventKind::evicted || event.kind == EventKind::isolated) ++ended;
      if (event.kind == EventKind::cut_in_two) ++waited;
    });
  }

  void to_row(Duration at, int row, void (sim::Simulation::*fault)(NodeId)) {
    for (int column = 0; column < kShape.columns; ++column) to(at, kShape.node(row, column), fault);
  }
  void to(Duration at, NodeId node, void (sim::Simulation::*fault)(NodeId)) {
    simulation.after(at, [=, this] { (simulation.*fault)(node); });
  }
  Job& run() {
    EXPECT_EQ(simulation.run(), std::nullopt);
    return *this;
  }

  std::map<Rank, double> results;
  int restores = 0;  // These two are of rank 0, whose row is never lost.
  int last_saved = 0;
  Duration last_save{};
  int ended = 0;
  int waited = 0;
  sim::Simulation simulation;

 private:
  static sim::Setup setup(bool has_spare_column, std::uint64_t seed) {
    sim::Setup made{
        .first_map = Map(kShape), .keeps_checkpoints = true, .near_partners = true, .patience = 1h};
    std::vector<NodeId> spares = made.first_map.live_nodes();
    std::erase_if(spares, [&](NodeId node) {
      return kShape.row(node) != kShape.rows - 1 && !(has_spare_column && kShape.column(node) == 4);
    });
    made.first_map.set_holders(Holders(spares));
    made.speed.bytes_per_second = 5e5;
    made.timeouts.isolation = 10s;
    made.seed = seed;
    if (seed != 0) made.jitter = made.delay = 2ms;
    return made;
  }

  void play(sim::Process& process) {
    Communicator world = process.join();
    int step = 0;
    double value = std::sqrt(world.rank() + 2.0);
    std::vector<std::byte> ballast(50'000);
    const auto state = [&] {
      return RankState{{"step", step}, {"value", value}, {"more", ballast}};
    };
    const auto work = [&] {
      restores += world.rank() == 0 ? 1 : 0;
      EXPECT_GE(step, last_saved);
      Outcome outcome;
      while (outcome && step < 12) {
        process.sleep(1s);
        double sum = 0;
        outcome = world.allreduce(std::span(&value, 1), std::span(&sum, 1), Op::sum);
        value = std::sqrt(sum + value);
        ++step;
        const Time began = process.now();
        if (outcome) outcome = world.save(state());
        if (outcome && world.rank() == 0) last_saved = step;
        last_save = process.now() - began;
      }
      if (outcome) expect_no_conflict(world);
      if (outcome) results[world.rank()] = value;
      return outcome;
    };
    const Outcome end = world.survive(
        state, [] {}, work);
    EXPECT_TRUE(end || end.error() == Error::moved) << end;
    if (!end && process.id().slot == 0)
      to(1ms, process.id().node, &sim::Simulation::restart);  // As a launcher does.
  }
};

using sim::Simulation;

TEST(AfterALostRow, ASaveTakesOneLinksTime) {
  for (const bool has_spare_column : {false, true}) {
    Job job(has_spare_column);
    job.to_row(1500ms, kFirstLost, &Simulation::kill);
    EXPECT_EQ(job.run().results, Job(has_spare_column).run().results);
    EXPECT_LT(job.last_save, kSave * 13 / 10);
  }
}

struct ASecondLostRow : testing::TestWithParam<int> {
  // The repair comes long after `isolation-timeout`.
  static void play(Job& job, int repaired, bool has_spare_column = false) {
    job.to_row(1500ms, kFirstLost, &Simulation::kill);
    job.to_row(50s, repaired, &Simulation::restart);
    EXPECT_EQ(job.run().results, Job(has_spare_column).run().results);
    EXPECT_EQ(job.ended, 0);
    EXPECT_GE(job.restores, 3);  // Ranks may then go home too.
  }
};

TEST_P(ASecondLostRow, TakesNoCheckpointWhicheverRowIsRepaired) {
  for (const int repaired : {kFirstLost, GetParam()}) {
    for (const bool has_spare_column : {false, true}) {
      Job job(has_spare_column);
      job.to_row(5s, GetParam(), &Simulation::kill);
      play(job, repaired, has_spare_column);
    }
  }
}

TEST_P(ASecondLostRow, TakesNoCheckpointIfItFallsSilent) {
  Job job;
  job.to_row(5s, GetParam(), &Simulation::power_off);
  play(job, GetParam());
}

TEST_P(ASecondLostRow, TakesNoCheckpointIfItsNodesGoAndReturnOneByOne) {
  Job job;
  job.to_row(1500ms, kFirstLost, &Simulation::kill);
  for (int column = 0; column < kShape.columns; ++column) {
    job.to(5s + column * 5s, kShape.node(GetParam(), column), &Simulation::kill);
    job.to(50s + column * 20s, kShape.node(GetParam(), column), &Simulation::restart);
  }
  EXPECT_EQ(job.run().results, Job().run().results);
  EXPECT_EQ(job.ended, 0);
}

INSTANTIATE_TEST_SUITE_P(Rows, ASecondLostRow, testing::Values(1, 4, 6, 8));

// For more seeds, add --gtest_shuffle --gtest_repeat=N.
TEST(AfterALostRow, AnyRowOrColumnMayFailInAnyWayAndBeRepairedInAnyOrder) {
  const auto calm = std::array{Job(false).run().results, Job(true).run().results};
  const std::uint64_t first =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * 4ULL : 1;
  for (std::uint64_t seed = first; seed < first + 4; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto up_to = [&](Duration most) { return Duration(random() % most.count()); };
    Job job(seed % 2 == 1, seed);
    job.to_row(1500ms, kFirstLost, &Simulation::kill);
    const auto line = static_cast<int>(random() % (kShape.rows + kShape.columns));
    const Duration begins = 4s + up_to(4s);
    const Duration spread = std::array<Duration, 3>{1ns, 50ms, 3s}.at(random() % 3);
    const auto fault = random() % 2 == 0 ? &Simulation::kill : &Simulation::power_off;
    const Duration repair = 12s + up_to(30s);
    for (const NodeId node : Map(kShape).live_nodes()) {
      if (kShape.row(node) == kFirstLost) continue;
      if (kShape.row(node) != line && kShape.column(node) != line - kShape.rows) continue;
      job.to(begins + up_to(spread), node, fault);
      job.to(repair + up_to(4 * spread), node, &Simulation::restart);
    }
    if (random() % 2 == 0) job.to_row(repair + up_to(spread), kFirstLost, &Simulation::restart);
    EXPECT_EQ(job.run().results, calm.at(seed % 2));
  }
}

// The middle one of three silent nodes beside the lost row might only be cut off.
TEST(AfterALostRow, NodesThatAreReallyDeadAreDoneWithoutOnceOthersSuffice) {
  Job job;
  job.to_row(1500ms, kFirstLost, &Simulation::kill);
  job.simulation.after(2s, [&] { job.simulation.cut({kShape.node(3, 1), kShape.node(4, 1)}); });
  for (const int column : {0, 1, 2}) job.to(8s, kShape.node(3, column), &Simulation::power_off);
  job.to_row(30s, kFirstLost, &Simulation::restart);
  EXPECT_EQ(job.run().results, Job().run().results);
  EXPECT_GE(job.restores, 3);
  EXPECT_GT(job.waited, 0);
}

}  // namespace
}  // namespace gridcast
