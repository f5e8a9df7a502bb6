// Edge-disjoint fences (after Watts and van de Geijn, "A pipelined broadcast for multidimensional
// meshes", 1995). Even pieces take the root's row and then the columns, and odd pieces the root's
// column and then the rows. A node that branches in one tree is a leaf of the other, so each port
// carries n. Every flow joins neighbours. Run backward, the same trees reduce.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/torus.hpp"
#include "plan/tree.hpp"

namespace gridcast::plan {
namespace {

// at(along, across) counts from the root. The line that the rail starts from is reached last, from
// the other side, or the root would have to send every piece twice.
template <class At>
Edges fence(std::size_t length, std::size_t breadth, At at) {
  Edges edges;
  edges.reserve(length * breadth);
  for (std::size_t along = 1; along < length; ++along) {
    edges.push_back({at(along - 1, 0), at(along, 0)});
  }
  for (std::size_t across = 1; across < breadth; ++across) {
    for (std::size_t along = 1; along < length; ++along) {
      edges.push_back({at(along, across - 1), at(along, across)});
    }
  }
  for (std::size_t across = 1; across < breadth; ++across) {
    edges.push_back({at(length - 1, across), at(0, across)});
  }
  return edges;
}

struct Fences {
  Fences(const Ground& ground, NodeId root) {
    const Torus torus(ground, root);
    trees = {fence(torus.width(), torus.height(),
                   [&](std::size_t east, std::size_t south) { return torus.at(south, east); }),
             fence(torus.height(), torus.width(),
                   [&](std::size_t south, std::size_t east) { return torus.at(south, east); })};
  }

  std::array<Edges, 2> trees;
};

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  if (!Torus::fits(ground)) return std::nullopt;
  const Torus torus(ground, problem.root);
  const auto hops = static_cast<double>(torus.width() + torus.height());
  const auto bytes = static_cast<double>(problem.bytes);
  return Cost{.port_bytes = bytes,
              .depth = 1.25 * hops,
              .hops = hops,
              .piece_bytes = bytes / 2,
              .borrows = problem.collective == Collective::reduce};
}

// A leaf of a reduction always has bytes ready, and would crowd out those that the root is waiting
// for. So a node takes both trees in turn, in one lane. Off the rails it is equally deep in both.
// On a rail it is a leaf of the other tree, which must run ahead by the time that a piece takes to
// come round the torus. A thin torus's windows cannot hold that lead, so there a rail has two
// lanes.
std::optional<std::size_t> rail_lag(const Torus& torus, NodeId node, std::size_t parity) {
  const std::array sides = {torus.height(), torus.width()};
  const std::array offsets = {torus.south(node), torus.east(node)};
  if ((offsets[0] == 0) == (offsets[1] == 0)) return 0;
  if (std::ranges::max(sides) > 3 * std::ranges::min(sides)) return std::nullopt;
  return offsets[parity] == 0 ? sides[parity] : 0;
}

void write(Plan& plan) {
  const Torus torus(plan.ground(), plan.problem().root);
  const auto& trees = plan.ground().layout<Fences>(plan.problem().root).trees;
  const Deal deal(plan.problem(), trees.size(), plan.packet_bytes());
  const bool reduces = plan.problem().collective == Collective::reduce;
  Plan::LaneWriter both = plan.lane(plan.shown(), deal.rounds() + torus.width() + torus.height());
  for (std::size_t parity = 0; parity < trees.size(); ++parity) {
    const Move move = reduces ? reduce_move(flows_up(plan, trees[parity]))
                              : broadcast_move(flows_down(plan, trees[parity]));
    const auto lag = reduces ? rail_lag(torus, plan.shown(), parity) : std::nullopt;
    Stripe pieces = deal.hand(parity);
    pieces.lag = lag.value_or(0);
    (lag ? both : plan.lane(plan.shown(), deal.rounds())).add(pieces, move);
  }
}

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
