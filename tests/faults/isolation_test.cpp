// What a rank sees while its node has no majority, and after its incarnation has ended.
#include "scenario.hpp"

namespace gridcast::faults {
namespace {

using Values = std::vector<double>;

constexpr std::size_t kCount = 10'000;

void pause_nodes(sim::Simulation& simulation, std::initializer_list<int> nodes, Duration duration) {
  for (const int node : nodes) simulation.pause(node_id(node), duration);
}

// Repeats a barrier until all ranks are in it.
void gather_everyone(Communicator& world, sim::Process& process) {
  for (;; process.sleep(100ms)) {
    const Outcome barrier = world.barrier();
    ASSERT_FALSE(needs_rejoin(barrier.error()));
    if (barrier && std::ssize(barrier.members()) == world.size()) return;
  }
}

TEST(Isolation, ACallWaitsOutALongPauseOfHalfTheNodesAndSaysWhy) {
  sim::Simulation simulation({.first_map = Map({2, 3})}, [](sim::Process& process) {
    Communicator world = process.join();
    process.sleep(2s);
    const Values mine(kCount, world.rank() + 1);
    Values total(kCount);
    EXPECT_TRUE(world.allreduce(std::span(mine), std::span(total), Op::sum));
    EXPECT_EQ(total, Values(kCount, 21));
  });
  std::multiset<int> waiting;
  simulation.observe([&](NodeId node, const Event& event) {
    if (event.kind != EventKind::no_majority) return;
    waiting.insert(static_cast<int>(node));
    EXPECT_EQ(event.number, 3U);
    EXPECT_EQ(event.detail, 6U);
  });
  simulation.after(1s, [&] { pause_nodes(simulation, {0, 1, 2}, 100s); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_THAT(waiting, testing::ElementsAre(3, 4, 5));
}

// The node is in the middle of writing the output, so the destructor must wait for it to let go.
TEST(Isolation, DestroyingARequestInMidCallLeavesItsBuffersAsAFailureDoes) {
  constexpr std::size_t kLong = 1 << 20;
  for (const bool in_place : {false, true}) {
    sim::Simulation simulation({.first_map = Map({1, 3})}, [=](sim::Process& process) {
      Communicator world = process.join();
      Values mine(kLong, 1);
      Values separate(kLong, 1);
      Values& total = in_place ? mine : separate;
      std::optional request = world.start(Communicator::typed(Collective::allreduce, mine, total));
      if (world.rank() != 0) {
        EXPECT_EQ(request->wait().error(), Error::membership_changed);
        return;
      }
      while (std::ranges::count(total, 3) == 0) process.sleep(5ms);
      request.reset();
      const Values expected(kLong, in_place ? 1 : 0);
      EXPECT_TRUE(total == expected);
      process.sleep(1s);
      EXPECT_TRUE(total == expected);
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

TEST(Isolation, DestroyingAnOpenRequestEndsTheIncarnationAtOnce) {
  sim::Simulation simulation({.first_map = Map({1, 2})}, [](sim::Process& process) {
    Communicator world = process.join();
    process.sleep(2s);
    if (world.rank() == 1) return;
    const Time before = process.now();
    Values data(kCount, 1);
    std::ignore =
        world.start(Communicator::typed(Collective::allreduce, std::span(data), std::span(data)));
    EXPECT_LT(process.now() - before, 1s);
    EXPECT_EQ(data, Values(kCount, 1));
    EXPECT_EQ(world.barrier().error(), Error::evicted);
  });
  simulation.after(1s, [&] { pause_nodes(simulation, {1}, 100s); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// The last node is cut off. Its second rank makes no call until the cut has healed.
TEST(Isolation, IsFinalForAllTheNodesRanksUntilTheyRejoin) {
  const sim::Setup setup{
      .first_map = Map({1, 3, false}), .ranks_per_node = 2, .timeouts = {.isolation = 20s}};
  sim::Simulation simulation(setup, [](sim::Process& process) {
    Communicator world = process.join();
    process.sleep(world.rank() == 5 ? 40s : 2s);
    if (world.rank() < 4) return gather_everyone(world, process);

    const Values mine(kCount, 1);
    for (int retry = 0; retry < 3; ++retry) {
      Values total(kCount, 7);
      EXPECT_EQ(world.allreduce(std::span(mine), std::span(total), Op::sum).error(),
                Error::isolated);
      EXPECT_GT(process.now(), sim::kStart + 21s);
      EXPECT_EQ(total, Values(kCount, 0));
      process.sleep(10s);
    }
    Communicator again = world.rejoin();
    EXPECT_EQ(world.barrier().error(), Error::isolated);
    gather_everyone(again, process);
  });
  simulation.after(1s, [&] { simulation.cut(link(1, 2)); });
  simulation.after(30s, [&] { simulation.heal(link(1, 2)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Isolation, ANodesOwnPausesDoNotCount) {
  const sim::Setup setup{.first_map = Map({1, 2}), .timeouts = {.isolation = 20s}};
  sim::Simulation simulation(setup, [](sim::Process& process) {
    Communicator world = process.join();
    process.sleep(2s);
    EXPECT_TRUE(world.barrier());
  });
  simulation.after(1s, [&] { pause_nodes(simulation, {1}, 70s); });
  simulation.after(10s, [&] { pause_nodes(simulation, {0}, 55s); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Isolation, AMajorityThatWaitsForTheMissingIsNotIsolated) {
  const sim::Setup setup{.first_map = Map({3, 3}), .timeouts = {.isolation = 500ms}};
  sim::Simulation simulation(setup, [](sim::Process& process) {
    Communicator world = process.join();
    process.sleep(2s);
    EXPECT_EQ(world.barrier().error(), Error::membership_changed);
  });
  simulation.after(1s, [&] {
    for (const int node : {0, 1}) simulation.power_off(node_id(node));
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Isolation, RanksThatWaitToLeaveDoNotStrandPausedOnes) {
  sim::Simulation simulation({.first_map = Map({2, 3})}, [](sim::Process& process) {
    Communicator world = process.join();
    std::optional<Communicator> row = world.split_rows().communicator;
    if (world.rank() >= 3) return;
    process.sleep(2s);
    EXPECT_TRUE(row && row->barrier());
  });
  simulation.after(1s, [&] { pause_nodes(simulation, {0, 1, 2}, 100s); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Rejoining, AbandoningAnOpenRequestEndsTheIncarnationAndAnOldOneEndsNothing) {
  sim::Simulation simulation({.first_map = Map({1, 3})}, [](sim::Process& process) {
    Communicator world = process.join();
    if (world.rank() == 0) {
      Request request = world.start({});
      request.abandon();
      EXPECT_EQ(request.test().value().error(), Error::evicted);
      world = world.rejoin();
      request.abandon();
    } else {
      process.sleep(1s);
    }
    gather_everyone(world, process);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// As two threads do, when each has had `evicted` from its own communicator.
TEST(Rejoining, TwiceAfterOneEvictionGivesOneWorld) {
  sim::Simulation simulation({.first_map = Map({1, 3})}, [](sim::Process& process) {
    Communicator world = process.join();
    for (int eviction = 0; eviction < 2; ++eviction) {
      process.sleep(sim::kStart + 2s + eviction * 20s - process.now());
      if (world.rank() == 0) {
        Communicator old = world;
        EXPECT_EQ(world.barrier().error(), Error::evicted);
        world = world.rejoin();
        Communicator same = old.rejoin();
        gather_everyone(same, process);
        EXPECT_EQ(world.next_sequence(), same.next_sequence());
      } else {
        gather_everyone(world, process);
      }
    }
  });
  for (const Duration at : {1s, 21s}) {
    simulation.after(at, [&] { pause_nodes(simulation, {0}, 10s); });
  }
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace
}  // namespace gridcast::faults
