#include "hand_plan.hpp"

namespace gridcast::plan {
namespace {

class AdjacencyTable : public testing::Test {
 protected:
  HandPlan plan = chain_broadcast();
};

TEST_F(AdjacencyTable, AcceptsASoundPlanAndCountsItsTraffic) {
  const verifier::Verification verdict = plan.verify();
  ASSERT_TRUE(verdict) << verdict.complaint;
  EXPECT_EQ(verdict.traffic.fragments, 8);
  EXPECT_EQ(verdict.traffic.busiest_port(), 64);
  EXPECT_EQ(verdict.traffic.nodes[1].links[index(Direction::east)].bytes, 64);
  EXPECT_EQ(verdict.traffic.nodes[1].links[index(Direction::west)].bytes, 0);
  EXPECT_EQ(verdict.traffic.flows[1].stage, 2);
}

TEST_F(AdjacencyTable, RejectsAMissingProgram) {
  plan.programs.pop_back();
  expect_flaw(plan, verifier::Flaw::malformed, "2 programs for 3 members");
}

TEST_F(AdjacencyTable, RejectsProgramsThatDisagreeOnThePacket) {
  plan.programs[2].packet_bytes = 8;
  expect_flaw(plan, verifier::Flaw::malformed, "node 2 at (0,2) disagree");
}

TEST_F(AdjacencyTable, RejectsAPacketThatSplitsAnElement) {
  for (Program& program : plan.programs) program.packet_bytes = 12;
  expect_flaw(plan, verifier::Flaw::malformed, "a packet of 12 bytes");
}

TEST_F(AdjacencyTable, RejectsAStepThatSplitsAnElement) {
  plan.steps(1)[0].limit = 60;
  expect_flaw(plan, verifier::Flaw::malformed, "splits an element");
}

TEST_F(AdjacencyTable, RejectsAnIndexBeyondTheChannels) {
  plan.steps(2)[0].sinks = {0};
  expect_flaw(plan, verifier::Flaw::malformed, "unknown outlet");
  plan.steps(2)[0].sources = {1};
  expect_flaw(plan, verifier::Flaw::malformed, "unknown inlet");
}

TEST_F(AdjacencyTable, RejectsCombiningWithoutAnOperation) {
  plan.steps(2)[0].sources.push_back(kInput);
  expect_flaw(plan, verifier::Flaw::malformed, "has no operation");
}

TEST_F(AdjacencyTable, RejectsEndsWhoseTagsDiffer) {
  plan.programs[2].recv_channels[0].tag = 7;
  expect_flaw(plan, verifier::Flaw::unpaired, "inlet 7 of node 2");
}

TEST_F(AdjacencyTable, RejectsAnOutletWithoutAnInlet) {
  plan.programs[2].recv_channels.clear();
  expect_flaw(plan, verifier::Flaw::unpaired, "has no inlet");
}

TEST_F(AdjacencyTable, RejectsTwoOutletsWithOneTag) {
  plan.programs[0].send_channels.push_back(plan.programs[0].send_channels[0]);
  expect_flaw(plan, verifier::Flaw::unpaired, "two outlets");
}

TEST_F(AdjacencyTable, RejectsTwoLanesAtOneEnd) {
  const Step step = plan.steps(2)[0];
  plan.steps(2, 1) = {step};
  expect_flaw(plan, verifier::Flaw::unpaired, "share an end");
}

TEST_F(AdjacencyTable, RejectsAChannelThatNoLaneReads) {
  plan.steps(2).clear();
  expect_flaw(plan, verifier::Flaw::unpaired, "a lane at only one end");
}

TEST_F(AdjacencyTable, RejectsARouteOverACut) {
  plan.topology.map.cut(node_id(1), Direction::east);
  expect_flaw(plan, verifier::Flaw::bad_route, "no live link east of node 1");
}

TEST_F(AdjacencyTable, RejectsARouteThatMissesItsPeer) {
  plan.programs[0].send_channels[0].route.append(Direction::east);
  expect_flaw(plan, verifier::Flaw::bad_route, "ends at node 2");
}

TEST_F(AdjacencyTable, ChecksEveryPathOfASplitChannel) {
  Program& first = plan.programs[0];
  first.send_channels[0].split = 0;
  expect_flaw(plan, verifier::Flaw::malformed, "split among no paths");
  Route there_and_back(Direction::east, 2);
  first.splits = {{{Route(Direction::east)}, {there_and_back}}};
  expect_flaw(plan, verifier::Flaw::bad_route, "ends at node 2");
  there_and_back.append(Direction::west);
  first.splits[0][1].route = there_and_back;
  expect_flaw(plan, verifier::Flaw::borrowing, "borrows links");
  for (Program& program : plan.programs) program.borrows_links = true;
  expect_flaw(plan, verifier::Flaw::link_conflict, "the link east of node 1");
  first.splits[0][1].relayed = true;
  EXPECT_EQ(plan.verify().traffic.relayed_bytes, kWhole.size);
}

TEST_F(AdjacencyTable, RejectsAWayBackThatMissesItsPeer) {
  plan.programs[1].recv_channels[0].route = Route(Direction::east);
  expect_flaw(plan, verifier::Flaw::bad_route, "ends at node 2");
}

TEST_F(AdjacencyTable, RejectsWindowsThatAreUnequalTooSmallOrTooLarge) {
  plan.programs[1].recv_channels[0].window = 8;
  expect_flaw(plan, verifier::Flaw::bad_window, "windows of 32 and 8");
  plan.programs[0].send_channels[0].window = 8;
  expect_flaw(plan, verifier::Flaw::bad_window, "windows of 8 and 8");
  plan.programs[0].send_channels[0].window = plan.programs[1].recv_channels[0].window =
      kMaxWindowBytes + 1;
  expect_flaw(plan, verifier::Flaw::bad_window, "add up to more");
}

}  // namespace
}  // namespace gridcast::plan
