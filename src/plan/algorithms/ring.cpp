// The safety net for long messages: a chain or a ring through all p members, in the order of a
// depth-first walk. It shares no link on any connected map and runs at full rate, but is p deep.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/buckets.hpp"
#include "plan/whole_ring.hpp"

namespace gridcast::plan {
namespace {

bool has_root(const Problem& problem) {
  return problem.collective == Collective::broadcast || problem.collective == Collective::reduce;
}

// A port that also relays the walk's way back carries everything twice.
Cost with_relays(Cost cost, const Ground& ground, bool joins_neighbours, std::size_t hops) {
  cost.hops *= static_cast<double>(hops) / std::max(1.0, ground.members().size() - 1.0);
  if (!joins_neighbours && !ground.may_borrow()) cost.port_bytes *= 2;
  return cost;
}

// The whole ring moves one window in the time that its longest leg takes there and back.
double wait_for_credit(const WholeRing& ring, const Cost& cost, const LinkSpeed& speed) {
  const double window = Plan::kWindowPackets * cost.piece_bytes / speed.bytes_per_second;
  const std::chrono::duration<double> round_trip = 2 * ring.longest_leg * speed.latency;
  return std::max(1.0, round_trip.count() / window);
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  if (!has_root(problem)) {
    const auto& ring = ground.layout<WholeRing>();
    Cost buckets = bucket_cost(ring.lattice, ground, problem);
    buckets.port_bytes *= wait_for_credit(ring, buckets, ground.site().speed);
    return with_relays(buckets, ground, ring.joins_neighbours, ring.hops);
  }
  const auto& chain = ground.layout<Chain>(problem.root);
  const auto length = static_cast<double>(chain.edges.size());
  const Cost pipeline{.port_bytes = static_cast<double>(problem.bytes),
                      .depth = length,
                      .hops = length,
                      .borrows = true};
  return with_relays(pipeline, ground, chain.joins_neighbours, chain.hops);
}

void write(Plan& plan) {
  const Problem& problem = plan.problem();
  if (!has_root(problem)) return write_buckets(plan, plan.ground().layout<WholeRing>().lattice);
  const Edges& chain = plan.ground().layout<Chain>(problem.root).edges;
  const Move move = problem.collective == Collective::broadcast
                        ? broadcast_move(flows_down(plan, chain))
                        : reduce_move(flows_up(plan, chain));
  plan.lane(plan.shown()).add({plan.whole()}, move);
}

}  // namespace

Algorithm ring_algorithm() {
  return {.name = "ring",
          .collectives = {Collective::broadcast, Collective::reduce, Collective::allreduce,
                          Collective::reduce_scatter, Collective::allgather},
          .summary = "one pipeline through every member, along a depth-first walk",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
