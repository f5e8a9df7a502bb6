// Scatter/collect with all its phases at once. With the root at (0,0), the root deals each column
// its pieces, the columns pass them south, and the rows circulate them east. No link is shared, no
// port carries more than n, and columns carry only n over the length of a row.
//
// The root's port is busy dealing, so row 0's ring leaves the root out and crosses its router. That
// ring gets the pieces of the root's column from the foot of the column.
#include "plan/algorithm.hpp"
#include "plan/torus.hpp"
#include "plan/tree.hpp"

namespace gridcast::plan {
namespace {

// A ring is cut at its seam into two laps, each a lane of its own. Pieces ride the first from their
// column to the end of the row, and the second from the start of the row to just short of their
// column. No lane then waits on itself around the ring, so a late node delays only those behind it.
struct Layout {
  Layout(const Ground& ground, NodeId root) {
    const Torus torus(ground, root);
    const std::size_t last = torus.width() - 1;
    for (std::size_t column = 0; column <= last; ++column) {
      const Route west(Direction::west, torus.width() - column);
      if (column > 0) columns.push_back({root, torus.at(0, column), west});
      for (std::size_t row = 1; row < torus.height(); ++row) {
        columns.push_back({torus.at(row - 1, column), torus.at(row, column)});
      }
    }
    for (std::size_t row = 0; row < torus.height(); ++row) {
      const std::size_t first = row == 0 ? 1 : 0;
      for (std::size_t column = first; column < last; ++column) {
        laps.push_back({torus.at(row, column), torus.at(row, column + 1)});
      }
      const Route seam = row == 0 ? Route(Direction::east, 2) : Route();
      seams.push_back({torus.at(row, last), torus.at(row, first), seam});
    }
    foot = {{torus.at(torus.height() - 1, 0), torus.at(0, last)}};
  }

  Edges columns;
  Edges laps;
  Edges seams;
  Edges foot;
};

Flows as_flows(std::optional<Flow> flow) { return flow ? Flows{*flow} : Flows{}; }

void write(Plan& plan) {
  const Torus torus(plan.ground(), plan.problem().root);
  const auto& layout = plan.ground().layout<Layout>(plan.problem().root);
  const std::size_t width = torus.width();
  const std::size_t late = Plan::kWindowPackets + torus.height() / width;
  const Fork column = flows_down(plan, layout.columns);
  const Fork first_lap = flows_down(plan, layout.laps);
  const Fork second_lap = flows_down(plan, layout.laps);
  const Fork seam = flows_down(plan, layout.seams);
  const Fork foot = flows_down(plan, layout.foot);

  const Deal deal(plan.problem(), width, plan.packet_bytes());
  const auto piece = [&](std::size_t owner) { return deal.hand(width - 1 - owner); };
  const NodeId me = plan.shown();
  const std::size_t here = torus.east(me);
  const std::size_t first = torus.south(me) == 0 ? 1 : 0;

  Plan::LaneWriter down = plan.lane(me, deal.rounds());
  if (!column.parent) {
    for (std::size_t owner = width; owner-- > 0;) {
      down.add(piece(owner), {.from = {Flow::input}, .to = {column.children[owner]}, .keep = true});
    }
    return;
  }
  const Flow own = plan.local(late);
  Move pass = broadcast_move(column);
  pass.to.insert(pass.to.end(), foot.children.begin(), foot.children.end());
  pass.to.push_back(own);
  down.add(piece(here), pass);

  const bool at_end = here == width - 1;
  const Flow onward = at_end ? seam.children.front() : first_lap.children.front();
  Plan::LaneWriter one = plan.lane(me, deal.rounds());
  one.add(piece(here), {.from = {own}, .to = {onward}});
  for (std::size_t owner = here; owner-- > first;) {
    const bool stops = at_end && owner == first;
    one.add(
        piece(owner),
        {.from = as_flows(first_lap.parent), .to = stops ? Flows{} : Flows{onward}, .keep = true});
  }
  if (foot.parent) one.add(piece(0), {.from = {*foot.parent}, .to = {onward}, .keep = true});
  if (at_end) return;

  Plan::LaneWriter two = plan.lane(me, deal.rounds());
  const Flows behind = as_flows(here == first ? seam.parent : second_lap.parent);
  for (std::size_t owner = width - 1; owner > here; --owner) {
    const bool stops = owner == here + 1;
    two.add(piece(owner),
            {.from = behind, .to = stops ? Flows{} : second_lap.children, .keep = true});
  }
  if (first == 1) {
    const bool stops = here + 2 == width;
    two.add(piece(0), {.from = behind, .to = stops ? Flows{} : second_lap.children, .keep = true});
  }
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  const Shape& shape = ground.shape();
  if (!Torus::fits(ground) || !shape.rows_are_rings() || !ground.may_borrow()) return std::nullopt;
  const double hops = shape.rows + shape.columns;
  const auto bytes = static_cast<double>(problem.bytes);
  return Cost{.port_bytes = bytes,
              .depth = hops,
              .hops = hops + shape.columns,
              .piece_bytes = bytes / shape.columns,
              .borrows = true};
}

}  // namespace

Algorithm scatter_collect_overlapped_algorithm() {
  return {.name = "scatter-collect-overlapped",
          .collectives = {Collective::broadcast},
          .summary = "deal pieces to the columns while the rows circulate them",
          .cost = cost,
          .write = write,
          .favoured = true};
}

}  // namespace gridcast::plan
