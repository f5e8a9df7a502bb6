// Calls on rows and columns, inside batches of the world that fail. There are no checkpoints.
#include <gmock/gmock.h>

#include "client/session.hpp"
#include "engine/inner_calls.hpp"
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

enum class Outside : std::uint8_t { calls, requests, batch, split, in_another_batch };
using Outcomes = std::vector<std::tuple<Sequence, Error, std::vector<Rank>>>;

// No call is made again, and none that succeeds may have met another.
Outcomes go_on_outside(Communicator& row, Outside first) {
  Outcomes outcomes;
  const auto note = [&](const Outcome& it) {
    outcomes.emplace_back(it.sequence(), it.error(), it.members());
  };
  if (first == Outside::batch) note(row.batch([&] { row.barrier().error(); }));
  if (first == Outside::split) note(row.duplicate("twin").outcome);
  std::array<std::array<int, 2>, 4> values{{{1, -1}, {2, -2}, {3, -3}, {4, -4}}};
  std::vector<Request> requests;
  for (auto& data : values) {
    requests.push_back(
        row.start(Communicator::typed(Collective::allreduce, data, data, 0, {}, Op::max)));
    if (first == Outside::calls) requests.back().wait().error();
  }
  for (Request& request : requests) note(request.wait());
  for (const auto& data : values) EXPECT_EQ(data[0], -data[1]);
  EXPECT_EQ(std::get<Error>(outcomes.back()), Error::none);
  if (first != Outside::in_another_batch) {
    EXPECT_EQ(std::get<Sequence>(outcomes.back()) + 1, row.next_sequence());
  }
  return outcomes;
}

// The world has its own deaths to tell of, each in a batch.
Outcomes go_on_in_batches(Communicator& world, Communicator& row, int deaths) {
  Outcomes outcomes;
  for (int told = 0; told < deaths; ++told) {
    const Outcome it = world.batch([&] { EXPECT_FALSE(compare(row, Style::requests, told)); });
    outcomes.emplace_back(it.sequence(), it.error(), it.members());
  }
  EXPECT_TRUE(world.batch([&] {
    std::ranges::copy(go_on_outside(row, Outside::in_another_batch), std::back_inserter(outcomes));
  }));
  return outcomes;
}

