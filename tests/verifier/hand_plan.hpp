// Plans written out by hand, so that no algorithm or routing has a part in the verifier's tests.
#pragma once

#include <gmock/gmock.h>

#include "verifier/verifier.hpp"

namespace gridcast::plan {

inline constexpr std::size_t kPacket = 16;
inline constexpr Range kWhole{0, 64};

// On one row of nodes, which are all members.
struct HandPlan {
  struct Ends {
    std::uint32_t out;
    Source in;
  };

  HandPlan(int nodes, Collective collective)
      : topology{.map = Map({.rows = 1, .columns = nodes, .wrap = false})},
        problem{.collective = collective, .bytes = kWhole.size, .element = 8},
        programs(nodes, Program{.packet_bytes = kPacket, .lanes = {{}}}) {
    topology.members = topology.map.live_nodes();
  }

  Ends connect(int from, int to, bool relayed = false) {
    const Route route(from < to ? Direction::east : Direction::west, std::abs(to - from));
    const auto out = static_cast<std::uint32_t>(programs[from].send_channels.size());
    programs[from].send_channels.push_back({node_id(to), out, route, relayed, 2 * kPacket});
    programs[to].recv_channels.push_back(
        {node_id(from), out, route.reversed(), false, 2 * kPacket});
    for (Program& program : programs) program.borrows_links |= route.hops() > 1 && !relayed;
    return {out, static_cast<Source>(programs[to].recv_channels.size() - 1)};
  }

  std::vector<Step>& steps(int node, std::size_t lane = 0) {
    std::vector<Lane>& lanes = programs[node].lanes;
    lanes.resize(std::max(lanes.size(), lane + 1));
    return lanes[lane].steps;
  }

  verifier::Verification verify() const { return verifier::verify(topology, problem, programs); }

  CommTopology topology;
  Problem problem;
  std::vector<Program> programs;
};

inline void expect_sound(const HandPlan& plan) {
  const verifier::Verification verdict = plan.verify();
  EXPECT_TRUE(verdict) << verdict.complaint;
}

inline void expect_flaw(const HandPlan& plan, verifier::Flaw flaw, const std::string& words) {
  const verifier::Verification verdict = plan.verify();
  EXPECT_EQ(verdict.flaw, flaw) << verdict.complaint;
  EXPECT_THAT(verdict.complaint, testing::HasSubstr(words));
}

// Node 0 sends to 1, which keeps it and passes it to 2.
inline HandPlan chain_broadcast() {
  HandPlan plan(3, Collective::broadcast);
  const auto first = plan.connect(0, 1);
  const auto second = plan.connect(1, 2);
  plan.steps(0) = {{.range = kWhole, .sources = {kInput}, .sinks = {first.out}, .keep = true}};
  plan.steps(1) = {{.range = kWhole, .sources = {first.in}, .sinks = {second.out}, .keep = true}};
  plan.steps(2) = {{.range = kWhole, .sources = {second.in}, .keep = true}};
  return plan;
}

}  // namespace gridcast::plan
