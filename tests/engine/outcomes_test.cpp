#include <gmock/gmock.h>

#include <cstring>
#include <numeric>

#include "engine/opcodes.hpp"
#include "short_vector.hpp"
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using Values = std::vector<double>;

const sim::Setup kGrid{.first_map = Map({3, 3}), .ranks_per_node = 2};

TEST(Outcome, AMismatchNamesTheOddRanksAndLeavesTheCommunicatorUsable) {
  simulate(kGrid, [](Communicator& world) {
    const Values mine(world.rank() == 5 ? 90'000 : 80'000, 1.0);
    Values total(mine.size(), 7.0);
    const Outcome sum = world.rank() == 16
                            ? world.barrier()
                            : world.allreduce(std::span(mine), std::span(total), Op::sum);
    EXPECT_EQ(sum.error(), Error::mismatch);
    EXPECT_EQ(sum.sequence(), 0U);
    EXPECT_THAT(sum.culprits(), ElementsAre(5, 16));
    EXPECT_EQ(total, Values(mine.size(), world.rank() == 16 ? 7.0 : 0.0));
    EXPECT_EQ(world.barrier().sequence(), 1U);
  });
}

TEST(Outcome, AMismatchSaysWhatDifferedAndBlamesNeitherHalfOfATie) {
  simulate({.first_map = Map({2, 2})}, [](Communicator& world) {
    Values data(world.rank() == 2 ? 9 : 8);
    EXPECT_THAT(world.broadcast(data, 0).message(),
                testing::EndsWith("rank 2 at (1,0) made a different call: the count is 8 on ranks "
                                  "0, 1, 3 but 9 on rank 2"));
    data.resize(8);
    EXPECT_THAT(world.allreduce(data, data, world.rank() < 2 ? Op::sum : Op::max).message(),
                testing::EndsWith("failed: the ranks made different calls: the operation is sum on "
                                  "ranks 0, 1 but max on ranks 2, 3"));
  });
}

