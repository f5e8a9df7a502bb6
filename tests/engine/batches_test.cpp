// A batch that goes well: what its calls wait for, what they cost, and how far a rank may run.
#include <gmock/gmock.h>

#include "engine/batch_run.hpp"
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using testing::Each;

void run(const sim::Setup& setup,
         const std::function<void(sim::Process&, Communicator&)>& program) {
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    program(process, world);
    expect_no_conflict(world);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(Batches, ABatchIsOneCollectiveWithOneNumber) {
  simulate({.first_map = Map({3, 3}), .ranks_per_node = 2}, [](Communicator& world) {
    const Outcome outcome = world.batch([&] {
      for (int call = 0; call < 5; ++call) {
        std::array value = {world.rank() + call};
        const Outcome inner = world.allreduce(value, value, Op::sum);
        EXPECT_TRUE(inner && inner.provisional());
        EXPECT_EQ(inner.sequence(), 0U);
        EXPECT_EQ(value[0], 17 * 9 + 18 * call);
      }
      EXPECT_EQ(world.successes(), 0U);
    });
    EXPECT_TRUE(outcome && !outcome.provisional());
    EXPECT_EQ(outcome.message(), "collective 0 (batch) succeeded on 18 ranks");
    EXPECT_EQ(world.successes(), 1U);
    EXPECT_TRUE(world.batch([] {}));
    EXPECT_EQ(world.barrier().sequence(), 2U);
  });
}

// Every kind of call, whose results are put end to end.
std::vector<double> results_of_all_calls(Communicator& world, std::size_t count) {
  const std::size_t ranks = world.size();
  std::vector<double> results;
  std::vector<double> input;
  std::vector<double> output;
  const auto make = [&](std::size_t in, std::size_t out, auto call) {
    input.resize(in);
    for (std::size_t i = 0; i < in; ++i) input[i] = 1 / (3.0 + world.rank() + i + results.size());
    output.assign(out, -1);
    EXPECT_TRUE(call());
    std::ranges::fill(input, -2);
    results.insert(results.end(), output.begin(), output.end());
  };
  const Rank root = world.size() - 2;
  const Pattern far{"far " + std::to_string(count),
                    {{(world.rank() + 7) % world.size(), count}},
                    {{(world.rank() + world.size() - 7) % world.size(), count}}};
  make(count, 0, [&] {
    Outcome outcome = world.broadcast(input, root);
    output = input;
    return outcome;
  });
  make(count * ranks, count, [&] { return world.scatter(input, output, root); });
  make(count, count * ranks, [&] { return world.gather(input, output, root); });
  make(count, count * ranks, [&] { return world.allgather(input, output); });
  make(count, count, [&] { return world.reduce(input, output, Op::sum, root); });
  make(count, count, [&] { return world.allreduce(input, output, Op::sum); });
  make(count * ranks, count, [&] { return world.reduce_scatter(input, output, Op::sum); });
  make(4 * count, 4 * count, [&] { return world.halo(input, output); });
  make(count * ranks, count * ranks, [&] { return world.alltoall(input, output); });
  make(0, 0, [&] { return world.barrier(); });
  for (int again = 0; again < 2; ++again)
    make(count, count, [&] { return world.exchange(far, input, output); });
  return results;
}

TEST(Batches, EveryCallGivesTheBitsThatItGivesOutside) {
  Map damaged({4, 4});
  damaged.cut({node_id(5), node_id(6)});
  for (const Map& map : {Map({4, 4}), Map({3, 5, false}), damaged}) {
    simulate({.first_map = map}, [](Communicator& world) {
      for (const std::size_t count : {0, 1, 500, 12'000}) {
        std::vector<double> inside;
        EXPECT_TRUE(world.batch([&] { inside = results_of_all_calls(world, count); }));
        EXPECT_TRUE(inside == results_of_all_calls(world, count)) << count;
      }
    });
  }
}

TEST(Batches, AShortSumCrossesATorusOnceAndKeepsItsBits) {
  for (const Shape shape : {Shape{16, 17}, Shape{3, 33}, Shape{2, 2}}) {
    run({.first_map = Map(shape)}, [&](sim::Process& process, Communicator& world) {
      std::array<double, 16> mine{};
      for (std::size_t i = 0; i < mine.size(); ++i) mine[i] = 1 / (3.0 + i + 7 * world.rank());
      auto outside = mine;
      auto inside = mine;
      EXPECT_TRUE(world.allreduce(mine, outside, Op::sum));
      EXPECT_TRUE(world.batch([&] {
        EXPECT_TRUE(world.allreduce(mine, inside, Op::sum));
        const Time start = process.now();
        for (int i = 0; i < 10; ++i) EXPECT_TRUE(world.allreduce(mine, inside, Op::sum));
        EXPECT_LT(process.now() - start, 10 * 28us * (shape.rows / 2 + shape.columns / 2));
      }));
      EXPECT_EQ(inside, outside);
    });
  }
}

TEST(Batches, AHaloWaitsOnlyForItsNeighbours) {
  run({.first_map = Map({1, 8})}, [](sim::Process& process, Communicator& world) {
    const Time start = process.now();
    std::array<int, 4> sides{};
    EXPECT_TRUE(world.batch([&] {
      if (world.rank() == 0) process.sleep(1s);
      for (int call = 1; call <= 4; ++call) {
        EXPECT_TRUE(world.halo(sides, sides));
        const int hops = std::min(world.rank(), 8 - world.rank());
        EXPECT_EQ(process.now() - start > 500ms, hops <= call) << world.rank() << ' ' << call;
      }
    }));
  });
}

TEST(Batches, ASolversCallsSendNoControlPacket) {
  std::size_t control_packets = 0;
  const auto count = [&](fabric::Packet& packet) {
    control_packets += packet.kind == fabric::Kind::control ? 1 : 0;
  };
  const auto cost_of = [&](int iterations) {
    simulate({.first_map = Map({4, 4}), .tamper = count}, [&](Communicator& world) {
      std::array<double, 4> sides{};
      EXPECT_TRUE(world.batch([&] {
        for (int i = 0; i < iterations; ++i) {
          EXPECT_TRUE(world.halo(sides, sides));
          EXPECT_TRUE(world.allreduce(sides, sides, Op::sum));
        }
      }));
    });
    return std::exchange(control_packets, 0);
  };
  EXPECT_EQ(cost_of(400), cost_of(0));
}

TEST(Batches, ARankRunsAheadByABoundedNumberOfCallsAndBytes) {
  for (const std::size_t bytes : {8, 100'000}) {
    std::size_t made = 0;
    run({.first_map = Map({1, 2})}, [&](sim::Process& process, Communicator& world) {
      // Rank 1 gets a few bytes, so no window of credit holds rank 0 back.
      const std::array<std::size_t, 2> counts = {bytes - 4, 4};
      std::vector<char> all(bytes);
      std::vector<char> data(counts.at(world.rank()));
      EXPECT_TRUE(world.batch([&] {
        if (world.rank() == 1) {
          process.sleep(1s);
          EXPECT_EQ(made,
                    std::min(engine::BatchRun::kMostCalls, engine::BatchRun::kMostBytes / bytes));
        }
        for (int call = 0; call < 600; ++call) {
          std::ranges::fill(all, world.rank() == 0 ? call : -1);
          EXPECT_TRUE(world.scatter(all, data, 0, counts));
          EXPECT_EQ(std::ranges::count(data, static_cast<char>(call)), std::ssize(data));
          made += world.rank() == 0 ? 1 : 0;
        }
      }));
    });
  }
}

TEST(Batches, ALongBroadcastBorrowsLinksAsItDoesOutside) {
  run({.first_map = Map({4, 4})}, [](sim::Process& process, Communicator& world) {
    std::vector<char> data(4'000'000);
    const auto time_of = [&](auto calls) {
      EXPECT_TRUE(world.barrier());
      const Time start = process.now();
      EXPECT_TRUE(calls());
      return process.now() - start;
    };
    const Duration outside = time_of([&] { return world.broadcast(data, 0); });
    const Duration inside =
        time_of([&] { return world.batch([&] { EXPECT_TRUE(world.broadcast(data, 0)); }); });
    EXPECT_LT(inside, outside + 1ms);
  });
}

TEST(Batches, RequestsInsideCompleteInOrder) {
  simulate({.first_map = Map({2, 2})}, [](Communicator& world) {
    std::vector<std::array<int, 1>> values(8);
    for (int i = 0; auto& value : values) value = {i++};
    std::vector<Request> requests;
    EXPECT_TRUE(world.batch([&] {
      for (auto& value : values)
        requests.push_back(world.start(Communicator::typed(Collective::allreduce, value, value)));
      EXPECT_TRUE(requests[4].wait());
    }));
    for (int i = 0; i < 8; ++i) {
      EXPECT_TRUE(requests[i].test().value());
      EXPECT_EQ(values[i][0], 4 * i);
    }
  });
}

TEST(Batches, OtherCommunicatorsGoOnInside) {
  simulate({.first_map = Map({3, 4})}, [](Communicator& world) {
    Communicator row = world.split_rows().communicator.value();
    Communicator twin = world.duplicate("twin").communicator.value();
    std::vector<int> values(400'000, 1);
    EXPECT_TRUE(world.batch([&] {
      EXPECT_TRUE(world.allreduce(values, values, Op::sum));
      EXPECT_TRUE(row.batch([&] { EXPECT_TRUE(row.allreduce(values, values, Op::sum)); }));
      EXPECT_TRUE(world.broadcast(std::span(values).first(1000), 5));
      const Outcome inner = twin.broadcast(values, 3);
      EXPECT_TRUE(inner && inner.provisional());
      EXPECT_EQ(inner.sequence() + 1, world.next_sequence());
    }));
    EXPECT_EQ(row.next_sequence() + twin.next_sequence() + twin.successes(), 0U);
    EXPECT_THAT(values, Each(48));
  });
}

TEST(Batches, ACutOnlyDelaysAReaderWhoseWriterHasGoneOn) {
  sim::Simulation simulation({.first_map = Map({3, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    EXPECT_TRUE(world.barrier());
    process.sleep(1ms);
    if (world.rank() == 0) simulation.cut({node_id(0), node_id(1)});
    std::vector<int> data(100);
    EXPECT_TRUE(world.batch([&] {
      for (int call = 0; call < 300; ++call) {
        std::ranges::fill(data, world.rank() == 0 ? call : -1);
        EXPECT_TRUE(world.broadcast(data, 0));
        EXPECT_THAT(data, Each(call));
      }
    }));
    EXPECT_EQ(world.statistics().cut_links.size(), 1U);
    expect_no_conflict(world);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace
}  // namespace gridcast
