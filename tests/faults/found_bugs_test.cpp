// Each of these failed once. journal/measurements/checking.md tells how. They sweep over moments,
// so that they go on meeting their bug when the timing of the core changes.
#include "scenario.hpp"

namespace gridcast::faults {
namespace {

TEST(FoundBug, AReturningNodeIsNotGivenACommunicatorThatTheOthersHaveClosed) {
  sim::Simulation simulation({.first_map = Map({2, 2})}, [](sim::Process& process) {
    Communicator world = process.join();
    if (world.rejoined()) {
      EXPECT_FALSE(world.reopen("rows").has_value());
      return;
    }
    std::optional<Communicator> row = world.split_rows().communicator;
    if (world.rank() < 2) row.value().leave();
    process.sleep(2s);
  });
  simulation.after(1s, [&] { simulation.restart(node_id(0)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(FoundBug, AReturningNodeFindsACommunicatorWhoseParentWasClosed) {
  sim::Simulation simulation({.first_map = Map({2, 2})}, [](sim::Process& process) {
    Communicator world = process.join();
    std::optional<Communicator> row =
        world.rejoined() ? world.reopen("brief/rows")
                         : world.duplicate("brief").communicator->split_rows().communicator;
    ASSERT_TRUE(row.has_value());
    if (!world.rejoined()) process.sleep(2s);
    EXPECT_TRUE(row->barrier() || row->barrier() || row->barrier());  // Its going, its coming.
    EXPECT_EQ(row->members().size(), 2U);
  });
  simulation.after(1s, [&] { simulation.restart(node_id(0)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(FoundBug, ACommunicatorThatARestartedRankNeverReopensClosesWithTheOthers) {
  for (int victim = 0; victim < 6; ++victim) {
    const sim::Setup setup{.first_map = Map({2, 3}), .ranks_per_node = 2};
    sim::Simulation simulation(setup, [](sim::Process& process) {
      Communicator world = process.join();
      if (!world.rejoined()) {
        Split twin = world.duplicate("twin");
        Split row = twin.communicator.value().split_rows();
        process.sleep(2s);
        row.communicator.value().leave();
        twin.communicator.value().leave();
      }
      for (; process.now() < sim::kStart + 5s; process.sleep(1s)) std::ignore = world.statistics();
      EXPECT_FALSE(world.reopen("twin").has_value());
    });
    simulation.after(1s, [&] { simulation.restart(node_id(victim)); });
    simulation.after(4500ms, [&] {
      for (int node = 0; node < 6; ++node) {
        EXPECT_THAT(simulation.status(node_id(node)).value().communicators, testing::SizeIs(1));
      }
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

TEST(FoundBug, AParentThatOthersAreClosingStillLeadsToItsChildren) {
  sim::Simulation simulation({.first_map = Map({2, 2})}, [](sim::Process& process) {
    Communicator world = process.join();
    std::optional<Communicator> row;
    if (world.rejoined()) {
      process.sleep(2s);
      std::ignore = world.statistics();
      row = world.reopen("twin").value().reopen("rows");
    } else {
      Split twin = world.duplicate("twin");
      row = twin.communicator.value().split_rows().communicator;
      process.sleep(2s);
    }
    ASSERT_TRUE(row.has_value());
    EXPECT_TRUE(row->barrier() || row->barrier() || row->barrier());  // Its going, its coming.
  });
  simulation.after(1s, [&] { simulation.restart(node_id(0)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// On a ring, probes go round and find the cut. On a line, only a timeout can.
TEST(FoundBug, ALinkCutOneWayWhileItComesUpStallsNobody) {
  for (const bool wrap : {true, false}) {
    for (Duration after = 0us; after < 400us; after += 10us) {
      for (const Link& way : {link(0, 1), link(1, 0)}) {
        Scenario job({1, 3, wrap});
        job.later(1s, [&] { job.restart(node_id(0)); });
        job.later(1s + after, [&] { job.cut(way, true); });
        job.play();
        EXPECT_THAT(job.reached(EventKind::leaving, 0s, 20s), testing::Not(testing::IsEmpty()));
      }
    }
  }
}

// A train takes a second on this link, and a loss cancels the wait for it.
TEST(FoundBug, RetestsOfABadLinkDoNotPileUpAfterANeighboursRestart) {
  Scenario job({1, 3, false});
  for (const Duration at : {1000ms, 1100ms, 1200ms}) job.later(at, [&] { job.reset(link(1, 2)); });
  job.later(2s, [&] {
    job.slow(link(1, 2), 0.02, std::nullopt);
    job.corrupt(link(1, 2), 0.01, std::nullopt);
    job.restart(node_id(2));
  });
  job.later(20s, [] {});
  job.play();
  EXPECT_THAT(job.reached(EventKind::leaving, 0s, 30s), testing::SizeIs(3));
}

TEST(FoundBug, CallsThatDisagreeNeverMeetOnALink) {
  const sim::Setup setup{.first_map = Map({1, 8}), .algorithms = {{Collective::broadcast, "tree"}}};
  sim::Simulation simulation(setup, [](sim::Process& process) {
    Communicator world = process.join();
    std::vector<double> data(1 << 14);
    EXPECT_EQ(world.broadcast(std::span(data), world.rank()).error(), Error::mismatch);
    for (const Statistics::Link& link : world.statistics().links) EXPECT_EQ(link.conflicts, 0U);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(FoundBug, TakingBackALinkCostsOneDecisionAndNoStormOfThem) {
  Scenario job({3, 3});
  job.later(1010ms, [&] { job.kill(node_id(5), Death::kill); });
  job.later(1020ms, [&] { job.restart(node_id(4)); });
  job.later(1050ms, [&] { job.restart(node_id(5)); });
  job.play();
  EXPECT_LE(job.reached(EventKind::decided, 1s).size(), 8U);
}

TEST(FoundBug, ANodeAdmittedJustAsTheJobEndsDoesNotCrash) {
  for (Duration after = 0us; after < 1ms; after += 2us) {
    const sim::Setup setup{.first_map = Map({3, 3}), .jitter = 30us};
    sim::Simulation simulation(setup, [](sim::Process& process) {
      try {
        Communicator world = process.join();
        std::vector<double> data(1 << 10);
        if (world.rejoined()) (void)world.halo(std::span(data), std::span(data));
        process.sleep(sim::kStart + 1s + 500us - process.now());
      } catch (const JoinError&) {
        EXPECT_EQ(process.incarnation(), 1);
      }
    });
    simulation.after(500ms, [&] { simulation.kill(node_id(4)); });
    simulation.after(1s + after, [&] { simulation.restart(node_id(4)); });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

TEST(FoundBug, ALeavingNodeStaysForThoseItCanReachOverAHealedLink) {
  sim::Simulation simulation({.first_map = Map({1, 4})}, [](sim::Process& process) {
    const Communicator world = process.join();
    if (world.rank() != 2) process.sleep(20s);
  });
  simulation.after(1s, [&] { simulation.cut(link(1, 2)); });
  simulation.after(10s, [&] {
    simulation.heal(link(1, 2));
    simulation.kill(node_id(3));
  });
  simulation.after(15s, [&] {
    EXPECT_THAT(simulation.status(node_id(0)).value_or(engine::Status()).dead,
                testing::ElementsAre(node_id(3)));
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// On a ring, node 0 is cut off and a proposal leaves it out. Before that is decided, node 0 comes
// back and becomes the only way to node 1. If it comes back at once, probes find the cut beyond
// node 1 early. If it comes back late, that link has been silent for the whole timeout.
TEST(FoundBug, ANodeIsNotEvictedTheMomentThatItsOnlyWayIs) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Scenario job({1, 7}, seed % 5);
    const auto bring_back = [&] {
      job.heal(link(6, 0));
      job.heal(link(0, 1));
    };
    job.at(EventKind::started, [&](NodeId) {
      job.cut(link(6, 0), false);
      job.cut(link(0, 1), false);
    });
    job.at(EventKind::proposed, [&](NodeId) {
      seed < 5 ? bring_back() : job.later(2750ms, bring_back);
      job.simulation().cut(link(1, 2));
    });
    job.at(EventKind::evicted, [&](NodeId node) { job.pause(node, 100ms); });
    job.play();
  }
}

// Neither half of the ring has a majority, and each misses the other for seconds. They meet again
// on one side, just as a death puts two nodes out of reach until the other side heals too.
TEST(FoundBug, NobodyIsLeftOutForTheTimeThatAMinorityMissedIt) {
  Scenario job({1, 8});
  job.at(EventKind::started, [&](NodeId) {
    job.cut(link(3, 4), false);
    job.cut(link(7, 0), false);
    // Each flap starts a survey in the second half, which therefore leads when the two meet.
    for (const Duration moment : {4s, 8s, 12s}) {
      job.later(moment, [&] { job.cut_briefly(link(5, 6), false, 3500ms); });
    }
    job.later(19s, [&] { job.kill(node_id(2), Death::kill); });
    job.later(19100ms, [&] { job.heal(link(3, 4)); });
    job.later(20s, [&] { job.heal(link(7, 0)); });
  });
  job.play();
  EXPECT_THAT(job.last_members(), testing::ElementsAre(0, 1, 3, 4, 5, 6, 7));
}

// The old row closes while the new one opens, so only some of its nodes still hold its plans. They
// once planned round the slow link, while the others took it for a cut.
TEST(FoundBug, ARowThatIsSplitOffAgainBesideASlowLinkRunsOnePlan) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    const sim::Setup setup{
        .first_map = Map({4, 4}), .shares_plans = false, .seed = seed, .jitter = 300us};
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      std::vector<int> long_message(4 << 20);
      for (int round = 0; round < 6; ++round) {
        Split row = world.split_rows("rows" + std::to_string(round));
        const std::vector<int> mine(8, world.rank());
        std::vector<int> all(4 * mine.size());
        ASSERT_TRUE(row.communicator.value().allgather(std::span(mine), std::span(all)));
        for (std::size_t i = 0; i < all.size(); ++i)
          ASSERT_EQ(all[i], world.rank() / 4 * 4 + static_cast<int>(i / mine.size()));
        if (round >= 3) continue;
        // The broadcast shows up another slow link, and so brings a new map.
        if (world.rank() == 0) simulation.slow(link(4 * round + 1, 4 * round + 2), 0.3);
        ASSERT_TRUE(row.communicator->broadcast(std::span(long_message), 0));
      }
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

// Seconds of padding and probes gather on the slow link. Nobody acknowledges those, so the packet
// behind them seemed to be stuck, and the nodes beyond the link were left out.
TEST(FoundBug, ALinkThatIsBusyWithPaddingIsNotTakenForDead) {
  for (const double share : {0.01, 0.02, 0.03}) {
    for (const std::size_t bytes : {500'000, 2'000'000}) {
      const sim::Setup setup{.first_map = Map({7, 1, false}),
                             .emulated = false,
                             .speed = {2e6, 2us},
                             .patience = 600s};
      sim::Simulation simulation(setup, [&](sim::Process& process) {
        Communicator world = process.join();
        Communicator twin = world.duplicate("twin").communicator.value();
        std::vector<std::byte> edges(4 * bytes);
        std::vector<std::byte> halos(4 * bytes);
        Request halo =
            world.start({.collective = Collective::halo, .input = edges, .output = halos});
        std::vector<std::byte> message(bytes);
        EXPECT_TRUE(twin.broadcast(std::span(message), 3)) << share << ' ' << bytes;
        EXPECT_TRUE(halo.wait());
      });
      simulation.after(200ms, [&] { simulation.slow(link(1, 2), share); });
      EXPECT_EQ(simulation.run(), std::nullopt);
    }
  }
}

// The lower half gives up on the paused half, and rejoins. Its first node's process still has the
// casting vote, which it has never used.
TEST(FoundBug, APausedHalfGoesOnOnceTheLowestNodeHasGivenUpAndRejoined) {
  for (const int columns : {1, 2}) {
    Scenario scenario({2, columns});
    scenario.at(EventKind::committed, [&](NodeId) {
      for (int node = columns; node < 2 * columns; ++node) scenario.pause(node_id(node), 40s);
    });
    scenario.play();
    EXPECT_EQ(scenario.reached(EventKind::isolated).count(0), 1U);
    EXPECT_EQ(std::ssize(scenario.reached(EventKind::admitted, 40s)), columns);
    EXPECT_EQ(std::ssize(scenario.last_members()), 2 * columns);
  }
}

// The vote is lost with that process, though nobody has used it.
TEST(FoundBug, APausedHalfDoesNotGoOnIfTheLowestNodeHasGivenUpAndRestarted) {
  Scenario scenario({2, 1});
  scenario.at(EventKind::committed, [&](NodeId) { scenario.pause(node_id(1), 40s); });
  scenario.at(EventKind::isolated, [&](NodeId node) {
    scenario.later(1s, [&, node] { scenario.kill(node, Death::kill); });
    scenario.later(2s, [&, node] { scenario.restart(node); });
  });
  scenario.play();
  EXPECT_TRUE(scenario.reached(EventKind::admitted, 1s).empty());
  EXPECT_EQ(scenario.reached(EventKind::isolated), (std::multiset{0, 1}));
}

}  // namespace
}  // namespace gridcast::faults
