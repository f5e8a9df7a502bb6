// Scatter/collect with all its phases at once. With the root at (0,0), the root deals each column
// its share, the columns pass their shares on, and the rows circulate them east. No link is shared,
// no port carries more than n, and a column carries only n over the length of a row.
//
// The root's port is busy dealing, so row 0's ring leaves the root out and crosses its router. The
// share of the root's own column comes to row 0 from the ends of the other columns. That leaves
// row 0's ports room to start each column both south and north, which halves the columns' depth.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/torus.hpp"
#include "plan/tree.hpp"

namespace gridcast::plan {
namespace {

struct Layout {
  Layout(const Ground& ground, NodeId root, bool forked = false) {
    const Torus torus(ground, root);
    for (std::size_t column = 0; column < torus.width(); ++column)
      lay_column(torus, column, forked && column > 0);
    for (std::size_t row = 0; row < torus.height(); ++row) lay_ring(torus, row);
  }

  void lay_column(const Torus& torus, std::size_t column, bool forked) {
    const std::size_t height = torus.height();
    const std::size_t last_southward = forked ? height / 2 : height - 1;
    for (std::size_t row = 1; row < height; ++row) {
      const std::size_t from = row <= last_southward ? row - 1 : row + 1;
      columns.push_back({torus.at(from, column), torus.at(row, column)});
    }
    if (column == 0) return;
    const NodeId head = torus.at(0, column);
    columns.push_back({torus.at(0, 0), head, Route(Direction::west, torus.width() - column)});
    const std::size_t end = std::min(last_southward + 1, height - 1);
    returns.push_back({torus.at(end, column), head, Route(Direction::south, height - end)});
  }

  void lay_ring(const Torus& torus, std::size_t row) {
    for (std::size_t column = row == 0 ? 1 : 0; column < torus.width(); ++column) {
      const std::size_t hops = row == 0 && column + 1 == torus.width() ? 2 : 1;
      rings.push_back({torus.at(row, column), torus.at(row, column + hops),
                       hops > 1 ? Route(Direction::east, hops) : Route()});
    }
  }

  Edges columns;  // One tree, whose root's children are in the order of the columns.
  Edges rings;
  Edges returns;
};

struct ForkedLayout : Layout {
  ForkedLayout(const Ground& ground, NodeId root) : Layout(ground, root, true) {}
};

// Without forks the links west and north are idle, and mostly suffice for detours around cuts.
struct Detours {
  Detours(const Ground& ground, NodeId root) {
    const Problem any;
    Plan plan(ground, any, 1, root);
    const auto& layout = ground.layout<Layout>(root);
    for (const Edges* edges : {&layout.columns, &layout.rings, &layout.returns}) {
      flows_down(plan, *edges);
    }
    exist = Routing(ground.map(), plan.demand(), true).relayed_flows() == 0;
  }

  bool exist = false;
};

// The way back to row 0 doubles what crosses between rows, and so between machines. That pays only
// where the columns' depth is a real part of the time.
bool forks(const Shape& shape, std::size_t bytes, std::size_t packet_bytes) {
  return shape.rows >= 4 && shape.rows / 2 * packet_bytes > bytes / 70;
}

const Layout& layout_for(const Plan& plan) {
  const Ground& ground = plan.ground();
  const Problem& problem = plan.problem();
  if (Torus::is_healthy(ground) && forks(ground.shape(), problem.bytes, plan.packet_bytes()))
    return ground.layout<ForkedLayout>(problem.root);
  return ground.layout<Layout>(problem.root);
}

// Shares go round in bands, each with a lane of its own, so that a late share holds up few others.
// A band that has crossed the seam of the ring changes lanes. So no lane waits on itself around the
// ring, and a late node delays only those behind it.
class Bands {
 public:
  Bands(std::size_t shares, std::size_t packet_bytes) {
    constexpr std::size_t kMost = 64;
    constexpr std::size_t kOtherWindows = 3;  // The column, the way back, and the band at the seam.
    const std::size_t windows = kMaxWindowBytes / (Plan::kWindowPackets * packet_bytes);
    size_ = divide_up(shares, std::clamp(windows, kOtherWindows + 1, kMost) - kOtherWindows);
  }

  std::size_t lane(std::size_t share, std::size_t column) const {
    return 2 * (share / size_) + (share > column ? 1 : 0);
  }

 private:
  std::size_t size_;
};

void circulate(Plan& plan, const Deal& deal, const Fork& column, const Fork& ring,
               const Fork& way_back) {
  const Torus torus(plan.ground(), plan.problem().root);
  const std::size_t width = torus.width();
  const Bands bands(width, plan.packet_bytes());
  const std::size_t first = way_back.parent ? 1 : 0;
  const std::size_t here = torus.east(plan.shown());
  const std::size_t previous = here == first ? width - 1 : here - 1;
  const std::size_t next = here == width - 1 ? first : here + 1;

  std::optional<Plan::LaneWriter> lane;
  for (std::size_t share = 0; share < width; ++share) {
    Fork fork = column;
    if (share != here) fork = {strand(ring.parent.value_or(Flow{}), bands.lane(share, previous))};
    if (share != next) fork.children.push_back(strand(ring.children[0], bands.lane(share, here)));
    if (share == 0 && !way_back.children.empty()) fork.children.push_back(way_back.children[0]);
    if (!lane || share == first || bands.lane(share, here) != bands.lane(share - 1, here)) {
      lane = plan.lane(plan.shown(), deal.rounds());
    }
    lane->add(deal.hand(share), broadcast_move(share < first ? way_back : fork));
  }
}

void write(Plan& plan) {
  const Layout& layout = layout_for(plan);
  const Fork column = flows_down(plan, layout.columns);
  const Fork ring = flows_down(plan, layout.rings);
  const Fork way_back = flows_down(plan, layout.returns);
  const Deal deal(plan.problem(), plan.ground().shape().columns, plan.packet_bytes());
  if (column.parent) return circulate(plan, deal, column, ring, way_back);

  Plan::LaneWriter lane = plan.lane(plan.shown(), deal.rounds());
  for (std::size_t share = 0; share < column.children.size(); ++share) {
    lane.add(deal.hand(share), broadcast_move({.children = {column.children[share]}}));
  }
}

// Detours go right round the torus, and take a while to find. They are sought only for a long
// message and a few cuts.
bool gets_past_cuts(const Ground& ground, const Problem& problem) {
  constexpr std::size_t kMostCuts = 8;
  if (Torus::is_healthy(ground)) return true;
  const LinkSpeed& speed = ground.site().speed;
  return speed.transmission(problem.bytes) > ground.shape().columns * speed.latency &&
         ground.map().cuts().size() <= kMostCuts && ground.layout<Detours>(problem.root).exist;
}

std::optional<Cost> cost(const Ground& ground, const Problem& problem) {
  const Shape& shape = ground.shape();
  const bool fits = Torus::is_full(ground) && shape.rows_are_rings() && ground.may_borrow();
  if (!fits || !gets_past_cuts(ground, problem)) return std::nullopt;
  const auto bytes = static_cast<double>(problem.bytes);
  const double depth = shape.rows + shape.columns;
  return Cost{.port_bytes = bytes,
              .depth = depth,
              .hops = depth + shape.columns,
              .piece_bytes = bytes / shape.columns,
              .borrows = true};
}

}  // namespace

Algorithm scatter_collect_overlapped_algorithm() {
  return {.name = "scatter-collect-overlapped",
          .collectives = {Collective::broadcast},
          .summary = "deal shares to the columns while the rows circulate them",
          .cost = cost,
          .write = write,
          .favoured = true};
}

}  // namespace gridcast::plan
