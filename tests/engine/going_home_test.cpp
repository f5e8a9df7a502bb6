// Ranks that go home in replayable timesteps send their images ahead. See checkpoint/hand_over.cpp.
#include <gtest/gtest.h>

#include <numeric>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

constexpr Shape kShape{4, 4};
constexpr NodeId kHome{5};
constexpr NodeId kHolder{7};
constexpr Duration kSave = 200ms;

// Ten timesteps of a second. Node 5 dies in the second, and is repaired in the fourth.
class Job {
 public:
  explicit Job(const std::vector<NodeId>& repaired = {kHome})
      : simulation(setup(), [this](sim::Process& process) { play(process); }) {
    for (const NodeId node : repaired) {
      simulation.after(1500ms, [this, node] { simulation.kill(node); });
      simulation.after(4s, [this, node] { simulation.restart(node); });
    }
  }

  Job& run() {
    EXPECT_EQ(simulation.run(), std::nullopt);
    return *this;
  }

  std::map<Rank, std::uint64_t> results;
  std::map<Rank, NodeId> holders;
  Duration longest_save{};  // These three are of rank 0.
  Time began_move = kNever;
  int restores = 0;
  sim::Simulation simulation;

 private:
  static sim::Setup setup() {
    sim::Setup made{.first_map = Map(kShape), .ranks_per_node = 2, .keeps_checkpoints = true};
    made.first_map.set_holders(Holders({NodeId{3}, NodeId{7}, NodeId{11}, NodeId{15}}));
    made.speed.bytes_per_second = 2e6;
    return made;
  }

  void play(sim::Process& process) {
    Communicator world = process.join();
    int step = 0;
    std::vector<std::uint64_t> field(25'000 + world.rank());
    const auto state = [&] { return RankState{{"step", step}, {"field", field}}; };
    const auto begin = [&] { std::iota(field.begin(), field.end(), world.rank() * 1'000'003); };
    const auto work = [&] {
      restores += world.rank() == 0 ? 1 : 0;
      for (; step < 10; ++step) {
        const Time began = process.now();
        Outcome outcome = world.begin_timestep(state(), replayable);
        if (world.rank() == 0 && process.now() - began > longest_save) {
          longest_save = process.now() - began;
          began_move = began;
        }
        if (!outcome) return outcome;
        process.sleep(1s);
        const std::uint64_t own = base::checksum(std::as_bytes(std::span(field)));
        outcome = world.allreduce(std::span(&own, 1), std::span(field).subspan(step, 1), Op::sum);
        if (!outcome) return outcome;
      }
      expect_no_conflict(world);
      results[world.rank()] = base::checksum(std::as_bytes(std::span(field)));
      holders[world.rank()] = process.id().node;
      return world.save(state());
    };
    const Outcome end = world.survive(state, begin, work);
    EXPECT_TRUE(end || end.error() == Error::moved) << end;
  }
};

TEST(GoingHome, CostsOneStateThroughOnePortBesidesItsSave) {
  const auto calm = Job(std::vector<NodeId>()).run().results;
  for (const std::vector<NodeId>& repaired : {std::vector{kHome}, {kHome, NodeId{12}}}) {
    Job job(repaired);
    EXPECT_EQ(job.run().results, calm);
    EXPECT_EQ(job.holders[8], kHome);
    EXPECT_EQ(job.restores, 1);
    // On so small a grid, two movers' images share a link, or a copy must be made again.
    EXPECT_LT(job.longest_save, kSave * (repaired.size() == 1 ? 5 : 7) / 2);
  }
}

TEST(GoingHome, KeepsTheBitsWhoeverDiesInTheMiddleOfIt) {
  Job undisturbed;
  undisturbed.run();
  for (const NodeId victim : {kHome, kHolder, NodeId{10}, NodeId{3}}) {
    for (int tenths = 5; tenths <= 10; ++tenths) {
      SCOPED_TRACE(testing::Message() << index(victim) << " " << tenths);
      Job job;
      const Duration wait = undisturbed.began_move - job.simulation.now() +
                            undisturbed.longest_save * (tenths * 10 - 1) / 100;
      job.simulation.after(wait, [&] { job.simulation.kill(victim); });
      EXPECT_EQ(job.run().results, undisturbed.results);
    }
  }
}

TEST(GoingHome, FreesTheOldRecordOnceTheSaveIsConfirmedAndBeforeTheImagesCome) {
  Job undisturbed;
  undisturbed.run();
  Job job;
  std::vector<bool> has_record;
  for (const Duration into_save : {kSave / 2, kSave * 3 / 2}) {
    job.simulation.after(undisturbed.began_move - job.simulation.now() + into_save, [&] {
      has_record.push_back(job.simulation.status(NodeId{3})->replay.record_bytes > 0);
    });
  }
  job.run();
  EXPECT_EQ(has_record, std::vector({true, false}));
}

TEST(GoingHome, GoesOnIfALinkIsCutOnTheWay) {
  Job undisturbed;
  undisturbed.run();
  for (const Link& link : {Link(NodeId{6}, kHolder), Link(NodeId{4}, kHome)}) {
    Job job;
    job.simulation.after(undisturbed.began_move - job.simulation.now() + kSave * 3 / 2,
                         [&] { job.simulation.cut(link); });
    EXPECT_EQ(job.run().results, undisturbed.results);
    EXPECT_EQ(job.holders[8], kHome);
    EXPECT_EQ(job.restores, 1);
  }
}

// The holder becomes the only way to a spare while its image travels, and so must stay. Its home
// still has that image when the holder dies, before the next save or just after it.
TEST(GoingHome, UsesTheImageOfAMoveThatWasPutOffOnlyUntilTheNextSave) {
  constexpr NodeId kSpare{3};
  const std::vector links{Link(NodeId{0}, kSpare), Link(NodeId{2}, kSpare),
                          Link(NodeId{15}, kSpare)};
  Job undisturbed;
  undisturbed.run();
  for (const bool saves_again : {false, true}) {
    SCOPED_TRACE(saves_again);
    Job job;
    sim::Simulation& simulation = job.simulation;
    const auto kill_holder = [&] {
      simulation.kill(kHolder);
      for (const Link& link : links) simulation.heal(link);
    };
    bool is_cut = false;
    bool is_put_off = false;
    simulation.after(undisturbed.began_move - simulation.now() + kSave * 3 / 2, [&] {
      for (const Link& link : links) simulation.cut(link);
      is_cut = true;
    });
    simulation.observe([&](NodeId node, const Event& event) {
      EXPECT_NE(event.kind, EventKind::moved);
      const bool has_arrived = is_cut && node == kHolder && event.kind == EventKind::committed;
      if (!has_arrived || std::exchange(is_put_off, true)) return;
      // A new wish forces a save, though it cannot be granted either.
      if (saves_again) simulation.after(500ms, [&] { simulation.retire(kHolder); });
      simulation.after(1700ms, kill_holder);
    });
    EXPECT_EQ(job.run().results, undisturbed.results);
    EXPECT_EQ(job.holders[8], kHome);
    EXPECT_EQ(job.restores, 1);
  }
}

}  // namespace
}  // namespace gridcast
