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
#include "plan/buckets.hpp"
#include "plan/combs/sum_lanes.hpp"

namespace gridcast::plan {
namespace {

// A closed line uses its links both ways. On a torus, the other rows still have idle links for a
// way round a cut. On a mesh there would be none, and a cut would have twice the bytes to relay.
bool closes_lines(const Ground& ground) { return ground.may_borrow() && ground.shape().wrap; }

// Where sums go round a row's cuts through routers, totals go with them. If they avoided the cut
// instead, they would take the idle links that the sums need.
Map map_for_combs(const Ground& ground, const Frame& frame) {
  Map map = ground.own_map();
  if (!closes_lines(ground)) return map;
  for (const auto& [from, to] : map.cuts()) {
    if (frame.row(from) == frame.row(to))
      map.restore(from, ground.shape().direction(from, to).value());
  }
  return map;
}

template <Travel Way>
struct CombsFor : Combs {
  explicit CombsFor(const Ground& ground, std::optional<NodeId> root = {})
      : CombsFor(ground, {ground.shape(), lie_of_rows(ground)}, root) {}
  CombsFor(const Ground& ground, const Frame& frame, std::optional<NodeId> root)
      : Combs(map_for_combs(ground, frame), {frame, Way, closes_lines(ground), root}) {}
};

const Combs& combs_for_sums(const Ground& ground, const Problem& problem) {
  using Sums = CombsFor<Travel::to_origin>;
  return problem.collective == Collective::reduce ? ground.layout<Sums>(problem.root)
                                                  : ground.layout<Sums>();
}

// A whole rectangle with routers needs no combs, which take longer to lay out than its plain rows.
bool applies(const Ground& ground, const Problem& problem) {
  const bool is_plain = ground.may_borrow() && ground.layout<Rectangle>().suits_allreduce;
  return ground.members_are_connected() && ground.members().size() > 1 &&
         (problem.collective == Collective::reduce || !is_plain);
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
Cost cost_of(const Measures& combs, const Site& site, const Problem& problem) {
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
    cost.least_packet = steady_ring_packet(site, share);
  }
  return cost;
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  if (!applies(ground, problem)) return std::nullopt;
  const Combs& combs = combs_for_sums(ground, problem);
  return cost_of({.trees = static_cast<double>(combs.trees()),
                  .most_links = static_cast<double>(combs.most_links()),
                  .trunk = static_cast<double>(combs.height() - combs.longest_tooth()),
                  .tooth = static_cast<double>(combs.longest_tooth()),
                  .packets_in_piece = static_cast<double>(packets_in_piece(combs)),
                  .has_lines = combs.has_lines()},
                 ground.site(), problem);
}

// The depth of a whole grid's combs. A row's line stays open unless routers can close it.
Cost least_cost(const Ground& ground, const Problem& problem) {
  Cost least = bound_of(ground, problem);
  least.hidden_hops = std::exchange(least.hops, 0);
  if (!applies(ground, problem) || !ground.extent().fills_grid()) return least;
  const Frame frame(ground.shape(), lie_of_rows(ground));
  const double trees = std::min<double>(frame.columns(), kMostTrees);
  const bool has_holes = ground.members().size() < ground.shape().size();
  Cost whole = cost_of({.trees = trees,
                        .most_links = 2 * trees,
                        .trunk = std::floor(frame.rows() / 2.0),
                        .tooth = frame.columns() - 1.0,
                        .packets_in_piece = kPacketsOnLink,
                        .has_lines = !ground.shape().wrap || (has_holes && !closes_lines(ground))},
                       ground.site(), problem);
  whole.hops = least.hops;  // Holes may shorten a tooth, and short sums would show that.
  whole.hidden_hops = least.hidden_hops;
  return whole;
}

void write(Plan& plan) {
  const Combs& sums = combs_for_sums(plan.ground(), plan.problem());
  if (plan.problem().collective == Collective::reduce) return write_sums(plan, sums, nullptr);
  // Where the cuts change nothing, the ground may have laid the same combs already.
  const Frame frame(plan.ground().shape(), lie_of_rows(plan.ground()));
  const bool differs = plan.actual().members_are_connected() &&
                       (closes_lines(plan.actual()) != closes_lines(plan.ground()) ||
                        map_for_combs(plan.actual(), frame) != plan.ground().own_map());
  const Ground& for_totals = differs ? plan.actual() : plan.ground();
  write_sums(plan, sums, &for_totals.layout<CombsFor<Travel::from_origin>>());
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
