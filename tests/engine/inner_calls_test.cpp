// Calls on rows and columns, inside batches of the world that fail. There are no checkpoints.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

enum class Style : std::uint8_t { blocking, requests, inner_batch, never_skips };
constexpr std::array kStyles{Style::blocking, Style::requests, Style::inner_batch,
                             Style::never_skips};

// Whether it succeeded. If so, all ranks must have given the same value.
bool compare(Communicator& group, Style style, std::int64_t value) {
  std::array first = {value, -value};
  std::array second = {value + 1, -value - 1};
  bool has_succeeded = false;
  if (style == Style::requests) {
    const auto start = [&](auto& data) {
      return group.start(Communicator::typed(Collective::allreduce, data, data, 0, {}, Op::max));
    };
    std::array requests{start(first), start(second)};
    has_succeeded =
        std::ranges::count_if(requests, [](Request& it) { return bool(it.wait()); }) == 2;
  } else if (style == Style::inner_batch) {
    has_succeeded = bool(group.batch([&] {
      if (group.allreduce(first, first, Op::max)) group.allreduce(second, second, Op::max).error();
    }));
  } else {
    has_succeeded = bool(group.allreduce(first, first, Op::max));
  }
  EXPECT_TRUE(first[0] == value && first[1] == -value && second[0] == -second[1]);
  return has_succeeded;
}

// Returns how many ranks finish. Each second has a step's world, row or column call, with the odd
// ranks late. A rank abandons the batch at its first failure, or where `quits` says so.
int run(Style style, const std::function<void(sim::Simulation&)>& strike,
        const std::function<bool(Rank, Sequence, int call)>& quits) {
  int finished = 0;
  sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    const bool is_new = world.rejoined();
    std::array groups{
        world, (is_new ? world.reopen("rows") : world.split_rows().communicator).value(),
        (is_new ? world.reopen("columns") : world.split_columns().communicator).value()};
    for (int tries = 0; world.successes() < 5; ++tries) {
      ASSERT_LT(tries, 20);
      const Sequence number = world.next_sequence();
      Batch batch = world.begin_batch();
      bool is_whole = true;
      for (int call = 0; call < 3 && (is_whole || style == Style::never_skips); ++call) {
        process.sleep(world.rank() % 2 * 1s);
        const auto value = static_cast<std::int64_t>(100 * number) + 10L * call;
        is_whole &= !quits(world.rank(), number, call) &&
                    compare(groups.at(call), call == 0 ? Style::blocking : style, value);
      }
      (is_whole ? batch.end() : batch.abandon()).error();
    }
    ++finished;
  });
  strike(simulation);
  EXPECT_EQ(simulation.run(), std::nullopt);
  return finished;
}

bool never(Rank /*rank*/, Sequence /*batch*/, int /*call*/) { return false; }

TEST(InnerCalls, OutliveADeathAtEachCall) {
  for (const Style style : kStyles) {
    for (const std::size_t node : {0, 1, 4}) {
      for (auto time = 500ms; time < 5s; time += 1s) {
        SCOPED_TRACE(testing::Message() << int(style) << ", node " << node << ", " << time.count());
        const auto kill = [&](sim::Simulation& it) {
          it.after(time, [&] { it.kill(node_id(node)); });
        };
        const auto restart = [&](sim::Simulation& it) {
          it.after(time, [&] { it.restart(node_id(node)); });
        };
        EXPECT_EQ(run(style, kill, never), 5);
        EXPECT_EQ(run(style, restart, never), 6);
      }
    }
  }
}

TEST(InnerCalls, WaitForNoRankThatHasAbandonedTheBatch) {
  for (const Style style : kStyles) {
    for (int place = 1; place < 3; ++place) {
      SCOPED_TRACE(testing::Message() << int(style) << ", call " << place);
      const auto quits = [&](Rank rank, Sequence batch, int call) {
        return rank == 1 && batch < 4 && call == place;
      };
      EXPECT_EQ(run(
                    style, [](sim::Simulation& /*simulation*/) {}, quits),
                6);
    }
  }
}

// Rank 0 skips the calls, and comes to those outside before or after the others have been refused.
void skip_calls_and_go_on_outside(sim::Process& process, Style style, Duration pause) {
  Communicator world = process.join();
  Communicator row = world.split_rows().communicator.value();
  for (std::int64_t step = 0; step < 30; step += 10) {
    {
      const Batch dropped = world.begin_batch();
      for (int call = 0; call < 2 && world.rank() != 0; ++call)
        EXPECT_EQ(compare(row, style, step), world.rank() >= 3);
    }
    process.sleep(pause);
    EXPECT_TRUE(compare(row, Style::blocking, step + 2));
    EXPECT_TRUE(compare(row, Style::requests, step + 4));
  }
}

TEST(InnerCalls, ThatARankHasSkippedMatchNoneOutsideTheBatch) {
  for (const Style style : kStyles) {
    for (const Duration pause : {0s, 20s}) {
      SCOPED_TRACE(testing::Message() << int(style) << ", " << pause.count());
      sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
        skip_calls_and_go_on_outside(process, style, pause);
      });
      EXPECT_EQ(simulation.run(), std::nullopt);
    }
  }
}

TEST(InnerCalls, MayBeStartedInDifferentOrdersAfterAFailedBatch) {
  simulate({.first_map = Map({1, 2})}, [](Communicator& world) {
    std::array groups{world.duplicate("one").communicator.value(),
                      world.duplicate("other").communicator.value()};
    EXPECT_FALSE(world.begin_batch().abandon());
    for (int step = 0; step < 2; ++step) {
      EXPECT_TRUE(world.batch([&] {
        Request first = groups.at(world.rank()).start({});
        Request second = groups.at(1 - world.rank()).start({});
        EXPECT_TRUE(first.wait() && second.wait());
      }));
    }
  });
}

}  // namespace
}  // namespace gridcast
