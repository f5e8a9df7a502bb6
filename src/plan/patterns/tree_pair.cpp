#include "plan/patterns/tree_pair.hpp"

#include <algorithm>

#include "plan/patterns/line.hpp"

namespace gridcast::plan {
namespace {

// How far a node may run ahead of its parent. With less, a late wake-up stalls both trees. With
// more, early bytes delay the first results. A window must hold it.
constexpr std::size_t lead_in_rounds(std::size_t hops) { return hops * 7 / 4; }

// A broadcast's ports are full, so a stall is never made up. Real networks stall here and there for
// tens of milliseconds, and wide windows let the rest of the grid work meanwhile, so that stalls in
// different places overlap. A node has two inlets.
std::size_t broadcast_window(const Plan& plan) {
  return plan.context().topology().forwarding != Forwarding::router ? plan.wide_window()
                                                                    : Plan::kWindowPackets;
}

// A call that is under way keeps its flows when a link fails, and each flow takes one way round.
// Without routers those ways pass full ports, so a long call's pieces take several flows in turn.
std::size_t flows_per_edge(const Plan& plan) {
  constexpr Duration kLongCall = std::chrono::milliseconds(200);
  const CommTopology& topology = plan.context().topology();
  const bool is_long = topology.speed.transmission(plan.problem().bytes) >= kLongCall;
  return topology.forwarding != Forwarding::router && is_long ? LinePlace::kWaysRoundCut : 1;
}

void broadcast(Plan& plan, const std::array<Edges, 2>& trees) {
  const std::size_t ways = flows_per_edge(plan);
  const BlockCyclic distribution(plan.problem(), trees.size() * ways, plan.packet_bytes());
  for (std::size_t tree = 0; tree < trees.size(); ++tree) {
    Plan::LaneWriter lane = plan.lane(plan.self(), distribution.rounds());
    for (std::size_t way = 0; way < ways; ++way) {
      const TreeFlows fork =
          flows_down(plan, trees[tree], plan.problem().bytes / (trees.size() * ways),
                     broadcast_window(plan) / ways);
      lane.add(distribution.part_index(way * trees.size() + tree), broadcast_move(fork));
    }
  }
}

}  // namespace

TreePair::TreePair(const PlanContext& context, NodeId root, Edges (*lay_tree)(const TorusView&))
    : root_(root) {
  for (std::size_t tree = 0; tree < trees_.size(); ++tree) {
    trees_[tree] = lay_tree({Torus(context, root), tree == 1});
    parents_[tree].resize(context.shape().size());
    for (const Edge& edge : trees_[tree]) parents_[tree][index(edge.child)] = edge.parent;
  }
}

std::size_t TreePair::depth(std::size_t tree, NodeId node) const {
  std::size_t hops = 0;
  for (; node != root_; node = parents_[tree][index(node)]) ++hops;
  return hops;
}

// A leaf of a reduction always has bytes ready, and would crowd out those that the root is waiting
// for. So a node takes both trees in turn, in one lane, and leads in the one where it is deeper.
void TreePair::write(Plan& plan) const {
  if (plan.problem().collective == Collective::broadcast) return broadcast(plan, trees_);
  const BlockCyclic distribution(plan.problem(), trees_.size(), plan.packet_bytes());
  const std::array leads = {lead_in_rounds(depth(0, plan.self())),
                            lead_in_rounds(depth(1, plan.self()))};
  const auto [least, most] = std::ranges::minmax(leads);
  Plan::LaneWriter lane = plan.lane(plan.self(), distribution.rounds() + most - least);
  for (std::size_t tree = 0; tree < trees_.size(); ++tree) {
    Stripe pieces = distribution.part_index(tree);
    pieces.lag = most - leads[tree];
    lane.add(pieces,
             reduce_move(flows_up(plan, trees_[tree], plan.problem().bytes / trees_.size())));
  }
}

// Half of the way down a tree is its rail, where every other packet waits for its twin.
Cost tree_pair_cost(const Problem& problem, std::size_t height) {
  const auto bytes = static_cast<double>(problem.bytes);
  return {.port_bytes = bytes,
          .depth = static_cast<double>(height),
          .queued = static_cast<double>(height) / 4,
          .hops = static_cast<double>(height),
          .largest_packet = bytes / 2,
          .borrows = problem.collective == Collective::reduce};
}

}  // namespace gridcast::plan
