// Edge-disjoint fences (after Watts and van de Geijn, "A pipelined broadcast for multidimensional
// meshes", 1995). Even pieces take the root's row and then the columns, and odd pieces the root's
// column and then the rows. A node that branches in one tree is a leaf of the other, so each port
// carries n. Every flow joins neighbours. Run backward, the same trees reduce.
#include "plan/algorithm.hpp"
#include "plan/patterns/tree_pair.hpp"

namespace gridcast::plan {
namespace {

// A rail from the root, and a post from each of its nodes. The root's own post is reached last,
// from the far side, or the root would have to send every piece twice.
Edges fence(const TorusView& grid) {
  Edges edges;
  edges.reserve(grid.length() * grid.breadth());
  for (std::size_t along = 1; along < grid.length(); ++along) {
    edges.push_back({grid.at(along - 1, 0), grid.at(along, 0)});
  }
  for (std::size_t across = 1; across < grid.breadth(); ++across) {
    for (std::size_t along = 1; along < grid.length(); ++along) {
      edges.push_back({grid.at(along, across - 1), grid.at(along, across)});
    }
  }
  for (std::size_t across = 1; across < grid.breadth(); ++across) {
    edges.push_back({grid.at(grid.length() - 1, across), grid.at(0, across)});
  }
  return edges;
}

struct Fences : TreePair {
  Fences(const PlanContext& context, NodeId root) : TreePair(context, root, fence) {}
};

std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  if (!Torus::is_healthy(context)) return std::nullopt;
  return tree_pair_cost(problem, context.shape().rows + context.shape().columns);
}

void write(Plan& plan) { plan.context().layout<Fences>(plan.problem().root).write(plan); }

}  // namespace

Algorithm fences_algorithm() {
  return {
      .name = "fences",
      .collectives = {Collective::broadcast, Collective::reduce},
      .summary = "two pipelines on trees that share no link: row then columns, and its transpose",
      .cost = cost,
      .write = write};
}

}  // namespace gridcast::plan
