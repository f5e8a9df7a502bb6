// The benchmark's checks can fail: each test spoils one collective on one rank.
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

using Spoil = std::function<Outcome(Communicator&, const Call&)>;

Result spoilt(std::string_view steps, Spoil spoil) {
  const auto run = [&](Communicator& on, const Call& call) {
    return on.rank() == 0 && spoil ? std::exchange(spoil, nullptr)(on, call) : on.run(call);
  };
  return rehearse(workload_text("shape = '3x3'", steps), {.run = run});
}

Spoil flip_a_bit_of(std::size_t byte) {
  return [byte](Communicator& on, const Call& call) {
    Outcome outcome = on.run(call);
    call.output[byte] ^= std::byte{1};
    return outcome;
  };
}

TEST(Checks, CatchOneFlippedBitInEveryCollective) {
  for (const char* op : {"broadcast", "scatter", "gather", "allgather", "reduce", "allreduce",
                         "reduce_scatter", "halo"}) {
    const Result result =
        spoilt(fmt::format("{{op = '{}', bytes = '90kB', type = 'i64'}}", op), flip_a_bit_of(7777));
    EXPECT_EQ(result.counters.wrong_results, 1) << op;
    EXPECT_FALSE(result.promises_held()) << op;
  }
}

TEST(Checks, CatchTheLastBitOfAFloatSumAsASplitOutcome) {
  const Result result = spoilt("{op = 'allreduce', bytes = '8kB'}", flip_a_bit_of(800));
  EXPECT_EQ(result.split_outcomes, 1);
  EXPECT_FALSE(result.promises_held());
}

TEST(Checks, CatchALostOrDoubledInput) {
  for (const float factor : {0.F, 2.F}) {
    const auto spoil = [factor](Communicator& on, Call call) {
      const auto* first = reinterpret_cast<const float*>(call.input.data());
      std::vector<float> input(first, first + call.input.size() / sizeof(float));
      input[500] *= factor;
      call.input = std::as_bytes(std::span(input));
      return on.run(call);
    };
    const Result result = spoilt("{op = 'allreduce', bytes = '8kB', type = 'f32'}", spoil);
    EXPECT_EQ(result.counters.wrong_results, 9);
  }
}

TEST(Checks, CatchAResultThatIsLeftOverFromTheTimestepBefore) {
  int calls = 0;
  const auto run = [&](Communicator& on, Call call) {
    std::vector<std::byte> elsewhere(call.output.size());
    if (on.rank() == 1 && ++calls == 2) call.output = elsewhere;
    return on.run(call);
  };
  const std::string text = workload_text("shape = '1x2'", "{op = 'broadcast', bytes = '1MB'}");
  EXPECT_EQ(rehearse(text, {.run = run}).counters.wrong_results, 1);
}

TEST(Checks, CatchAWrongInputByItsProvenance) {
  Call previous;
  const auto run = [&](Communicator& on, Call call) {
    if (on.rank() == 0 && !previous.input.empty()) call.input = previous.input;
    if (on.rank() == 0) previous = call;
    return on.run(call);
  };
  const std::string text =
      workload_text("shape = '3x3'", "{op = 'allreduce', bytes = '1MB', repeat = 2}", "", 1);
  EXPECT_EQ(rehearse(text, {0, run}).counters.wrong_results, 9);
}

TEST(Checks, CatchAnOutcomeThatComesOutOfOrder) {
  std::optional<Outcome> first;
  const auto run = [&](Communicator& on, const Call& call) {
    Outcome outcome = on.run(call);
    if (on.rank() == 0 && !first) first = outcome;
    return on.rank() == 0 ? *first : outcome;
  };
  const Result result = rehearse(workload_text("shape = '2x2'", "{op = 'barrier'}"), {.run = run});
  EXPECT_GT(result.counters.order_violations, 0);
}

TEST(Checks, CatchDataThatArrivesBeforeItsCall) {
  std::span<std::byte> other_output;
  int calls = 0;
  const auto run = [&](Communicator& on, const Call& call) {
    // Buffers are used again, so the second call's is also the fourth's.
    if (on.rank() == 1 && ++calls <= 3) {
      if (calls == 3) other_output[0] = std::byte{};
      other_output = call.output;
    }
    return on.run(call);
  };
  const std::string text = workload_text(
      "shape = '1x2'", "{op = 'broadcast', bytes = '8B'}, {op = 'broadcast', bytes = '16B'}");
  EXPECT_EQ(rehearse(text, {.run = run}).counters.order_violations, 1);
}

TEST(Checks, CatchRanksThatDisagreeInStatus) {
  PartTotals totals{.returns = {{{0, 5}, {}}}};
  totals.add({.returns = {{{0, 5}, {.error = Error::membership_changed}}}});
  EXPECT_TRUE(totals.returns.at({0, 5}).split);
}

TEST(Checks, CallAJobWithoutAMajorityHung) {
  const Result result = rehearse(workload_text("shape = '2x2'", "{op = 'compute', time = '1s'}",
                                               "{kind = 'kill', timestep = 1, nodes = [0, 1]}"));
  EXPECT_THAT(result.problems, testing::ElementsAre(testing::HasSubstr("hang")));
  EXPECT_EQ(result.timesteps.size(), 1);
}

TEST(Checks, CatchAnEmulatedStepThatBeatsItsBound) {
  Result result = rehearse(workload_text("shape = '3x3'", "{op = 'halo', bytes = '1MB'}"));
  EXPECT_TRUE(result.promises_held());
  StepResult& step = result.timesteps.back().steps.front();
  step.seconds = 0.999 * step.bound_seconds;
  EXPECT_FALSE(result.promises_held());
  result.run_info.emulated = false;
  EXPECT_TRUE(result.promises_held());
}

TEST(Checks, ForgiveConflictsOnlyUnderNaive) {
  BenchConfig config = produce(workload_text("shape = '8x8'", "{op = 'broadcast', bytes = '1MB'}"));
  config.algorithms = {{Collective::broadcast, "naive"}};
  const Result result = run_simulated(config);
  EXPECT_GT(result.counters.link_conflicts, 0);
  EXPECT_TRUE(result.promises_held());

  FaultTimeline timeline({});
  ResultBuilder results(config.workload, config.script, 0, timeline, config.progress);
  results.add(0, {.steps = {{0, {.algorithm = "tree"}}}, .counters = {.link_conflicts = 1}}, {});
  EXPECT_FALSE(results.conclude().promises_held());
}

}  // namespace
}  // namespace gridcast::bench
