// A call that is wrong by itself takes its number and fails everywhere.
#include <gmock/gmock.h>

#include "short_vector.hpp"
#include "simulated_job.hpp"

namespace gridcast {

Reduction<ShortVector<double>> sum_of_short_vectors() {
  using Pair = ShortVector<double>;
  return custom<Pair>([](Pair a, Pair b) {
    return Pair{{a.parts[0] + b.parts[0], a.parts[1] + b.parts[1]}};
  });
}

namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using Values = std::vector<double>;

const sim::Setup kGrid{.first_map = Map({3, 3}), .ranks_per_node = 2};

// A rank that is a call behind would add in another step's number.
void expect_in_step(Communicator& world) {
  Values step(1, static_cast<double>(world.next_sequence()));
  const Outcome sum = world.allreduce(std::span(step), std::span(step), Op::sum);
  ASSERT_TRUE(sum) << sum;
  EXPECT_EQ(step[0], static_cast<double>(sum.sequence() * sum.members().size()));
}

TEST(Refusal, OnOneRankFailsEverywhereWithItsReason) {
  simulate(kGrid, [](Communicator& world) {
    const Values mine(80'000, 1.0);
    Values total(mine.size() + (world.rank() == 5 ? 1 : 0), 7.0);
    const Outcome sum = world.allreduce(std::span(mine), std::span(total), Op::sum);
    EXPECT_EQ(sum.error(), Error::refused);
    EXPECT_EQ(sum.message(),
              "collective 0 (allreduce) failed: it was refused on rank 5 at (0,2): allreduce: the "
              "output holds 80001 elements, and must hold 80000");
    EXPECT_EQ(total, Values(total.size(), 0.0));
    expect_in_step(world);
  });
}

TEST(Refusal, OnAllRanksAlikeIsNoSuccess) {
  for (const sim::Setup& setup : {kGrid, sim::Setup{.first_map = Map({1, 1})}}) {
    simulate(setup, [](Communicator& world) {
      Values two(2, 7.0);
      Values three(3);
      for (const Outcome& outcome :
           {world.broadcast(std::span(two), 18), world.allgather(std::span(two), std::span(three)),
            world.halo(std::span(three), std::span(three)),
            world.run({.collective = Collective::leave})}) {
        EXPECT_EQ(outcome.error(), Error::refused);
        EXPECT_EQ(outcome.culprits(), world.members());
      }
      EXPECT_EQ(two, Values(2, 7.0));
      EXPECT_EQ(world.next_sequence(), 4U);
      EXPECT_EQ(world.successes(), 0U);
      expect_in_step(world);
    });
  }
}

TEST(Refusal, OnSeveralRanksNamesThemAllAndGivesTheLowestOnesReason) {
  sim::Simulation simulation(kGrid, [](sim::Process& process) {
    Communicator world = process.join();
    const Rank rank = world.rank();
    if (rank == 7) process.sleep(1s);
    Values data(1);
    const std::string reason = rank % 5 == 2 && rank > 2 ? "I am " + std::to_string(rank) : "";
    const Outcome outcome =
        rank == 0 ? world.broadcast(std::span(data), 0) : world.run({.refusal = reason});
    EXPECT_THAT(outcome.culprits(), ElementsAre(7, 12, 17));
    EXPECT_EQ(outcome.reason(), "I am 7");
    expect_in_step(world);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Refusal, OfABroadcastZeroesTheOneBufferOnAllButTheRoot) {
  simulate(kGrid, [](Communicator& world) {
    Values data(2, 7.0);
    Call call = Communicator::typed(Collective::broadcast, std::span(data), std::span(data), 3);
    call.refusal = "wrong";
    EXPECT_FALSE(world.run(call));
    EXPECT_EQ(data, Values(2, world.rank() == 3 ? 7.0 : 0.0));
  });
}

TEST(Refusal, KeepsItsPlaceAmongOpenRequests) {
  simulate(kGrid, [](Communicator& world) {
    Request before = world.start({});
    Request wrong = world.start({.refusal = world.rank() == 3 ? "wrong" : ""});
    Request after = world.start({});
    EXPECT_TRUE(after.wait());
    EXPECT_EQ(wrong.wait().reason(), "wrong");
    EXPECT_TRUE(before.wait());
  });
}

TEST(Refusal, OfASplitMakesNoCommunicator) {
  simulate(kGrid, [](Communicator& world) {
    const Split split = world.rank() == 3
                            ? Split{world.run({.collective = Collective::split, .refusal = "no"})}
                            : world.split_rows();
    EXPECT_THAT(split.outcome.culprits(), ElementsAre(3));
    EXPECT_FALSE(split.communicator);
    expect_in_step(world);
  });
}

TEST(Refusal, IsWhatRunningOutOfMemoryLeadsTo) {
  struct TooBigToCopy {
    TooBigToCopy() = default;
    TooBigToCopy(TooBigToCopy&&) = default;
    TooBigToCopy(const TooBigToCopy& /*other*/) { throw std::bad_alloc(); }
    void operator()(void* /*into*/, const void* /*from*/, std::size_t /*count*/) const {}
  };
  simulate(kGrid, [](Communicator& world) {
    Values data(100, 1.0);
    Call call = Communicator::typed(Collective::allreduce, std::span(data), std::span(data));
    if (world.rank() == 4) call.combine = TooBigToCopy();
    EXPECT_EQ(world.run(call).reason(), "out of memory");
    EXPECT_EQ(data, Values(100, 1.0));
    expect_in_step(world);
  });
}

TEST(Refusal, HasAShortAndPrintableReason) {
  simulate(kGrid, [](Communicator& world) {
    const Outcome outcome = world.run({.refusal = "a\n\xff" + std::string(1'000'000, 'b')});
    EXPECT_THAT(outcome.reason(), HasSubstr("a??bbb"));
    EXPECT_LT(outcome.reason().size(), 300U);
  });
}

}  // namespace
}  // namespace gridcast
