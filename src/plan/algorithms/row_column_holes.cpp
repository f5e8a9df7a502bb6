// `row-column`'s allreduce on a torus that has lost a few nodes. Two ports beside a hole carry one
// piece in 2c more than the bound asks, and the pipeline is no deeper than on a whole torus.
//
// 1. Each row's ring steps round its holes, and reduce-scatters as many pieces as a whole row does.
// 2. The node before a hole stands in for it: it owns the hole's piece as well as its own, and
//    takes the hole's place in that piece's column.
// 3. The columns add up their pieces, and the rows collect the totals.
//
// Columns run south, but one with a hole runs north. Neighbouring rows turn opposite ways. So every
// way round a lone hole finds links that no other port uses, within one row of it:
//
//       o <-- o <-- o      The stand-in S sends its ring south, east twice and north.
//       :     ^     :      The hole's column comes from B, west and north to S,
//   --> S     x     o -->  and goes on from S, north and east.
//       :           :
//       o <-- B <-- o
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/buckets.hpp"

namespace gridcast::plan {
namespace {

// With more holes, the ways round them leave later cuts too few links, and the snake is safer.
constexpr std::size_t kColumnsForEachHole = 8;
// A node has so many windows for its row, and so many more for each piece that it owns.
constexpr std::size_t kRowWindows = 3;
constexpr std::size_t kColumnWindows = 5;
constexpr std::size_t kPiecePackets = 3;
constexpr std::size_t kWindowPackets = 18;

struct Layout {
  explicit Layout(const Ground& ground) {
    const Shape& shape = ground.shape();
    lattice.columns.resize(shape.columns, {.kind = Line::Kind::forward});
    for (int row = 0; row < shape.rows; ++row) lay_row(ground, row);
    for (int column = 0; column < shape.columns; ++column) {
      std::vector<NodeId>& nodes = lattice.columns[column].nodes;
      const auto stands_in = [&](NodeId node) { return shape.column(node) != column; };
      if (std::ranges::any_of(nodes, stands_in)) std::ranges::reverse(nodes);
    }
  }

  void lay_row(const Ground& ground, int row) {
    const Shape& shape = ground.shape();
    const bool runs_east = row % 2 == 0;
    Line& line = lattice.rows.emplace_back(
        Line{.kind = runs_east ? Line::Kind::forward : Line::Kind::backward});
    for (int column = 0; column < shape.columns; ++column) {
      int owner = column;
      std::size_t pieces = 1;
      for (; !ground.is_member(shape.node(row, owner)); ++pieces) {
        owner = (owner + (runs_east ? shape.columns - 1 : 1)) % shape.columns;
      }
      most_pieces = std::max(most_pieces, pieces);
      if (owner == column) line.nodes.push_back(shape.node(row, column));
      lattice.columns[column].nodes.push_back(shape.node(row, owner));
    }
  }

  std::size_t windows() const { return kRowWindows + kColumnWindows * most_pieces; }

  // A row holds its members. A column holds the owners of one piece, one from each row.
  Lattice lattice;
  std::size_t most_pieces = 1;  // That one node owns.
};

bool fits(const Ground& ground) {
  const Shape& shape = ground.shape();
  const std::size_t holes = shape.size() - ground.members().size();
  return ground.may_borrow() && shape.wrap && shape.rows > 2 &&
         !is_tall(shape.rows, shape.columns) && holes > 0 &&
         holes <= shape.columns / kColumnsForEachHole;
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  if (!fits(ground)) return std::nullopt;
  const Layout& layout = ground.layout<Layout>();
  const auto bytes = static_cast<double>(problem.bytes);
  const auto width = static_cast<double>(layout.lattice.columns.size());
  Cost cost = bucket_cost(layout.lattice, ground, problem);
  cost.port_bytes += static_cast<double>(layout.most_pieces - 1) * bytes / width;
  // Every window must hold a round of all that a node owns.
  const std::size_t packets = layout.windows() * layout.most_pieces * kPiecePackets;
  const std::size_t largest_packet = kMaxWindowBytes / packets - problem.element;
  cost.largest_packet = std::min(cost.largest_packet, static_cast<double>(largest_packet));
  return cost;
}

void write(Plan& plan) {
  const Layout& layout = plan.ground().layout<Layout>();
  const Shape& shape = plan.ground().shape();
  const std::size_t width = layout.lattice.columns.size();
  const std::size_t window =
      std::min(kWindowPackets, kMaxWindowBytes / (layout.windows() * plan.packet_bytes()));
  const std::size_t lag = window / kPiecePackets;
  const Deal deal(plan.problem(), width, kPiecePackets * plan.packet_bytes());

  const std::vector<NodeId>& ring = layout.lattice.rows[shape.row(plan.shown())].nodes;
  Shares pieces(ring.size());
  for (std::size_t column = 0; column < width; ++column) {
    const auto in_this_row = [&](NodeId node) {
      return shape.row(node) == shape.row(plan.shown());
    };
    const NodeId owner = *std::ranges::find_if(layout.lattice.columns[column].nodes, in_this_row);
    pieces[std::ranges::find(ring, owner) - ring.begin()].push_back(deal.hand(column));
  }
  const std::size_t piece_bytes = plan.problem().bytes / width;
  std::vector<std::size_t> owned(shape.size());
  for (const Line& column : layout.lattice.columns) {
    for (const NodeId owner : column.nodes) owned[index(owner)] += piece_bytes;
  }
  const Cargo cargo{Collective::allreduce, [&](NodeId node) { return owned[index(node)]; }};
  Seat row(plan, layout.lattice.rows, cargo, deal.rounds() + lag, window);
  Flows row_sum = row.reduce_scatter(pieces);
  row_sum.push_back(Flow::input);
  for (Share& share : pieces) {
    for (Stripe& piece : share) piece.lag = lag;
  }
  const Flows totals = row.collect(pieces);

  // A stand-in's pieces leave the ring in one flow and return in one, and part ways in between.
  Plan::LaneWriter to_columns = plan.lane(plan.shown(), deal.rounds());
  Plan::LaneWriter from_columns = plan.lane(plan.shown(), deal.rounds());
  for (std::size_t column = 0; column < width; ++column) {
    Edges sum_tree;
    Edges total_tree;
    add_column_trees(layout.lattice.columns[column], sum_tree, total_tree);
    const Fork up = flows_up(plan, sum_tree, piece_bytes, window);
    const Fork down = flows_down(plan, total_tree, piece_bytes, window);
    if (!up.parent && up.children.empty()) continue;
    const Flow sum = plan.local(window);
    const Flow total = plan.local(window);
    to_columns.add(deal.hand(column), {.from = row_sum, .to = {sum}});
    allreduce_along(plan, up, down, deal.hand(column), deal.rounds(), {sum}, {total});
    from_columns.add(deal.hand(column), {.from = {total}, .to = totals});
  }
}

}  // namespace

Algorithm row_column_holes_algorithm() {
  return {.name = "row-column",
          .collectives = {Collective::allreduce},
          .summary = "the same on a torus with a few dead nodes, whose neighbours stand in",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