TEST(Outcome, ComplexNumbersHaveSumsAndProductsButNoOrder) {
  simulate({.first_map = Map({2, 2})}, [](Communicator& world) {
    const std::vector<std::complex<double>> mine(50'001, {1, 1});
    std::vector<std::complex<double>> total(mine.size());
    EXPECT_TRUE(world.allreduce(mine, total, Op::sum));
    EXPECT_THAT(total, testing::Each(std::complex<double>(4, 4)));
    std::complex<float> product[] = {{1, 1}};
    EXPECT_TRUE(world.allreduce(product, product, Op::prod));
    EXPECT_EQ(product[0], std::complex<float>(-4, 0));
    EXPECT_EQ(world.allreduce(mine, total, Op::max).error(), Error::refused);
  });
}

int lesser(int a, int b) { return std::min(a, b); }
int greater(int a, int b) { return std::max(a, b); }
void keep(void* /*into*/, const void* /*from*/, std::size_t /*count*/) {}
void replace(void* into, const void* from, std::size_t count) {
  std::memcpy(into, from, count * sizeof(int));
}

TEST(Outcome, DifferentCustomOperationsAreAMismatchUnlessTheyHaveOneSignature) {
  simulate(kGrid, [](Communicator& world) {
    const auto culprits = [&](const Reduction<int>& usual, const Reduction<int>& odd) {
      std::array value = {world.rank()};
      return world.allreduce(std::span(value), std::span(value), world.rank() == 5 ? odd : usual)
          .culprits();
    };
    const auto add = [](int a, int b) { return a + b; };
    const auto multiply = [](int a, int b) { return a * b; };
    EXPECT_THAT(culprits(custom<int>(add), custom<int>(multiply)), ElementsAre(5));
    EXPECT_THAT(culprits(custom<int>(lesser), custom<int>(greater)), ElementsAre(5));
    using Any = std::function<int(int, int)>;
    EXPECT_THAT(culprits(custom<int>(Any(add)), custom<int>(Any(multiply))), ElementsAre(5));
    EXPECT_THAT(culprits(custom<int>(Any(lesser)), custom<int>(Any(greater))), ElementsAre(5));
    EXPECT_THAT(culprits(custom<int>(std::ref(lesser)), custom<int>(std::ref(greater))),
                ElementsAre(5));
    EXPECT_THAT(culprits(custom<int>(Any(lesser)), custom<int>(lesser)), ElementsAre());
    EXPECT_THAT(culprits(Reduction(keep), Reduction(replace)), ElementsAre(5));
    EXPECT_THAT(culprits(custom<int>(add, "mod 7"), custom<int>(add, "mod 9")), ElementsAre(5));
    EXPECT_THAT(culprits(custom<int>(add, "sum"), custom<int>(std::plus(), "sum")), ElementsAre());
  });
}

TEST(Outcome, AMissedDeadlineNamesTheLateRankEvenToItself) {
  sim::Simulation simulation(kGrid, [](sim::Process& process) {
    Communicator world = process.join();
    world.set_deadline(50ms);
    if (world.rank() == 7) process.sleep(1s);
    const Outcome barrier = world.barrier();
    EXPECT_EQ(barrier.message(),
              "collective 0 (barrier) failed: the deadline passed before rank 7 at (1,0) called");
    world.set_deadline(std::nullopt);
    EXPECT_TRUE(world.barrier());
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Outcome, AMissedDeadlineNamesARankThatCallsJustBeforeTheRecoveryReachesIt) {
  sim::Simulation simulation(kGrid, [](sim::Process& process) {
    Communicator world = process.join();
    world.set_deadline(50ms);
    if (world.rank() == 7) process.sleep(49ms);
    Values data(1'000'000);
    EXPECT_THAT(world.broadcast(std::span(data), 0).culprits(), ElementsAre(7));
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Outcome, ADeadlineThatPassesDuringARecoveryBlamesNobodyWhoCalledInTime) {
  sim::Simulation simulation(kGrid, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator alone = world.split("alone", world.rank()).communicator.value();
    if (world.rank() != 0) return;
    simulation.pause(node_id(3), 1s);
    simulation.kill(node_id(1));
    process.sleep(100ms);
    alone.set_deadline(100ms);
    const Outcome barrier = alone.barrier();
    EXPECT_EQ(barrier.error(), Error::deadline_missed);
    EXPECT_THAT(barrier.culprits(), ElementsAre());
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// Rank 10's node reports before its rank calls. Rank 0's is paused, and reports after the deadline.
TEST(Outcome, ARankThatCallsInTimeButAfterItsNodeHasReportedIsNotBlamed) {
  for (const int victim : {1, 2, 4, 5, 7, 8, 13}) {
    sim::Simulation simulation({.first_map = Map({4, 4})}, [&](sim::Process& process) {
      Communicator world = process.join();
      Split pair = world.split("pair", world.rank() % 10 == 0 ? 0 : -1);
      if (!pair.communicator) return;
      if (world.rank() == 10) {
        process.sleep(10ms);
        simulation.pause(node_id(0), 500ms);
        simulation.kill(node_id(victim));
        process.sleep(50ms);
      }
      pair.communicator->set_deadline(200ms);
      EXPECT_THAT(pair.communicator->barrier().culprits(), testing::Not(testing::Contains(1)));
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

// All call at once, but a stall holds up both the call and the recovery's survey of one node.
TEST(Outcome, ASurveyThatReachesOneNodeLateMakesNoOtherRankLookLate) {
  for (auto stall = 150ms; stall < 1s; stall += 100ms) {
    const auto seed = static_cast<std::uint64_t>(stall.count());
    sim::Simulation simulation(
        {.first_map = Map({1, 4, false}), .seed = seed}, [&](sim::Process& process) {
          Communicator world = process.join();
          process.sleep(1ms);
          if (world.rank() == 0) simulation.stall({node_id(2), node_id(3)}, stall);
          process.sleep(1ms);
          world.set_deadline(100ms);
          EXPECT_THAT(world.barrier().culprits(), ElementsAre()) << stall.count();
        });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

TEST(Outcome, AnOutputThatStraddlesItsInputsEndIsZeroedOnlyOutsideIt) {
  simulate(kGrid, [](Communicator& world) {
    const auto blocks = static_cast<std::size_t>(world.size()) * 2;
    Values data(blocks + 1, 1.0);
    const auto sum = [&](Op op) {
      return world.reduce_scatter(std::span(data).first(blocks), std::span(data).last(2), op);
    };
    Values expected = data;
    expected.back() = 0;
    EXPECT_FALSE(sum(world.rank() == 3 ? Op::max : Op::sum));
    EXPECT_EQ(data, expected);
    expected[blocks - 1] = expected[blocks] = world.size();
    EXPECT_TRUE(sum(Op::sum));
    EXPECT_EQ(data, expected);
  });
}

TEST(Outcome, ADeathFailsOneCallWithItsInputIntactAndTheNextRunsWithoutTheDead) {
  sim::Simulation simulation(kGrid, [&](sim::Process& process) {
    Communicator world = process.join();
    if (world.rank() == 0) simulation.after(3ms, [&] { simulation.kill(node_id(4)); });
    Values data(100'000, 1.0);
    const Outcome first = world.allreduce(std::span(data), std::span(data), Op::sum);
    EXPECT_EQ(first.error(), Error::membership_changed);
    EXPECT_THAT(first.left(), ElementsAre(8, 9));
    EXPECT_EQ(data, Values(data.size(), 1.0));
    EXPECT_EQ(world.allreduce(std::span(data), std::span(data), Op::sum).members().size(), 16U);
    EXPECT_EQ(data, Values(data.size(), 16.0));
    EXPECT_EQ(world.broadcast(std::span(data), 9).error(), Error::root_gone);
    EXPECT_EQ(world.successes(), 1U);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// The output lies ahead of the input, so totals land on bytes that have not been read yet.
TEST(Outcome, AnInputThatIsHalfOverwrittenIsRestoredAndThenSummed) {
  constexpr std::size_t kCount = 300'001;
  constexpr std::size_t kShift = 100'003;
  sim::Simulation simulation(kGrid, [&](sim::Process& process) {
    Communicator world = process.join();
    Values data(kCount + kShift);
    std::iota(data.begin(), data.end() - kShift, 1.0);
    Values expected = data;
    const auto sum = [&] {
      return world.allreduce(std::span(data).first(kCount), std::span(data).last(kCount), Op::sum);
    };
    if (world.rank() == 0) {
      simulation.after(25ms, [&] {
        EXPECT_FALSE(std::equal(data.begin(), data.end() - kShift, expected.begin()));
        simulation.kill(node_id(4));
      });
    }
    EXPECT_EQ(sum().error(), Error::membership_changed);
    EXPECT_TRUE(data == expected);
    EXPECT_TRUE(sum());
    for (std::size_t i = 0; i < kCount; ++i) expected[kShift + i] = 16.0 * (i + 1);
    EXPECT_TRUE(data == expected);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Outcome, ACallOnACommunicatorThatAMemberHasClosedFailsInsteadOfHanging) {
  simulate(kGrid, [](Communicator& world) {
    std::optional<Communicator> twin = world.duplicate("twin").communicator;
    if (world.rank() == 3) twin.reset();
    if (twin) {
      EXPECT_THAT(twin->barrier().culprits(), ElementsAre(3));
    }
    EXPECT_TRUE(world.barrier());
  });
}

TEST(Outcome, AUsersOwnOperationCombinesWholeElements) {
  struct Deepest {
    double depth;
    std::int64_t where[2];
  };
  simulate(kGrid, [](Communicator& world) {
    std::vector<Deepest> cells(9000, {-std::abs(world.rank() - 11.0), {world.rank(), 0}});
    const auto deeper =
        custom<Deepest>([](Deepest a, Deepest b) { return a.depth < b.depth ? b : a; });
    ASSERT_TRUE(world.allreduce(std::span(cells), std::span(cells), deeper));
    EXPECT_TRUE(std::ranges::all_of(cells, [](Deepest cell) { return cell.where[0] == 11; }));
  });
}

// A program that was built with earlier headers loads this library too, and leaves junk in what was
// padding for it. So a new member needs a new abi_tag.
TEST(Outcome, ACallHasNoMemberBeyondThoseThatEarlierProgramsFillIn) {
  [[maybe_unused]] const auto [collective, input, output, type, element_size, op, combine, root,
                               counts, refusal, signature, zero_copy, pattern_name, sends, receives,
                               receive_counts] = Call{};
  EXPECT_FALSE(zero_copy);
}

// Any other does not compile: see tests/jobs/calls/operations_test.py.
TEST(Outcome, AnOperationFitsItsOwnElementsAndIntegersOfTheirSize) {
  simulate(kGrid, [](Communicator& world) {
    const auto error = [&](auto element, const auto& op) {
      std::vector values(8, element);
      return world.allreduce(values, values, op).error();
    };
    EXPECT_EQ(error(ShortVector<double, 2>{}, sum_of_short_vectors()), Error::none);
    EXPECT_EQ(error(__int128_t{1}, custom<__uint128_t>(std::plus())), Error::none);
#ifdef __FLT16_MAX__
    EXPECT_EQ(error(_Float16{1}, custom<_Float16>(std::plus())), Error::none);
#endif
    EXPECT_EQ(error(1L, custom<unsigned long long>(std::plus())), Error::none);
  });
}

// Makes one node's word of its first plan differ, in the given field. Where there are rounds, every
// node would hear of that by the second.
void expect_all_to_fail_alike(Shape shape, Forwarding forwarding, NodeId odd,
                              std::uint32_t fabric::Label::*field) {
  std::string warnings;
  bool has_struck = false;
  const auto other_plan = [&](fabric::Packet& packet) {
    if (packet.kind == fabric::Kind::control && packet.label.sequence == 0 &&
        engine::opcode_of(packet) == engine::Opcode::called_in_round) {
      packet.label.*field ^= 2;
    }
    const bool is_call = engine::opcode_of(packet) == engine::Opcode::called;
    if (packet.kind == fabric::Kind::control && is_call && packet.source == odd &&
        !std::exchange(has_struck, true)) {
      packet.label.*field ^= 2;
    }
  };
  sim::Setup setup{.first_map = Map(shape),
                   .patience = 5s,
                   .tamper = other_plan,
                   .warn = [&](std::string_view text) { warnings += text; }};
  setup.forwarding = forwarding;
  sim::Simulation simulation(setup, [](sim::Process& process) {
    Communicator world = process.join();
    const Values mine(1000, 1);
    Values total(mine.size(), -1);
    const Outcome sum = world.allreduce(mine, total, Op::sum);
    EXPECT_EQ(sum.error(), Error::mismatch);
    EXPECT_THAT(sum.message(), testing::HasSubstr("failed: the nodes made different plans"));
    EXPECT_THAT(total, testing::Each(0));
    EXPECT_TRUE(world.allreduce(mine, total, Op::sum));
    EXPECT_THAT(total, testing::Each(world.size()));
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_THAT(warnings, testing::HasSubstr("made different plans for collective 0"));
}

TEST(Outcome, MembersWhosePlansDifferFailAlike) {
  for (const auto field : {&fabric::Label::tag, &fabric::Label::amount}) {
    for (const int odd : {0, 1, 8})
      expect_all_to_fail_alike({3, 3}, Forwarding::router, node_id(odd), field);
    for (const int odd : {0, 2, 5})
      expect_all_to_fail_alike({2, 3}, Forwarding::port, node_id(odd), field);
  }
}

TEST(Outcome, OnRingsOfFourEveryRankHearsOfOneThatDiffersAndNoTreeCommits) {
  for (int odd = 0; odd < 16; ++odd) {
    int along_trees = 0;
    const auto count = [&](const fabric::Packet& packet) {
      const bool is_reduce = packet.kind == fabric::Kind::control && packet.label.sequence == 1;
      along_trees += is_reduce && engine::opcode_of(packet) == engine::Opcode::prepared ? 1 : 0;
    };
    sim::Setup setup{.first_map = Map({4, 4}), .patience = 5s, .tamper = count};
    setup.forwarding = Forwarding::port;
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      const Values mine(1, 1);
      Values total(1);
      EXPECT_EQ(world.allreduce(mine, total, world.rank() == odd ? Op::max : Op::sum).error(),
                Error::mismatch);
      EXPECT_TRUE(world.reduce(mine, total, Op::sum, odd));
      EXPECT_EQ(total[0], world.rank() == odd ? 16 : 0);
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
    EXPECT_EQ(along_trees, 0);
  }
}

// The odd one's call has no rounds, so only the others' patience can bring the mismatch to light.
TEST(Outcome, ACallInRoundsMismatchesASplitOrABatchOnAnyRank) {
  for (int trial = 0; trial < 12; ++trial) {
    sim::Setup setup{.first_map = Map({2, 3}), .patience = 5s};
    setup.forwarding = Forwarding::port;
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      Values total(1, 1);
      const auto sum = [&] { return world.allreduce(total, total, Op::sum); };
      const Outcome first = world.rank() != trial / 2 ? sum()
                            : trial % 2 == 0          ? world.split("odd", 0).outcome
                                                      : world.batch([&] { EXPECT_FALSE(sum()); });
      EXPECT_EQ(first.error(), Error::mismatch);
      EXPECT_THAT(first.culprits(), testing::ElementsAre(trial / 2));
      EXPECT_TRUE(sum());
      EXPECT_EQ(total[0], 6);
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

TEST(StartUp, NamesTheNodeThatNeverCame) {
  sim::Simulation simulation(kGrid, [](sim::Process& process) {
    EXPECT_THAT([&] { process.join(); },
                testing::ThrowsMessage<JoinError>(testing::HasSubstr("lacks node 5 at (1,2):")));
  });
  simulation.power_off(node_id(5));
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace
}  // namespace gridcast
