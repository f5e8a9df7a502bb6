// `row-column` on any connected map, with or without routers (see combs/combs.hpp).
//
// 1. Each row adds up every share of the vector at one of its nodes, round a ring or from both ends
//    of a line. A row that is in pieces hands the shares that a piece cannot reach to the next row.
// 2. The columns add up the rows' sums, and step aside at holes. For a reduce, the root's row then
//    brings them to the root.
// 3. For an allreduce, the totals come back down the columns, and go along the rows.
//
// The combs that add up are laid as if no link were cut. Totals are only copied, so theirs follow
// the cuts without changing a bit.
#include <cmath>
#include <utility>

#include "plan/algorithm.hpp"
#include "plan/patterns/buckets.hpp"
#include "plan/patterns/combs/sum_lanes.hpp"

namespace gridcast::plan {
namespace {

// A closed line uses its links both ways. On a torus, the other rows still have idle links for a
// way round a cut. On a mesh there would be none, and a cut would have twice the bytes to relay.
bool closes_lines(const PlanContext& context) {
  return context.may_borrow() && context.shape().wrap;
}

// Where sums go round a row's cuts through routers, totals go with them. If they avoided the cut
// instead, they would take the idle links that the sums need.
Map map_for_combs(const PlanContext& context, const OrientedGrid& frame) {
  Map map = context.own_map();
  if (!closes_lines(context)) return map;
  for (const auto& [from, to] : map.cuts()) {
    if (frame.row(from) == frame.row(to))
      map.restore(from, context.shape().direction(from, to).value());
  }
  return map;
}

template <TreeDirection Way>
struct CombsFor : Combs {
  explicit CombsFor(const PlanContext& context, std::optional<NodeId> root = {})
      : CombsFor(context, {context.shape(), lie_of_rows(context)}, root) {}
  CombsFor(const PlanContext& context, const OrientedGrid& frame, std::optional<NodeId> root)
      : Combs(map_for_combs(context, frame), {frame, Way, closes_lines(context), root}) {}
};

const Combs& combs_for_sums(const PlanContext& context, const Problem& problem) {
  using Sums = CombsFor<TreeDirection::to_origin>;
  return problem.collective == Collective::reduce ? context.layout<Sums>(problem.root)
                                                  : context.layout<Sums>();
}

// A whole rectangle with routers needs no combs, which take longer to lay out than its plain rows.
bool applies(const PlanContext& context, const Problem& problem) {
  const bool is_plain = context.may_borrow() && context.layout<Rectangle>().suits_allreduce;
  return context.members_are_connected() && context.members().size() > 1 &&
         (problem.collective == Collective::reduce || !is_plain);
}

// The built-in types leave room for a million packets, and are spared the count.
bool has_room(const PlanContext& context, const Problem& problem, const PlanContext& for_totals) {
  constexpr std::size_t kSmallElement = 16;
  if (problem.element <= kSmallElement) return true;
  const Combs* totals = problem.collective == Collective::reduce
                            ? nullptr
                            : &for_totals.layout<CombsFor<TreeDirection::from_origin>>();
  return problem.element <= largest_element(context, combs_for_sums(context, problem), totals);
}

// What the time of a sum follows from.
struct Measures {
  double trees = 0;
  double most_links = 0;
  double trunk = 0;  // In hops, as is the tooth.
  double tooth = 0;
  double packets_in_piece = 1;
  bool has_lines = false;
};

// A lane takes its teeth in turn, a piece of each. So where a port has nothing else to send, a sum
// waits at each hop of its tooth for a piece of another. That is so in a reduce, and in the middle
// of a line, which waits for its ends. An allreduce keeps all ports of a ring busy from the start,
// so a tooth there adds no depth, just as in the bucket algorithm.
Cost cost_of(const Measures& combs, const CommTopology& topology, const Problem& problem) {
  const double share = static_cast<double>(problem.bytes) / combs.trees;
  const double trunk = combs.trunk;
  const double tooth = combs.tooth;
  const double piece = std::clamp(share / kTinyPieceBytes, 1.0, combs.packets_in_piece);
  Cost cost{.port_bytes = share * combs.most_links,
            .depth = 2 * trunk,
            .hops = 2 * trunk + tooth / 2,
            .hidden_hops = 2 * tooth,
            .largest_packet = largest_packet(share),
            .borrows = true};
  if (problem.collective == Collective::reduce) {
    cost.port_bytes -= static_cast<double>(problem.bytes);
    cost.depth = trunk + tooth;
    cost.queued = tooth * piece;
    cost.hops -= trunk;
    cost.hidden_hops = tooth;
  } else if (combs.has_lines) {
    cost.depth += tooth;
    cost.queued = tooth * (piece - 1);
    cost.hops -= tooth / 2;
  } else {
    cost.depth += 2 * piece;
    cost.least_packet = steady_ring_packet(topology, share);
  }
  return cost;
}

std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  if (!applies(context, problem) || !has_room(context, problem, context)) return std::nullopt;
  const Combs& combs = combs_for_sums(context, problem);
  return cost_of({.trees = static_cast<double>(combs.trees()),
                  .most_links = static_cast<double>(combs.most_links()),
                  .trunk = static_cast<double>(combs.height() - combs.longest_tooth()),
                  .tooth = static_cast<double>(combs.longest_tooth()),
                  .packets_in_piece = static_cast<double>(packets_in_piece(combs)),
                  .has_lines = combs.has_lines()},
                 context.topology(), problem);
}

// The depth of a whole grid's combs. A row's line stays open unless routers can close it.
Cost least_cost(const PlanContext& context, const Problem& problem) {
  Cost least = bound_of(context, problem);
  least.hidden_hops = std::exchange(least.hops, 0);
  if (!applies(context, problem) || !context.extent().fills_grid()) return least;
  const OrientedGrid frame(context.shape(), lie_of_rows(context));
  const double trees = std::min<double>(frame.columns(), kMostTrees);
  const bool has_holes = context.members().size() < context.shape().size();
  Cost whole =
      cost_of({.trees = trees,
               .most_links = 2 * trees,
               .trunk = std::floor(frame.rows() / 2.0),
               .tooth = frame.columns() - 1.0,
               .packets_in_piece = kPacketsOnLink,
               .has_lines = !context.shape().wrap || (has_holes && !closes_lines(context))},
              context.topology(), problem);
  whole.hops = least.hops;  // Holes may shorten a tooth, and short sums would show that.
  whole.hidden_hops = least.hidden_hops;
  return whole;
}

void write(Plan& plan) {
  const Combs& sums = combs_for_sums(plan.context(), plan.problem());
  if (plan.problem().collective == Collective::reduce) return write_sums(plan, sums, nullptr);
  // Where the cuts change nothing, the ground may have laid the same combs already.
  const OrientedGrid frame(plan.context().shape(), lie_of_rows(plan.context()));
  const bool differs = plan.actual().members_are_connected() &&
                       (closes_lines(plan.actual()) != closes_lines(plan.context()) ||
                        map_for_combs(plan.actual(), frame) != plan.context().own_map());
  const bool follows_cuts = differs && has_room(plan.context(), plan.problem(), plan.actual());
  const PlanContext& for_totals = follows_cuts ? plan.actual() : plan.context();
  write_sums(plan, sums, &for_totals.layout<CombsFor<TreeDirection::from_origin>>());
}

}  // namespace

Algorithm row_column_combs_algorithm() {
  return {.name = "row-column",
          .collectives = {Collective::allreduce, Collective::reduce},
          .summary = "along the rows and then the columns, stepping round any damage",
          .cost = cost,
          .least_cost = least_cost,
          .write = write};
}

}  // namespace gridcast::plan
