// The foil: the binomial tree of a library that knows nothing of the grid. Members are numbered
// from the root, and in round k each one that holds the message sends it 2^k further on. Its flows
// share links, up to 16 at a time on a 32x32 torus, and it is never chosen unless asked for.
#include <algorithm>
#include <bit>

#include "plan/algorithm.hpp"
#include "plan/patterns/tree.hpp"

namespace gridcast::plan {
namespace {

// The shorter way, with ties going `forward`.
Route straight(int from, int to, int size, bool is_ring, Direction forward) {
  const int ahead = is_ring ? (to - from + size) % size : to - from;
  if (ahead < 0) return Route(opposite(forward), -ahead);
  if (is_ring && 2 * ahead > size) return Route(opposite(forward), size - ahead);
  return Route(forward, ahead);
}

Route row_then_column(const Shape& shape, NodeId from, NodeId to) {
  Route route = straight(shape.column(from), shape.column(to), shape.columns,
                         shape.rows_are_rings(), Direction::east);
  route.append(straight(shape.row(from), shape.row(to), shape.rows, shape.columns_are_rings(),
                        Direction::south));
  return route;
}

struct Binomial {
  Binomial(const PlanContext& context, NodeId root) {
    const std::vector<NodeId>& members = context.members();
    const auto member = [&](std::size_t number) {
      return members[(context.place(root) + number) % members.size()];
    };
    for (std::size_t number = 1; number < members.size(); ++number) {
      const NodeId from = member(number - std::bit_floor(number));
      edges.push_back(
          {from, member(number), row_then_column(context.shape(), from, member(number))});
    }
  }

  Edges edges;
};

// The rounds along a line of k nodes put 1, 2, 4, ... flows on a link: k - 1 in all. A message
// is many packets, as on a real network: with few, flows slip past each other between packets.
std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  const double turns = context.shape().rows + context.shape().columns - 2;
  return Cost{.port_bytes = turns * static_cast<double>(problem.bytes),
              .depth = turns,
              .hops = 2 * turns,
              .largest_packet = std::max(static_cast<double>(problem.bytes) / 128, 1024.0),
              .borrows = true};
}

void write(Plan& plan) {
  store_and_forward(plan, plan.context().layout<Binomial>(plan.problem().root).edges);
}

}  // namespace

Algorithm naive_algorithm() {
  return {.name = "naive",
          .collectives = {Collective::broadcast},
          .summary = "a binomial tree that ignores the grid, and whose flows collide",
          .cost = cost,
          .write = write,
          // Off unless asked for, since it gains nothing but a comparison: it took 61.9 times the
          // bound, with 853,245 conflicts. Turn it on, with broadcast=naive, to show what conflicts
          // cost. See journal/measurements/figures-measured.md.
          .only_when_asked = true};
}

}  // namespace gridcast::plan
