// The safety net for long messages: a chain or a ring through all p members, in the order of a
// depth-first walk. It shares no link on any connected map and runs at full rate, but is p deep.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/patterns/buckets.hpp"
#include "plan/patterns/whole_ring.hpp"

namespace gridcast::plan {
namespace {

std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  return is_one_piece(problem.collective) ? context.layout<Chain>(problem.root).cost(problem)
                                          : context.layout<WholeRing>().cost(context, problem);
}

Cost least_cost(const PlanContext& context, const Problem& problem) {
  const auto length = static_cast<double>(context.members().size() - 1);
  Cost cost = bound_of(context, problem);
  if (is_one_piece(problem.collective)) {
    cost.depth = cost.hops = length;
  } else {
    cost.hops = 0;
    cost.hidden_hops = problem.collective == Collective::allreduce ? 2 * length : length;
    const std::size_t piece = problem.blocks.empty()
                                  ? divide_up(problem.bytes, context.members().size())
                                  : std::ranges::max(problem.blocks, {}, &Range::size).size;
    cost.largest_packet = largest_packet(static_cast<double>(piece));
  }
  return cost;
}

void write(Plan& plan) {
  const Problem& problem = plan.problem();
  if (!is_one_piece(problem.collective))
    return write_buckets(plan, plan.context().layout<WholeRing>().lattice);
  const Edges& chain = plan.context().layout<Chain>(problem.root).edges;
  // A link that proves fast has many threads to keep at work.
  const std::size_t window =
      (plan.context().topology().speed.is_guess ? 2 : 1) * Plan::kWindowPackets;
  const FlowStep move = problem.collective == Collective::broadcast
                            ? broadcast_move(flows_down(plan, chain, problem.bytes, window))
                            : reduce_move(flows_up(plan, chain, problem.bytes, window));
  plan.lane(plan.self()).add({plan.whole()}, move);
}

}  // namespace

Algorithm ring_algorithm() {
  return {.name = "ring",
          .collectives = {Collective::broadcast, Collective::reduce, Collective::allreduce,
                          Collective::reduce_scatter, Collective::allgather},
          .summary = "one pipeline through every member, along a depth-first walk",
          .cost = cost,
          .least_cost = least_cost,
          .write = write};
}

}  // namespace gridcast::plan
