// In a named run, a node that keeps stalling may retire between two saves.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::Gt;
using testing::IsEmpty;
using testing::Lt;
using testing::Pair;

// A minute's work, which is saved only at its start. The last row is spares.
class StallingNodes : public testing::Test {
 protected:
  void stall(std::size_t node, Duration from, Duration stopped, Duration running) {
    for (Duration at = from; at < from + 60s; at += stopped + running)
      simulation_.after(at, [=, this] { simulation_.pause(node_id(node), stopped); });
  }

  // The second in which each node retired.
  std::map<std::size_t, std::int64_t> play() {
    std::map<std::size_t, std::int64_t> retired;
    const Time began = simulation_.now();
    simulation_.observe([&](NodeId node, const Event& event) {
      if (event.kind == EventKind::moved) retired[index(node)] = (simulation_.now() - began) / 1s;
    });
    EXPECT_EQ(simulation_.run(), std::nullopt);
    EXPECT_EQ(finished_, 12);
    return retired;
  }

  Duration roots_own_work{};

 private:
  static sim::Setup setup() {
    sim::Setup setup{.first_map = Map({4, 4}), .keeps_checkpoints = true};
    setup.first_map.set_holders(Holders({node_id(12), node_id(13), node_id(14), node_id(15)}));
    setup.timeouts.retire_below = 0.5;
    setup.timeouts.retires_between_saves = true;
    return setup;
  }

  void compute(sim::Process& process) {
    Communicator world = process.join();
    int step = 0;
    const RankState state{{"step", step}};
    Outcome outcome = world.rejoined() ? world.restore(state) : world.save(state);
    while (outcome && step++ < 300) {
      process.sleep(world.rank() == 0 && step == 10 ? roots_own_work : 200ms);
      outcome = world.barrier();
      if (outcome.error() == Error::restore_needed) outcome = world.restore(state);
    }
    finished_ += outcome ? 1 : 0;
  }

  int finished_ = 0;
  sim::Simulation simulation_{setup(), [this](sim::Process& process) { compute(process); }};
};

TEST_F(StallingNodes, OneThatKeepsPausingRetiresSoonAfterASave) {
  stall(5, 1s, 2s, 500ms);
  EXPECT_THAT(play(), ElementsAre(Pair(5, Lt(20))));
}

TEST_F(StallingNodes, SeveralThatStallTogetherRetireInTurnAndTheCheckpointOutlivesThem) {
  for (const std::size_t node : {0, 5, 10}) stall(node, 1s, 2s, 500ms);
  const auto retired = play();
  EXPECT_EQ(retired.size(), 3);
}

TEST_F(StallingNodes, LongAfterASaveOneStaysUntilItHasCostAsMuchAsWouldBeLost) {
  stall(5, 30s, 1900ms, 100ms);
  EXPECT_THAT(play(), ElementsAre(Pair(5, AllOf(Gt(60), Lt(70)))));
}

TEST_F(StallingNodes, ARankThatWorksAloneForLongIsNotTakenForOne) {
  roots_own_work = 100s;
  EXPECT_THAT(play(), IsEmpty());
}

TEST_F(StallingNodes, NoneRetiresIfAllStallTogether) {
  for (std::size_t node = 0; node < 16; ++node) stall(node, 1s, 2s, 500ms);
  EXPECT_THAT(play(), IsEmpty());
}

}  // namespace
}  // namespace gridcast
