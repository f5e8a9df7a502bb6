// Scatter/collect (Barnett, Payne, van de Geijn and Watts, "Broadcasting on meshes with wormhole
// routing", 1996): the root scatters one piece to each member, and then the pieces circulate along
// the columns and the rows. Each phase moves about n bytes through a port, so it takes 2 n/B.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/patterns/buckets.hpp"
#include "plan/patterns/nearest_tree.hpp"
#include "plan/patterns/whole_ring.hpp"

namespace gridcast::plan {
namespace {

const Lattice& lattice_of(const PlanContext& context) {
  const std::optional<Lattice>& rectangle = context.layout<Rectangle>().lattice;
  return rectangle ? *rectangle : context.layout<WholeRing>().lattice;
}

std::vector<Range> even_pieces(const Problem& problem, std::size_t count) {
  const auto start = [&](std::size_t piece) {
    return problem.bytes / problem.element * piece / count * problem.element;
  };
  std::vector<Range> pieces;
  for (std::size_t piece = 0; piece < count; ++piece) {
    pieces.push_back({start(piece), start(piece + 1) - start(piece)});
  }
  return pieces;
}

std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  const auto& tree = context.layout<NearestTree>(problem.root);
  const Problem allgather{Collective::allgather, problem.bytes, problem.element};
  Cost cost = context.layout<Rectangle>().lattice
                  ? bucket_cost(lattice_of(context), context, allgather)
                  : context.layout<WholeRing>().cost(context, allgather);
  cost.port_bytes += static_cast<double>(problem.bytes);
  cost.depth += static_cast<double>(tree.height);
  cost.hops += static_cast<double>(tree.height);
  cost.largest_packet = std::min(cost.largest_packet, static_cast<double>(tree.largest_packet()));
  return cost;
}

Cost least_cost(const PlanContext& context, const Problem& problem) {
  Cost cost = bound_of(context, problem);
  cost.port_bytes *= 2;
  return cost;
}

void write(Plan& plan) {
  const PlanContext& context = plan.context();
  const std::vector<Range> pieces = even_pieces(plan.problem(), context.members().size());
  const auto& tree = context.layout<NearestTree>(plan.problem().root);
  Plan::LaneWriter lane = plan.lane(plan.self());
  scatter_along(plan, lane, tree, farthest_first(tree), pieces);

  const Flow own = plan.local(2);
  lane.add({.range = pieces[context.place(plan.self())], .from = {Flow::output}, .to = {own}});
  allgather(plan, lattice_of(context), pieces, own);
}

}  // namespace

Algorithm scatter_collect_algorithm() {
  return {.name = "scatter-collect",
          .collectives = {Collective::broadcast},
          .summary = "scatter the pieces, then circulate them",
          .cost = cost,
          .least_cost = least_cost,
          .write = write};
}

}  // namespace gridcast::plan
