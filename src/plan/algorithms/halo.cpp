// The exchange with the four neighbours. All nodes send east first, then south, west and north, so
// each port receives from one neighbour at a time.
#include "plan/algorithm.hpp"

namespace gridcast::plan {
namespace {

std::optional<Cost> cost(const Ground& /*ground*/, const Problem& problem) {
  const auto bytes = static_cast<double>(problem.bytes);
  return Cost{.port_bytes = bytes, .depth = 4, .hops = 1, .piece_bytes = bytes / 4};
}

void write(Plan& plan) {
  const Ground& ground = plan.ground();
  const std::size_t side = plan.problem().bytes / 4;
  Plan::LaneWriter sending = plan.lane(plan.shown());
  for (const Direction direction : kDirections) {
    const Range quarter{index(direction) * side, side};
    for (const NodeId member : ground.members()) {
      const auto neighbour = ground.shape().neighbour(member, direction);
      if (!neighbour || !ground.is_member(*neighbour)) continue;
      const Flow flow = plan.flow(member, *neighbour);
      if (plan.shows(member)) sending.add({.range = quarter, .from = {Flow::input}, .to = {flow}});
      if (auto lane = plan.lane(*neighbour)) {
        lane.add({.range = quarter, .from = {flow}, .keep = true});
      }
    }
  }
}

}  // namespace

Algorithm halo_algorithm() {
  return {.name = "neighbours",
          .collectives = {Collective::halo},
          .summary = "one side after another, straight to each neighbour",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
