#include "hand_plan.hpp"

namespace gridcast::plan {
namespace {

// Both nodes send their input in one lane, and add up in another.
HandPlan exchanging_allreduce() {
  HandPlan plan(2, Collective::allreduce);
  const auto east = plan.connect(0, 1);
  const auto west = plan.connect(1, 0);
  plan.steps(0) = {{.range = kWhole, .sources = {kInput}, .sinks = {east.out}}};
  plan.steps(1) = {{.range = kWhole, .sources = {kInput}, .sinks = {west.out}}};
  plan.steps(0, 1) = {{.range = kWhole, .sources = {kInput, west.in}, .keep = true}};
  plan.steps(1, 1) = {{.range = kWhole, .sources = {east.in, kInput}, .keep = true}};
  return plan;
}

void swap_sources(Step& step) { std::swap(step.sources[0], step.sources[1]); }

TEST(Provenance, RejectsAnOutputWithAHole) {
  HandPlan plan = chain_broadcast();
  plan.steps(1)[0].keep = false;
  expect_flaw(plan, verifier::Flaw::wrong_output,
              "node 1 at (0,1) begin with a byte that is never written");
}

TEST(Provenance, RejectsBytesThatLandInTheWrongPlace) {
  HandPlan plan = chain_broadcast();
  plan.steps(2) = {{.range = {32, 32}, .sources = {0}, .keep = true},
                   {.range = {0, 32}, .sources = {0}, .keep = true}};
  expect_flaw(plan, verifier::Flaw::wrong_output, "hold bytes 32..64 instead");
}

TEST(Provenance, FollowsRoundsThatCutAStreamDifferentlyAtItsTwoEnds) {
  HandPlan plan = chain_broadcast();
  plan.steps(2) = {{.range = {0, 24}, .stride = 24, .limit = 64, .sources = {0}, .keep = true}};
  plan.programs[2].lanes[0].rounds = 4;
  expect_sound(plan);
}

TEST(Provenance, RejectsReadingAnInputThatTheNodeLacks) {
  HandPlan plan = chain_broadcast();
  plan.steps(2).push_back({.range = kWhole, .sources = {kInput}});
  expect_flaw(plan, verifier::Flaw::out_of_bounds, "its input does not hold");
}

TEST(Provenance, RejectsKeepingBeyondTheNodesBlock) {
  HandPlan plan = chain_broadcast();
  plan.problem.collective = Collective::scatter;
  plan.problem.blocks = {{0, 16}, {16, 16}, {32, 32}};
  expect_flaw(plan, verifier::Flaw::out_of_bounds,
              "keeps bytes 16..32, for which its output has no room");
}

TEST(Provenance, LetsOnlyTheLaneThatKeptBytesReadThemBack) {
  HandPlan plan = chain_broadcast();
  plan.steps(2).push_back({.range = {8, 40}, .sources = {kOutput}, .keep = true});
  expect_sound(plan);
  plan.steps(0, 1) = {{.range = {0, 8}, .sources = {kOutput}}};
  expect_flaw(plan, verifier::Flaw::out_of_bounds, "has not kept");
}

TEST(Provenance, RejectsTwoLanesThatKeepTheSameBytes) {
  HandPlan plan = chain_broadcast();
  plan.steps(0, 1) = {{.range = {56, 8}, .sources = {kInput}, .keep = true}};
  expect_flaw(plan, verifier::Flaw::race, "keeps too");
}

TEST(Provenance, RejectsASumThatLacksAnInput) {
  HandPlan plan = exchanging_allreduce();
  plan.steps(1, 1)[0].sources = {0};
  expect_flaw(plan, verifier::Flaw::wrong_output, "lack the input of node 1");
}

TEST(Provenance, RejectsASumThatHoldsAnInputTwiceInOneElement) {
  HandPlan plan = exchanging_allreduce();
  plan.steps(0, 1).push_back({.range = {24, 8}, .sources = {kOutput, kInput}, .keep = true});
  expect_flaw(plan, verifier::Flaw::wrong_output,
              "24..32 of the output of node 0 at (0,0) repeat the input");
}

TEST(Provenance, RejectsASumOfDifferentElements) {
  HandPlan plan = exchanging_allreduce();
  plan.steps(1) = {{.range = {32, 32}, .sources = {kInput}, .sinks = {0}},
                   {.range = {0, 32}, .sources = {kInput}, .sinks = {0}}};
  expect_flaw(plan, verifier::Flaw::wrong_output, "different parts of the vector");
}

TEST(Provenance, RejectsNodesThatCombineInDifferentOrders) {
  HandPlan plan = exchanging_allreduce();
  swap_sources(plan.steps(1, 1)[0]);
  expect_flaw(plan, verifier::Flaw::wrong_output, "another order");
}

TEST(Provenance, FingerprintsTheOrderAndNotThePacketSize) {
  HandPlan plan = exchanging_allreduce();
  const std::uint64_t order = plan.verify().combining_order;
  for (Program& program : plan.programs) program.packet_bytes = 8;
  EXPECT_EQ(plan.verify().combining_order, order);
  for (const int node : {0, 1}) swap_sources(plan.steps(node, 1)[0]);
  expect_sound(plan);
  EXPECT_NE(plan.verify().combining_order, order);
}

TEST(Provenance, KnowsWhichNeighbourEachSideOfAHaloComesFrom) {
  HandPlan plan = exchanging_allreduce();
  const Range side{0, 16};
  const Trade eastward{node_id(0), node_id(1), 1};
  const Trade westward{node_id(1), node_id(0), 1};
  plan.problem.collective = Collective::halo;
  plan.problem.unit = side.size;
  for (const int node : {0, 1}) {
    plan.steps(node)[0].range = side;
    plan.steps(node, 1) = {{.range = side, .sources = {0}, .keep = true}};
  }
  plan.problem.trades = std::make_shared<Trades>(Trades::of({eastward}, true));
  expect_flaw(plan, verifier::Flaw::wrong_output, "a side from each of its neighbours");
  plan.problem.trades = std::make_shared<Trades>(Trades::of({eastward, westward}, true));
  expect_sound(plan);
  plan.steps(1, 1).push_back({.range = side, .sources = {kInput}, .keep = true});
  expect_flaw(plan, verifier::Flaw::wrong_output, "are not the input of node 0");
  plan.steps(1, 1) = {{.range = {32, 16}, .sources = {0}, .keep = true}};
  expect_flaw(plan, verifier::Flaw::out_of_bounds, "no room");
}

TEST(Progress, RejectsSendingMoreThanAWindowBeforeReceiving) {
  HandPlan plan = exchanging_allreduce();
  for (const int node : {0, 1}) {
    plan.steps(node).push_back(plan.programs[node].lanes[1].steps[0]);
    plan.programs[node].lanes.pop_back();
  }
  expect_flaw(plan, verifier::Flaw::deadlock, "a cycle of 2 waits");
  for (Program& program : plan.programs)
    program.recv_channels[0].window = program.send_channels[0].window = 64;
  expect_sound(plan);
  for (const int node : {0, 1}) plan.steps(node)[0].await_delivery = true;
  expect_flaw(plan, verifier::Flaw::deadlock, "waits for delivery");
}

TEST(Progress, RejectsReadingMoreThanIsWritten) {
  HandPlan plan = chain_broadcast();
  plan.steps(0)[0].range.size = 56;
  expect_flaw(plan, verifier::Flaw::deadlock, "to node 1 at (0,1), whose other end has finished");
}

TEST(Progress, RejectsBytesLeftInAChannel) {
  HandPlan plan = chain_broadcast();
  plan.steps(1).push_back({.range = {0, 8}, .sources = {kOutput}, .sinks = {0}});
  expect_flaw(plan, verifier::Flaw::undrained, "the last 8 bytes");
}

}  // namespace
}  // namespace gridcast::plan
