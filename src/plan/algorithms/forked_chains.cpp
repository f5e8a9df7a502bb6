// A shallow broadcast or reduce for a whole mesh or torus with routers, from any root. Even pieces
// take one tree and odd pieces another (after Sanders, Speck and Träff, "Two-tree algorithms for
// full bandwidth broadcast, reduction and scan", 2009). A grid has too few links for their binary
// trees, so here the trees end in short chains of neighbours, which they share (chains/layout.hpp).
// Each port carries n, and 32x32 is about 25 deep.
#include "plan/algorithm.hpp"
#include "plan/patterns/chains/layout.hpp"

namespace gridcast::plan {
namespace {

// At a fork, every other packet waits for its twin. The trunks together cross the grid.
std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  const Shape& shape = context.shape();
  if (context.members().size() < shape.size() || !context.may_borrow() || !chains::fits(shape))
    return std::nullopt;
  const chains::Depth depth = chains::depth_of(shape);
  const auto edges = static_cast<double>(depth.edges);
  const auto bytes = static_cast<double>(problem.bytes);
  return Cost{.port_bytes = bytes,
              .depth = edges + static_cast<double>(depth.forks) / 2,
              .hops = edges + (shape.rows + shape.columns) * (shape.wrap ? 0.5 : 1),
              .largest_packet = bytes / 2,
              .borrows = true};
}

// The local node's flows in each tree.
std::array<TreeFlows, 2> declare_flows(Plan& plan) {
  const auto& layout = plan.context().layout<chains::ChainLayout>(plan.problem().root);
  const bool reduces = plan.problem().collective == Collective::reduce;
  const auto declare = [&](const Edges& edges, std::size_t window, std::size_t parts) {
    const std::size_t bytes = plan.problem().bytes / parts;
    return reduces ? flows_up(plan, edges, bytes, window) : flows_down(plan, edges, bytes, window);
  };
  std::array<TreeFlows, 2> forks;
  const auto add = [](const TreeFlows& more, TreeFlows& fork) {
    if (more.parent) fork.parent = more.parent;
    for (const Flow child : more.children) fork.children.push_back(child);
  };
  // A trunk crosses many routers, and so does its credit, and each of them may wake late. So may
  // any flow that routing has pushed aside.
  const std::size_t wide = plan.wide_window();
  // Partial sums are kept until they are credited, so a wide window on every node would cost
  // memory.
  add(declare(layout.chains, reduces ? Plan::kWindowPackets : wide, 1), forks[0]);
  add(declare(layout.stem, wide, 1), forks[0]);
  forks[1] = forks[0];
  for (const auto* edges : {&layout.spines, &layout.trunks}) {
    for (std::size_t tree = 0; tree < forks.size(); ++tree) {
      add(declare((*edges)[tree], wide, forks.size()), forks[tree]);
    }
  }
  return forks;
}

// A chain takes both trees in turn, over one flow. A fork meets them at different depths, so it
// needs a lane for each. In a reduce, its leaf's lane always has bytes ready, and would fill the
// port ahead of the sums that the root is waiting for. So that lane keeps the pace of the trees.
void write(Plan& plan) {
  const std::array<TreeFlows, 2> trees = declare_flows(plan);
  const BlockCyclic distribution(plan.problem(), trees.size(), plan.packet_bytes());
  const bool reduces = plan.problem().collective == Collective::reduce;
  const bool is_fork = trees[0].children.size() != trees[1].children.size();
  std::optional<Plan::LaneWriter> lane;
  for (std::size_t tree = 0; tree < trees.size(); ++tree) {
    const bool is_paced = reduces && is_fork && trees[tree].children.empty();
    const Duration pace =
        is_paced ? plan.time_for(trees.size(), distribution.part_index(tree)) : Duration{};
    if (!lane || is_fork) lane = plan.lane(plan.self(), distribution.rounds(), pace);
    lane->add(distribution.part_index(tree),
              reduces ? reduce_move(trees[tree]) : broadcast_move(trees[tree]));
  }
}

}  // namespace

Algorithm forked_chains_algorithm() {
  return {.name = "forked-chains",
          .collectives = {Collective::broadcast, Collective::reduce},
          .summary = "short chains of neighbours, fed by two binary trees over borrowed links",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
