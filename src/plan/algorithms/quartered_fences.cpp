// A reduce with about half the depth of fences.cpp. Each quarter of the torus has fences of its
// own, and hands its sum to the next quarter over links that fences leave idle.
//
// A rail has room for just one more child, at its far end. Hanging each post one node farther out
// moves that room to the near end, so the next quarter's sum passes through only two nodes.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/tree_pair.hpp"

namespace gridcast::plan {
namespace {

constexpr int kShortestSide = 4;
constexpr std::array<std::array<std::size_t, 2>, 4> kQuarters = {{{0, 0}, {1, 0}, {1, 1}, {0, 1}}};

Edges quartered_fence(const Facing& grid) {
  Edges edges;
  edges.reserve(grid.length() * grid.breadth());
  std::optional<NodeId> host;
  for (const auto& [half_along, half_across] : kQuarters) {
    const std::size_t first = grid.length() * half_along / 2;
    const std::size_t last = grid.length() * (half_along + 1) / 2 - 1;
    const std::size_t rail = grid.breadth() * half_across / 2;
    const std::size_t end = grid.breadth() * (half_across + 1) / 2;
    if (host) edges.push_back({*host, grid.at(first, rail)});
    host = grid.at(first + 1, rail);
    for (std::size_t along = first + 1; along <= last; ++along) {
      edges.push_back({grid.at(along - 1, rail), grid.at(along, rail)});
      edges.push_back({grid.at(std::min(along + 1, last), rail), grid.at(along, rail + 1)});
      for (std::size_t across = rail + 2; across < end; ++across) {
        edges.push_back({grid.at(along, across - 1), grid.at(along, across)});
      }
    }
    for (std::size_t across = rail + 1; across < end; ++across) {
      edges.push_back({grid.at(first + grid.length() - 1, across), grid.at(first, across)});
    }
  }
  return edges;
}

struct QuarteredFences : TreePair {
  QuarteredFences(const Ground& ground, NodeId root) : TreePair(ground, root, quartered_fence) {}
};

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  const Shape& shape = ground.shape();
  if (!Torus::is_healthy(ground) || !ground.may_borrow()) return std::nullopt;
  if (std::min(shape.rows, shape.columns) < kShortestSide) return std::nullopt;
  Cost cost = tree_pair_cost(problem, (shape.rows + shape.columns) / 2 + 2 * kQuarters.size());
  cost.hops += 2 * (shape.rows + shape.columns);
  cost.joins_neighbours = false;
  cost.idle_depth = 1;
  return cost;
}

void write(Plan& plan) { plan.ground().layout<QuarteredFences>(plan.problem().root).write(plan); }

}  // namespace

Algorithm quartered_fences_algorithm() {
  return {.name = "quartered-fences",
          .collectives = {Collective::reduce},
          .summary = "fences in each quarter of the torus, joined over borrowed links",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
