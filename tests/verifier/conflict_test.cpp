#include <random>

#include "hand_plan.hpp"
#include "verifier/causality.hpp"

namespace gridcast::plan {
namespace {

// Node 0 sends to 3 over the link that 1 later uses to reach 2.
HandPlan far_then_near(bool relayed = false) {
  HandPlan plan(4, Collective::broadcast);
  const auto far = plan.connect(0, 3, relayed);
  const auto near = plan.connect(0, 1);
  const auto last = plan.connect(1, 2);
  plan.steps(0) = {{.range = kWhole, .sources = {kInput}, .sinks = {far.out}},
                   {.range = kWhole, .sources = {kInput}, .sinks = {near.out}, .keep = true}};
  plan.steps(1) = {{.range = kWhole, .sources = {near.in}, .sinks = {last.out}, .keep = true}};
  plan.steps(2) = {{.range = kWhole, .sources = {last.in}, .keep = true}};
  plan.steps(3) = {{.range = kWhole, .sources = {far.in}, .keep = true}};
  return plan;
}

HandPlan handed_over() {
  HandPlan plan = far_then_near();
  plan.steps(0)[0].await_delivery = true;
  return plan;
}

TEST(Conflict, RejectsASharedLinkThatOnlyTimingKeepsApart) {
  const HandPlan plan = far_then_near();
  expect_flaw(plan, verifier::Flaw::link_conflict, "the link east of node 1");
  EXPECT_EQ(plan.verify().traffic.busiest_link().flows, 2);
}

TEST(Conflict, AcceptsALinkThatIsHandedOverByDelivery) { expect_sound(handed_over()); }

TEST(Conflict, RejectsAHandoverThatLeavesOutTheLastFragment) {
  HandPlan plan = handed_over();
  plan.steps(0)[0].range.size = 48;
  plan.steps(0).push_back({.range = {48, 16}, .sources = {kInput}, .sinks = {0}});
  expect_flaw(plan, verifier::Flaw::link_conflict, "the link east of node 1");
}

TEST(Conflict, AcceptsALinkThatIsHandedOverByData) {
  HandPlan plan(4, Collective::broadcast);
  const auto far = plan.connect(0, 3);
  const auto back = plan.connect(3, 1);
  const auto last = plan.connect(1, 2);
  plan.steps(0) = {{.range = kWhole, .sources = {kInput}, .sinks = {far.out}, .keep = true}};
  plan.steps(1) = {{.range = kWhole, .sources = {back.in}, .sinks = {last.out}, .keep = true}};
  plan.steps(2) = {{.range = kWhole, .sources = {last.in}, .keep = true}};
  plan.steps(3) = {{.range = kWhole, .sources = {far.in}, .keep = true},
                   {.range = kWhole, .sources = {kOutput}, .sinks = {back.out}}};
  expect_sound(plan);
  plan.steps(3) = {{.range = kWhole, .sources = {far.in}, .sinks = {back.out}, .keep = true}};
  expect_flaw(plan, verifier::Flaw::link_conflict, "the link east of node 1");
}

// The far reader is done at once in the verifier's own run, but nothing tells node 1 so.
TEST(Conflict, RejectsAConflictThatItsOwnRunDoesNotShow) {
  HandPlan plan = far_then_near();
  for (Program& program : plan.programs) {
    for (ChannelEnd& end : program.recv_channels) end.window = kWhole.size;
    for (ChannelEnd& end : program.send_channels) end.window = kWhole.size;
  }
  const auto ping = plan.connect(0, 1);
  plan.steps(1).insert(plan.steps(1).begin(), {.range = {0, 8}, .sources = {ping.in}});
  plan.steps(0).insert(
      plan.steps(0).begin() + 1,
      {.range = {0, 8}, .sources = {kInput}, .sinks = {ping.out}, .await_delivery = true});
  expect_flaw(plan, verifier::Flaw::link_conflict, "the link east of node 1");
}

TEST(Conflict, CountsARelayedHopAsItsTailsOwn) {
  const verifier::Verification verdict = far_then_near(true).verify();
  ASSERT_TRUE(verdict) << verdict.complaint;
  EXPECT_EQ(verdict.traffic.busiest_link().flows, 1);
  EXPECT_EQ(verdict.traffic.relayed_bytes, 128);
  EXPECT_EQ(verdict.traffic.nodes[1].sent, 128);
}

TEST(Borrowing, MustBeDeclared) {
  HandPlan plan = handed_over();
  for (Program& program : plan.programs) program.borrows_links = false;
  expect_flaw(plan, verifier::Flaw::borrowing, "say that none does");
}

TEST(Borrowing, NeedsASiteThatAllowsIt) {
  HandPlan plan = handed_over();
  plan.topology.forwarding = Forwarding::port;
  expect_flaw(plan, verifier::Flaw::borrowing, "needs routers");
}

// The engine keeps other data off the members' links alone.
TEST(Borrowing, TakesNoLinkOfANodeThatIsNoMember) {
  HandPlan plan(3, Collective::broadcast);
  const auto far = plan.connect(0, 2);
  plan.steps(0) = {{.range = kWhole, .sources = {kInput}, .sinks = {far.out}, .keep = true}};
  plan.steps(2) = {{.range = kWhole, .sources = {far.in}, .keep = true}};
  std::erase(plan.topology.members, node_id(1));
  plan.programs.erase(plan.programs.begin() + 1);
  expect_flaw(plan, verifier::Flaw::borrowing, "node 1 at (0,1), which is no member");
}

TEST(Causality, AgreesWithTheTransitiveClosureBeyondOneSweep) {
  constexpr verifier::EventId kEvents = 300;
  std::mt19937 random(1);
  verifier::Causality causality;
  std::vector<std::set<verifier::EventId>> past(kEvents);
  std::vector<verifier::Causality::Edge> truths;
  for (verifier::EventId event = 1; event < kEvents; ++event) {
    past[event] = {event};
    for (int edges = 0; edges < 2; ++edges) {
      const verifier::EventId before = random() % event;
      causality.add({before, event});
      past[event].insert(past[before].begin(), past[before].end());
    }
    for (const verifier::EventId before : past[event]) truths.push_back({before, event});
  }
  EXPECT_EQ(causality.unproved(truths), std::nullopt);
  for (verifier::EventId before = 1; before < kEvents; ++before) {
    truths.push_back({before, kEvents - 1});
    EXPECT_EQ(causality.unproved(truths).has_value(), !past.back().contains(before));
    truths.pop_back();
  }
}

}  // namespace
}  // namespace gridcast::plan
