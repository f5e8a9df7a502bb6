// Scatter/collect (Barnett, Payne, van de Geijn and Watts, "Broadcasting on meshes with wormhole
// routing", 1996): the root scatters one piece to each member, and then the pieces circulate along
// the columns and the rows. Each phase moves about n bytes through a port, so it takes 2 n/B.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/buckets.hpp"
#include "plan/nearest_tree.hpp"
#include "plan/whole_ring.hpp"

namespace gridcast::plan {
namespace {

const Lattice& lattice_of(const Ground& ground) {
  const std::optional<Lattice>& rectangle = ground.layout<Rectangle>().lattice;
  return rectangle ? *rectangle : ground.layout<WholeRing>().lattice;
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

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  const auto& tree = ground.layout<NearestTree>(problem.root);
  const Problem collect{Collective::allgather, problem.bytes, problem.element};
  Cost cost = ground.layout<Rectangle>().lattice ? bucket_cost(lattice_of(ground), ground, collect)
                                                 : ground.layout<WholeRing>().cost(ground, collect);
  cost.port_bytes += static_cast<double>(problem.bytes);
  cost.depth += static_cast<double>(tree.height);
  cost.hops += static_cast<double>(tree.height);
  cost.largest_packet = std::min(cost.largest_packet, static_cast<double>(tree.largest_packet()));
  return cost;
}

Cost least_cost(const Ground& ground, const Problem& problem) {
  Cost cost = bound_of(ground, problem);
  cost.port_bytes *= 2;
  return cost;
}

void write(Plan& plan) {
  const Ground& ground = plan.ground();
  const std::vector<Range> pieces = even_pieces(plan.problem(), ground.members().size());
  const auto& tree = ground.layout<NearestTree>(plan.problem().root);
  Plan::LaneWriter lane = plan.lane(plan.shown());
  scatter_along(plan, lane, tree, farthest_first(tree), pieces);

  const Flow own = plan.local(2);
  lane.add({.range = pieces[ground.place(plan.shown())], .from = {Flow::output}, .to = {own}});
  allgather(plan, lattice_of(ground), pieces, own);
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
