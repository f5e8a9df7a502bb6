// Scatter in one hop: the root sends each block straight to its owner, through the routers between.
// The flows share links, but all come from one port. It takes n/B, as the spanning tree does.
#include "plan/algorithm.hpp"
#include "plan/patterns/nearest_tree.hpp"

namespace gridcast::plan {
namespace {

std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  const auto bytes = static_cast<double>(problem.bytes);
  return Cost{.port_bytes = bytes,
              .hops = static_cast<double>(context.layout<NearestTree>(problem.root).height),
              .largest_packet = bytes / static_cast<double>(context.members().size()),
              .borrows = true};
}

void write(Plan& plan) {
  const NodeId root = plan.problem().root;
  Plan::LaneWriter sending = plan.lane(root);
  for (const NodeId owner : farthest_first(plan.context().layout<NearestTree>(root))) {
    const Flow flow = plan.flow(root, owner, plan.block(owner).size);
    sending.add({.range = plan.block(owner), .from = {Flow::input}, .to = {flow}});
    plan.lane(owner).add({.range = plan.block(owner), .from = {flow}, .keep = true});
  }
}

}  // namespace

Algorithm direct_algorithm() {
  return {
      .name = "direct",
      .collectives = {Collective::scatter},
      .summary = "from the root straight to each owner, over borrowed links",
      .cost = cost,
      .write = write,
      // Off unless asked for, since it took 30 to 50 ms to plan on 32x32 against the spanning
      // tree's 0.4, and 1.011 of the bound against 1.005 (journal/decisions/form-of-plans.md). It
      // would win a sixth of the chooser's misses (journal/decisions/model-of-load.md). Turn it on,
      // with scatter=direct, where `gridcast plan` predicts a gain that repays the planning.
      .only_when_asked = true};
}

}  // namespace gridcast::plan