// On 2x4, rank 0 skips the calls that rank 1 makes. One of them is late, and `deaths` of their row
// come before either.
void expect_one_outcome_outside(Style style, Outside first, Rank late, int deaths) {
  SCOPED_TRACE(testing::Message() << int(style) << ", " << int(first) << ", " << late << ", "
                                  << deaths);
  std::map<Rank, Outcomes> outcomes;
  sim::Simulation simulation({.first_map = Map({2, 4})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator row = world.split_rows().communicator.value();
    Communicator ocean = world.duplicate("ocean").communicator.value();
    process.sleep(world.rank() == late ? 20s : 5s);
    {
      const Batch dropped = ocean.begin_batch();
      if (world.rank() != 0) compare(row, style, 7);
    }
    outcomes[world.rank()] = first == Outside::in_another_batch
                                 ? go_on_in_batches(world, row, deaths)
                                 : go_on_outside(row, first);
  });
  for (int dead = 0; dead < deaths; ++dead)
    simulation.after(1s + dead * 1s, [&, dead] { simulation.kill(node_id(3 - dead)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(outcomes.at(0), outcomes.at(1));
  EXPECT_EQ(std::get<Error>(outcomes.at(0).at(deaths)), Error::none);
}

void expect_one_outcome_outside(int deaths) {
  for (const Style style : {Style::blocking, Style::requests, Style::inner_batch}) {
    for (const Outside first : {Outside::calls, Outside::requests, Outside::batch, Outside::split,
                                Outside::in_another_batch}) {
      for (const Rank late : {0, 1}) expect_one_outcome_outside(style, first, late, deaths);
    }
  }
}

TEST(InnerCalls, ThatARankHasSkippedFailNoLaterRequestBatchOrSplit) {
  expect_one_outcome_outside(0);
}

TEST(InnerCalls, ThatTellOnlySomeRanksOfADeathLeaveAllInStepOutside) {
  expect_one_outcome_outside(1);
  expect_one_outcome_outside(2);
}

// Ranks 0 to 4 skip, and some have their halo before rank 5 makes its inner call.
TEST(InnerCalls, ThatComeAfterAnotherBatchHasGivenResultsLeaveItOneOutcome) {
  std::map<Rank, Outcomes> outcomes;
  int early_results = 0;
  sim::Simulation simulation({.first_map = Map({1, 6})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator twin = world.duplicate("all").communicator.value();
    if (const Batch dropped = world.begin_batch(); world.rank() == 5) {
      process.sleep(5s);
      EXPECT_FALSE(compare(twin, Style::blocking, 1));
    }
    const Outcome first = twin.batch([&] {
      const std::array<int, 4> edges{};
      std::array<int, 4> halo{};
      early_results += twin.halo(edges, halo) ? 1 : 0;
    });
    EXPECT_TRUE(first);
    outcomes[world.rank()] = go_on_outside(twin, Outside::requests);
    outcomes[world.rank()].emplace_back(first.sequence(), first.error(), first.members());
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_GT(early_results, 0);
  for (const auto& [rank, seen] : outcomes) EXPECT_EQ(seen, outcomes.at(5)) << rank;
}

TEST(InnerCalls, ThatHaveToldAllRanksOfADeathLeaveOneCallOutsideToTellOfIt) {
  sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator row = world.split_rows().communicator.value();
    process.sleep(world.rank() == 0 ? 20s : 5s);
    if (const Batch dropped = world.begin_batch(); world.rank() < 3) {
      EXPECT_EQ(row.barrier().error(), Error::membership_changed);
    }
    EXPECT_EQ(row.barrier().error(), world.rank() < 3 ? Error::membership_changed : Error::none);
    EXPECT_TRUE(compare(row, Style::requests, 1));
  });
  simulation.after(1s, [&] { simulation.kill(node_id(2)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// Rank 1 cannot wait to see whether rank 0 will skip the inner call.
TEST(InnerCalls, ThatHaveToldOfADeathHoldNoCallPastItsDeadline) {
  sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator row = world.split_rows().communicator.value();
    process.sleep(world.rank() == 0 ? 20s : 5s);
    if (const Batch dropped = world.begin_batch(); row.barrier() || world.rank() >= 3) return;
    row.set_deadline(2s);
    const Outcome outside = row.barrier();
    EXPECT_EQ(outside.error(), Error::membership_changed);
    EXPECT_EQ(outside.sequence(), 0U);
    row.set_deadline(60s);
    EXPECT_TRUE(compare(row, Style::requests, 1));
  });
  simulation.after(1s, [&] { simulation.kill(node_id(2)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(InnerCalls, OfAFailedBatchThatComeLateFailNoRequestOfTheNext) {
  sim::Simulation simulation({.first_map = Map({1, 2})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator row = world.split_rows().communicator.value();
    if (const Batch dropped = world.begin_batch(); world.rank() == 1) {
      process.sleep(5s);
      EXPECT_FALSE(compare(row, Style::blocking, 1));
    }
    EXPECT_TRUE(world.batch([&] { EXPECT_TRUE(compare(row, Style::requests, 2)); }));
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(InnerCalls, ThatMeetASkippersNextCallAreRefused) {
  for (const bool redoes_batch : {false, true}) {
    sim::Simulation simulation({.first_map = Map({1, 3})}, [&](sim::Process& process) {
      Communicator world = process.join();
      Communicator row = world.split_rows().communicator.value();
      if (const Batch dropped = world.begin_batch(); world.rank() != 1) {
        process.sleep(100ms);
        const Outcome skipped = row.barrier();
        EXPECT_EQ(skipped.error(), Error::refused);
        EXPECT_THAT(skipped.culprits(), testing::ElementsAre(1));
      }
      const auto go_on = [&] { EXPECT_TRUE(compare(row, Style::blocking, 2)); };
      if (!redoes_batch) return go_on();
      EXPECT_TRUE(world.batch(go_on));
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

// The first row drops some batches, and makes its call of the next without rank 2. That comes back
// while the second row has yet to begin the first.
void run_ahead_of_a_return(sim::Process& process, int drops) {
  Communicator world = process.join();
  const bool is_new = world.rejoined();
  Communicator row = (is_new ? world.reopen("rows") : world.split_rows().communicator).value();
  if (!is_new) {
    process.sleep(world.rank() < 3 ? 10s : 40s);
    EXPECT_FALSE(world.barrier());
    EXPECT_EQ(bool(row.barrier()), world.rank() >= 3);
    for (int drop = 0; drop < drops; ++drop) const Batch dropped = world.begin_batch();
  }
  for (int tries = 0; tries < 5; ++tries) {
    const auto number = static_cast<std::int64_t>(world.next_sequence());
    Batch batch = world.begin_batch();
    const bool is_whole = compare(row, Style::blocking, number) && world.barrier();
    if (is_whole ? batch.end() : batch.abandon()) return;
  }
  ADD_FAILURE() << "no batch succeeded";
}

TEST(InnerCalls, ThatWereMadeBeforeARankCameBackAreNotMadeByIt) {
  for (const int drops : {1, 3}) {
    sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
      run_ahead_of_a_return(process, drops);
    });
    simulation.after(1s, [&] { simulation.kill(node_id(2)); });
    simulation.after(20s, [&] { simulation.restart(node_id(2)); });
    EXPECT_EQ(simulation.run(), std::nullopt) << drops;
  }
}

TEST(InnerCalls, InABatchThatIsRedoneTellOfADeath) {
  sim::Simulation simulation({.first_map = Map({1, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator row = world.split_rows().communicator.value();
    EXPECT_FALSE(world.begin_batch().abandon());
    if (world.rank() == 2) process.sleep(20s);
    EXPECT_FALSE(world.batch([&] {
      const Outcome first = row.start({}).wait();
      EXPECT_EQ(first.error(), Error::membership_changed);
      EXPECT_THAT(first.left(), testing::ElementsAre(2));
    }));
    EXPECT_TRUE(world.batch([&] { EXPECT_TRUE(compare(row, Style::requests, 2)); }));
  });
  simulation.after(10s, [&] { simulation.kill(node_id(2)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// Rank 0 drops the batch before its inner call. The others drop it after.
void skip_on_rank_0(Communicator& outer, Communicator& inner) {
  const Batch dropped = outer.begin_batch();
  if (outer.rank() == 0) return;
  EXPECT_FALSE(compare(inner, Style::blocking, 1000));
}

// Rank 0 comes to the last call before any node can know that it has skipped one of the world's.
void drop_two_batches(sim::Process& process, Style style, bool ends_in_batch) {
  Communicator world = process.join();
  Communicator ocean = world.duplicate("ocean").communicator.value();
  Communicator row = world.split_rows().communicator.value();
  if (world.rank() != 0) process.sleep(5s);
  skip_on_rank_0(ocean, world);
  skip_on_rank_0(world, row);
  const auto count = [&] { EXPECT_TRUE(compare(row, style, 1)); };
  if (!ends_in_batch) return count();
  EXPECT_TRUE(world.batch(count));
}

TEST(InnerCalls, AfterTwoDroppedBatchesMatchNoneOfThem) {
  for (const Style style : {Style::blocking, Style::requests}) {
    for (const bool ends_in_batch : {true, false}) {
      sim::Simulation simulation({.first_map = Map({1, 3})}, [&](sim::Process& process) {
        drop_two_batches(process, style, ends_in_batch);
      });
      EXPECT_EQ(simulation.run(), std::nullopt) << ends_in_batch;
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

// A batch of the world, in which ranks 3 to 5 come to a call on a row of 2x3. All must get this.
void expect_failure_by(const std::function<Outcome(sim::Process&, Communicator& row)>& call,
                       Error error, const std::vector<Rank>& culprits, const std::string& reason) {
  sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator row = world.split_rows().communicator.value();
    Communicator column = world.split_columns().communicator.value();
    std::vector<Outcome> outcomes;
    const Outcome end = world.batch([&] {
      if (world.rank() >= 3) outcomes.push_back(call(process, row));
      outcomes.push_back(column.barrier());
    });
    outcomes.push_back(end);
    for (const Outcome& outcome : outcomes) {
      EXPECT_EQ(outcome.error(), error);
      EXPECT_EQ(outcome.sequence(), end.sequence());
      EXPECT_EQ(outcome.culprits(), culprits);
      EXPECT_THAT(outcome.reason(), testing::HasSubstr(reason));
    }
    row.set_deadline(std::nullopt);
    EXPECT_TRUE(world.batch([&] { EXPECT_TRUE(compare(row, Style::requests, 1)); }));
    EXPECT_EQ(row.barrier().sequence(), 0U);
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(InnerCalls, ThatFailGiveTheirFailureToTheWholeBatch) {
  std::array<int, 2> data{};
  const auto differ = [&](sim::Process& /*process*/, Communicator& row) {
    return row.broadcast(std::span(data).first(row.rank() == 1 ? 1 : 2), 0);
  };
  expect_failure_by(differ, Error::mismatch, {4}, "call 0 on world/rows");
  const auto name_no_root = [&](sim::Process& /*process*/, Communicator& row) {
    return row.broadcast(data, row.rank() == 2 ? 7 : 0);
  };
  expect_failure_by(name_no_root, Error::refused, {5}, "root");
  const auto come_late = [](sim::Process& process, Communicator& row) {
    row.set_deadline(1s);
    if (row.rank() == 0) process.sleep(2s);
    return row.barrier();
  };
  expect_failure_by(come_late, Error::deadline_missed, {3}, "");
  const auto abandon_a_batch = [](sim::Process& /*process*/, Communicator& row) {
    Batch inner = row.begin_batch();
    return row.rank() == 1 ? inner.abandon() : inner.end();
  };
  expect_failure_by(abandon_a_batch, Error::refused, {4}, "abandoned");
}

TEST(InnerCalls, ThatOneRankLeavesOutOrMakesOutsideAreAMismatch) {
  for (const bool calls_outside : {false, true}) {
    simulate({.first_map = Map({2, 3})}, [&](Communicator& world) {
      Communicator row = world.split_rows().communicator.value();
      const bool is_odd = world.rank() == 4;
      const auto call_inside = [&] {
        const Outcome outcome = world.batch([&] { is_odd || row.barrier(); });
        EXPECT_EQ(outcome.error(), Error::mismatch);
        EXPECT_THAT(outcome.culprits(), testing::ElementsAre(4));
      };
      if (calls_outside && is_odd) {
        EXPECT_TRUE(row.barrier());
      }
      call_inside();
      if (calls_outside && !is_odd) {
        EXPECT_TRUE(row.barrier());
      }
    });
  }
}

TEST(InnerCalls, WithRanksOutsideTheBatchAreRefusedAndTakeNoNumber) {
  for (const Style style : kStyles) {
    simulate({.first_map = Map({2, 3})}, [&](Communicator& world) {
      Communicator row = world.split_rows().communicator.value();
      Communicator left =
          world.split("left", world.rank() % 3 / 2 + world.rank() / 3 * 2).communicator.value();
      const Outcome outcome = row.batch([&] {
        EXPECT_TRUE(compare(left, style, 1));
        if (world.rank() == 1) {
          EXPECT_FALSE(compare(world, style, 2));
        }
      });
      EXPECT_EQ(outcome.error(), world.rank() < 3 ? Error::refused : Error::none);
      if (!outcome) {
        EXPECT_THAT(outcome.reason(), testing::HasSubstr("world has ranks outside this batch"));
      }
      EXPECT_TRUE(compare(world, style, 3));
    });
  }
}

TEST(InnerCalls, InABatchThatOutlivesItsOuterOneAreRefused) {
  simulate({.first_map = Map({2, 3})}, [&](Communicator& world) {
    Communicator row = world.split_rows().communicator.value();
    Batch outer = world.begin_batch();
    Batch inner = row.begin_batch();
    EXPECT_TRUE(row.barrier());
    EXPECT_THAT(outer.end().message(), testing::HasSubstr("a batch inside this one is still open"));
    EXPECT_EQ(row.barrier().error(), Error::refused);
    EXPECT_EQ(world.barrier().error(), Error::refused);
    EXPECT_EQ(inner.end().error(), Error::refused);
    EXPECT_TRUE(world.barrier() && row.barrier());
  });
}

TEST(InnerCalls, HaveTheMembersOfTheirBatchThoughNoCallOutsideHasToldOfADeath) {
  sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator row = world.split_rows().communicator.value();
    process.sleep(5s);
    EXPECT_EQ(world.barrier().error(), Error::membership_changed);
    const std::vector<Rank> alive = world.rank() < 3 ? std::vector{0, 2} : std::vector{0, 1, 2};
    EXPECT_TRUE(world.batch([&] {
      EXPECT_EQ(row.members(), alive);
      std::array count{std::size_t{1}};
      EXPECT_EQ(row.allreduce(count, count, Op::sum).members(), alive);
      EXPECT_EQ(count[0], alive.size());
    }));
    const Outcome rootless = world.batch([&] { row.broadcast(std::span<int>(), 1).error(); });
    EXPECT_EQ(rootless.error(), Error::root_gone);
    EXPECT_THAT(rootless.culprits(), testing::ElementsAre(1));
    EXPECT_EQ(row.barrier().left(), world.rank() < 3 ? std::vector{1} : std::vector<Rank>());
  });
  simulation.after(1s, [&] { simulation.kill(node_id(1)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(InnerCalls, OnACommunicatorThatARestoreHasClosedFailTheBatch) {
  simulate({.first_map = Map({2, 3}), .keeps_checkpoints = true}, [](Communicator& world) {
    int step = 0;
    const Communicator rows = world.split_rows("teams").communicator.value();
    ASSERT_TRUE(world.save({{"step", step}}));
    Communicator columns = world.split_columns("teams").communicator.value();
    EXPECT_TRUE(world.batch([&] { EXPECT_TRUE(compare(columns, Style::blocking, 1)); }));
    ASSERT_TRUE(world.restore({{"step", step}}));
    for (const Style style : kStyles) {
      const Outcome outcome = world.batch([&] { EXPECT_FALSE(compare(columns, style, 2)); });
      EXPECT_EQ(outcome.error(), Error::refused);
      EXPECT_THAT(outcome.reason(), testing::HasSubstr("a restore has closed"));
    }
    EXPECT_TRUE(world.barrier());
  });
}

TEST(InnerCalls, WaitForNoMemberThatHasDroppedTheirCommunicator) {
  for (const bool keeps : {false, true}) {
    simulate({.first_map = Map({2, 3}), .keeps_checkpoints = keeps}, [&](Communicator& world) {
      int step = 0;
      std::optional<Communicator> row = world.split_rows().communicator;
      ASSERT_TRUE(!keeps || world.save({{"step", step}}));
      if (world.rank() == 4) row.reset();
      const Outcome outcome = world.batch([&] {
        if (row && world.rank() >= 3) row->barrier().error();
        world.barrier().error();
      });
      EXPECT_EQ(outcome.error(), Error::mismatch);
      EXPECT_THAT(outcome.culprits(), testing::ElementsAre(4));
    });
  }
}

TEST(InnerCalls, ThatAreLongOrStandBehindALongCallCostNoRecovery) {
  simulate({.first_map = Map({1, 2}), .speed = {.bytes_per_second = 1e6}}, [](Communicator& world) {
    Communicator row = world.split_rows().communicator.value();
    std::vector<int> before(1'000'000);
    std::vector<int> inside(1'000'000);
    Request request = world.start(Communicator::typed(Collective::broadcast, before, before));
    EXPECT_TRUE(world.batch([&] {
      Request first = row.start(Communicator::typed(Collective::broadcast, inside, inside));
      EXPECT_TRUE(row.barrier() && first.wait());
    }));
    EXPECT_TRUE(request.wait());
    EXPECT_EQ(world.statistics().maps.size(), 1U);
  });
}

TEST(InnerCalls, ThatFailInABatchThatARecoverySettlesDoNotFailTheNext) {
  using engine::CommunicatorId;
  const engine::OuterBatch batch{CommunicatorId::world, 3, CommunicatorId{7}};
  const engine::RankList both({0, 1});
  for (const bool is_settled : {false, true}) {
    engine::RecoveryReport verdict;
    verdict.communicators[batch.outer] = {.next = 3, .all_prepared = is_settled};
    verdict.communicators[batch.id_of_calls()].inner = {batch, "row", both, both,
                                                        engine::Failure{Error::mismatch}};
    engine::judge_inner_calls(verdict);
    EXPECT_NE(failure_inside(verdict.communicators[batch.outer], {0, 1}, both).has_value(),
              is_settled);
  }
}

// Rank 0 skips the call that tells of a death.
TEST(InnerCalls, OfTwoBatchesAreNeverSummedTogether) {
  sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator ocean = world.duplicate("ocean").communicator.value();
    Communicator row = world.split_rows().communicator.value();
    process.sleep(5s);
    skip_on_rank_0(ocean, world);
    skip_on_rank_0(world, row);
    for (std::int64_t step = 0; step < 3; ++step)
      world.batch([&] { compare(row, Style::blocking, step); }).error();
    EXPECT_TRUE(world.batch([&] { EXPECT_TRUE(compare(row, Style::blocking, 9)); }));
  });
  simulation.after(1s, [&] { simulation.kill(node_id(5)); });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

TEST(InnerCalls, ThatAreRefusedMayBeMadeInABatchThatIsRefusedToo) {
  for (const Style style : kStyles) {
    simulate({.first_map = Map({2, 3})}, [&](Communicator& world) {
      Communicator row = world.split_rows().communicator.value();
      Communicator column = world.split_columns().communicator.value();
      const Outcome outcome = row.batch(
          [&] { EXPECT_FALSE(column.batch([&] { EXPECT_FALSE(compare(world, style, 1)); })); });
      EXPECT_THAT(outcome.reason(), testing::HasSubstr("world has ranks outside this batch"));
      EXPECT_TRUE(compare(world, style, 2) && compare(column, style, 3));
    });
  }
}

TEST(InnerCalls, InABatchThatOutlivesItsOuterCommunicatorAreRefused) {
  sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator row = world.split_rows().communicator.value();
    Communicator twin = world.duplicate("twin").communicator.value();
    Batch outer = twin.begin_batch();
    Batch inner = row.begin_batch();
    EXPECT_EQ(outer.end().error(), Error::refused);
    twin.leave();
    process.sleep(1s);
    EXPECT_EQ(row.barrier().error(), Error::refused);
    EXPECT_EQ(inner.end().error(), Error::refused);
    EXPECT_TRUE(world.barrier() && row.barrier());
  });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

// Its row waits for it in an inner call, before or after a call of the batch's own.
TEST(InnerCalls, ThatWaitForARankWhichHasLeftInsideTheBatchAreRefused) {
  for (const bool calls_first : {false, true}) {
    sim::Simulation simulation({.first_map = Map({2, 3})}, [&](sim::Process& process) {
      Communicator world = process.join();
      Communicator row = world.split_rows().communicator.value();
      Batch batch = world.begin_batch();
      EXPECT_TRUE(!calls_first || world.barrier());
      if (world.rank() == 4) return client::Access::handle(world).session->leave();
      row.barrier().error();
      const Outcome outcome = batch.end();
      EXPECT_EQ(outcome.error(), Error::refused) << outcome;
      EXPECT_THAT(outcome.culprits(), testing::ElementsAre(4));
    });
    EXPECT_EQ(simulation.run(), std::nullopt);
  }
}

TEST(InnerCalls, WaitForNoMemberThatHasDroppedTheirCommunicatorAfterAnEarlierOne) {
  simulate({.first_map = Map({2, 3}), .keeps_checkpoints = true}, [](Communicator& world) {
    std::optional<Communicator> row = world.split_rows().communicator;
    const Outcome outcome = world.batch([&] {
      EXPECT_TRUE(row.value().barrier());
      if (world.rank() == 4) row.reset();
      if (row && world.rank() >= 3) row->barrier().error();
      world.barrier().error();
    });
    EXPECT_EQ(outcome.error(), Error::mismatch);
    EXPECT_THAT(outcome.culprits(), testing::ElementsAre(4));
  });
}

// Rank 0 drops its row while rank 1 has yet to make the same last call there.
TEST(InnerCalls, ThatADroppingMemberHasMadeCloseNoName) {
  sim::Simulation simulation({.first_map = Map({2, 3}), .keeps_checkpoints = true},
                             [&](sim::Process& process) {
                               Communicator world = process.join();
                               int step = 0;
                               std::optional<Communicator> row = world.split_rows().communicator;
                               ASSERT_TRUE(world.save({{"step", step}}));
                               EXPECT_TRUE(world.batch([&] {
                                 if (world.rank() == 1) process.sleep(1s);
                                 Request last = row.value().start({});
                                 if (world.rank() == 0) row.reset();
                                 EXPECT_TRUE(last.wait());
                               }));
                               ASSERT_TRUE(world.restore({{"step", step}}));
                               row = world.reopen("rows");
                               EXPECT_TRUE(row && row->barrier());
                             });
  EXPECT_EQ(simulation.run(), std::nullopt);
}

}  // namespace
}  // namespace gridcast
