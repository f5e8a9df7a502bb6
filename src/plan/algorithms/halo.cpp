// The exchange with the four neighbours. Each side has a lane of its own, and they take turns at
// the port. One side after another is as good on a torus, but wherever a node lacks a side it gets
// a step ahead, and two neighbours then send into one port while others idle.
#include <algorithm>

#include "plan/algorithm.hpp"

namespace gridcast::plan {
namespace {

// With four ports, a side whose link is cut is spread over three ways round, of up to 9 hops. That
// takes many packets, and each waits behind a few others at every hop.
constexpr std::size_t kWindowForRelays = 32;

std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  const auto bytes = static_cast<double>(problem.bytes);
  if (!context.topology().has_four_ports())
    return Cost{.port_bytes = bytes, .depth = 4, .hops = 1, .largest_packet = bytes / 4};
  const bool may_be_relayed =
      context.topology().spares || context.map() != context.map().without_cuts().at_full_rates();
  return Cost{.port_bytes = bytes / 4,
              .depth = 1,
              .hidden_depth = may_be_relayed ? 16.0 : 0.0,
              .hops = 1,
              .largest_packet = bytes / 4};
}

std::optional<NodeId> beside(const PlanContext& context, NodeId member, Direction side) {
  std::optional<NodeId> next = context.shape().beside(member, side);
  const std::optional<SparesSeen>& spares = context.topology().spares;
  while (next && spares && std::ranges::binary_search(spares->places, *next))
    next = context.shape().beside(*next, side);
  return next;
}

void write(Plan& plan) {
  const PlanContext& context = plan.context();
  std::size_t window = Plan::kWindowPackets;
  if (context.topology().has_four_ports()) {
    window = kWindowForRelays;
    plan.limit_packet_bytes(kMaxWindowBytes / kDirections.size() / window);
    plan.allow_split_relays();
  }
  const std::size_t side = plan.problem().bytes / 4;
  for (const Direction direction : kDirections) {
    const Range quarter{index(direction) * side, side};
    for (const NodeId member : context.members()) {
      const auto neighbour = beside(context, member, direction);
      if (!neighbour || !context.is_member(*neighbour)) continue;
      if (*neighbour == member) {
        plan.lane(member).add({.range = quarter, .from = {Flow::input}, .keep = true});
        continue;
      }
      const Flow flow = plan.flow(member, *neighbour, side, window);
      plan.lane(member).add({.range = quarter, .from = {Flow::input}, .to = {flow}});
      plan.lane(*neighbour).add({.range = quarter, .from = {flow}, .keep = true});
    }
  }
}

}  // namespace

Algorithm halo_algorithm() {
  return {.name = "neighbours",
          .collectives = {Collective::halo},
          .summary = "all sides at once, straight to each neighbour",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
