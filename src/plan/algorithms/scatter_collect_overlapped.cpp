// Scatter/collect with all its phases at once. With the root at (0,0), the root deals each column
// its share, the columns pass their shares on, and the rows circulate them east. No link is shared,
// no port carries more than n, and a row takes in only n from other rows. That matters because
// rows are what shares a machine. Even columns run south and odd ones north, so a stall between two
// machines holds up only half of what any row is waiting for.
//
// The root's port is busy dealing, so row 0's ring leaves the root out and crosses its router. The
// share of the root's own column comes to row 0 from the ends of the other columns. That leaves
// row 0's ports room to start each column both south and north, which halves the columns' depth.
//
// Where whole rows are gone, the columns run both ways as far as they can, and have no way back to
// row 0. So the root's column gets no share, and some ports carry one share more than n.
#include <algorithm>

#include "plan/algorithm.hpp"
#include "plan/patterns/torus.hpp"
#include "plan/patterns/tree.hpp"

namespace gridcast::plan {
namespace {

// What is on its way down a column keeps whole rows waiting.
constexpr std::size_t kUrgent = 1;

// How far the columns reach from row 0.
struct Reach {
  Reach(const PlanContext& context, NodeId root) {
    const Torus torus(context, root);
    const auto is_live = [&](std::size_t row) { return context.is_member(torus.at(row, 0)); };
    while (south + 1 < torus.height() && is_live(south + 1)) ++south;
    closed = south + 1 == torus.height();
    while (!closed && is_live(torus.height() - 1 - north)) ++north;
  }

  std::size_t first_share() const { return closed ? 0 : 1; }

  std::size_t south = 0;
  std::size_t north = 0;
  bool closed = false;
};

struct ChainLayout {
  // A closed column that is `forked` starts both ways, and its way back crosses routers.
  ChainLayout(const PlanContext& context, NodeId root, bool forked = false) : reach(context, root) {
    const Torus torus(context, root);
    for (std::size_t column = reach.first_share(); column < torus.width(); ++column)
      lay_column(torus, column, forked && column > 0);
    for (std::size_t row = 0; row < torus.height(); ++row) {
      if (context.is_member(torus.at(row, 0))) lay_ring(torus, row);
    }
  }

  void lay_column(const Torus& torus, std::size_t column, bool forked) {
    const std::size_t height = torus.height();
    const bool runs_north = reach.closed && column % 2 == 1;
    const std::size_t south = forked ? height / 2 : runs_north ? 0 : reach.south;
    const std::size_t north = reach.south + reach.north - south;
    for (std::size_t row = 1; row <= south; ++row)
      columns.push_back({torus.at(row - 1, column), torus.at(row, column)});
    for (std::size_t row = height - north; row < height; ++row)
      columns.push_back({torus.at(row + 1, column), torus.at(row, column)});
    if (column == 0) return;
    const NodeId head = torus.at(0, column);
    columns.push_back({torus.at(0, 0), head, Route(Direction::west, torus.width() - column)});
    if (!reach.closed) return;
    if (forked) {
      returns.push_back({torus.at(height - north, column), head, Route(Direction::south, north)});
    } else {
      returns.push_back({torus.at(runs_north ? 1 : height - 1, column), head});
    }
  }

  void lay_ring(const Torus& torus, std::size_t row) {
    for (std::size_t column = row == 0 ? 1 : 0; column < torus.width(); ++column) {
      const std::size_t hops = row == 0 && column + 1 == torus.width() ? 2 : 1;
      rings.push_back({torus.at(row, column), torus.at(row, column + hops),
                       hops > 1 ? Route(Direction::east, hops) : Route()});
    }
  }

  Reach reach;
  Edges columns;  // One tree, whose root's children are in the order of the columns.
  Edges rings;
  Edges returns;
};

struct ForkedLayout : ChainLayout {
  ForkedLayout(const PlanContext& context, NodeId root) : ChainLayout(context, root, true) {}
};

// The local node's flows.
struct Forks {
  TreeFlows column;
  TreeFlows ring;
  TreeFlows way_back;
};

// A ring brings a node every share but its own column's. Row 0 has the root's from the ways back.
Forks declare_flows(Plan& plan, const ChainLayout& layout, std::size_t ring_window) {
  const std::size_t bytes = plan.problem().bytes;
  const Torus torus(plan.context(), plan.problem().root);
  const std::size_t first_share = layout.reach.first_share();
  const std::size_t share = bytes / (torus.width() - first_share);
  std::vector<std::size_t> on_rings(plan.context().shape().size());
  for (const Edge& edge : layout.rings) {
    const bool is_in_row_0 = torus.south(edge.child) == 0;
    const bool is_in_column_0 = torus.east(edge.child) == 0;
    const std::size_t spared =
        layout.reach.closed ? (is_in_row_0 ? 2 : 1) : (is_in_column_0 ? 0 : 1);
    on_rings[index(edge.child)] = bytes - spared * share;
  }
  return {.column = flows_down(plan, layout.columns, share),
          .ring = flows_down(plan, layout.rings, on_rings, ring_window),
          .way_back = flows_down(plan, layout.returns, share)};
}

// Without forks, the links west and half of those in the columns are idle. They mostly suffice for
// detours around cuts.
struct Detours {
  Detours(const PlanContext& context, NodeId root) {
    const Problem any{.bytes = kMaxPacketBytes, .root = root};
    Plan plan(context, any, 1, root);
    const auto& layout = context.layout<ChainLayout>(root);
    declare_flows(plan, layout, Plan::kWindowPackets);
    exist = Routing(context.topology(), plan.demand(), true).relayed_flows() == 0;
  }

  bool exist = false;
};

// The way back to row 0 doubles what crosses between rows, and so between machines. That pays only
// where the columns' depth is a real part of the time.
bool forks(const Shape& shape, std::size_t bytes, std::size_t packet_bytes) {
  return shape.rows >= 4 && shape.rows / 2 * packet_bytes > bytes / 100;
}

const ChainLayout& layout_for(const Plan& plan) {
  const PlanContext& context = plan.context();
  const Problem& problem = plan.problem();
  if (Torus::is_healthy(context) && forks(context.shape(), problem.bytes, plan.packet_bytes()))
    return context.layout<ForkedLayout>(problem.root);
  return context.layout<ChainLayout>(problem.root);
}

// Shares go round in bands, each with a lane of its own, so that a late share holds up few others.
// A band that has crossed the seam of the ring changes lanes. So no lane waits on itself around the
// ring, and a late node delays only those behind it.
class Bands {
 public:
  Bands(std::size_t shares, std::size_t packet_bytes) {
    constexpr std::size_t kMost = 64;
    // The column, the way from it to the ring, and the way back.
    constexpr std::size_t kOtherWindows = 3;
    const std::size_t packets =
        kMaxWindowBytes / packet_bytes - kOtherWindows * Plan::kWindowPackets;
    if (packets < (shares + 1) * window_) window_ /= 2;
    size_ = divide_up(shares, std::min(packets / window_, kMost) - 1);  // One is at the seam.
  }

  std::size_t window() const { return window_; }
  std::size_t lane(std::size_t share, std::size_t column) const {
    return 2 * (share / size_) + (share > column ? 1 : 0);
  }

 private:
  std::size_t window_ = Plan::kWindowPackets;
  std::size_t size_;
};

// The column does not wait for the ring, or one late row would hold up all the rows beyond it.
// Returns the flow from which the ring gets the share.
Flow pass_down(Plan& plan, const TreeFlows& column, const Stripe& share, std::size_t rounds) {
  FlowStep move{.from = {column.parent.value()}, .to = column.children};
  move.to.push_back(plan.local());
  plan.lane(plan.self(), rounds).with_priority(kUrgent).add(share, move);
  return move.to.back();
}

void circulate(Plan& plan, const BlockCyclic& distribution, std::size_t first_share,
               const Bands& bands, const Forks& forks) {
  const auto& [column, ring, way_back] = forks;
  const Torus torus(plan.context(), plan.problem().root);
  const std::size_t width = torus.width();
  const std::size_t first = torus.south(plan.self()) == 0 ? 1 : 0;  // The ring's first column.
  const std::size_t here = torus.east(plan.self());
  const std::size_t previous = here == first ? width - 1 : here - 1;
  const std::size_t next = here == width - 1 ? first : here + 1;

  std::optional<Plan::LaneWriter> lane;
  for (std::size_t share = first_share; share < width; ++share) {
    const Stripe part_index = distribution.part_index(share - first_share);
    TreeFlows fork{share == here ? pass_down(plan, column, part_index, distribution.rounds())
                                 : subflow(ring.parent.value(), bands.lane(share, previous))};
    if (share != next) fork.children.push_back(subflow(ring.children[0], bands.lane(share, here)));
    if (share == 0 && !way_back.children.empty()) fork.children.push_back(way_back.children[0]);
    if (!lane || share == first || bands.lane(share, here) != bands.lane(share - 1, here)) {
      lane = plan.lane(plan.self(), distribution.rounds());
    }
    lane->add(part_index, broadcast_move(share < first ? way_back : fork));
  }
}

void write(Plan& plan) {
  const ChainLayout& layout = layout_for(plan);
  const std::size_t width = plan.context().shape().columns;
  const Bands bands(width, plan.packet_bytes());
  const Forks forks = declare_flows(plan, layout, bands.window());
  const std::size_t first_share = layout.reach.first_share();
  const BlockCyclic distribution(plan.problem(), width - first_share, plan.packet_bytes());
  if (!plan.shows(plan.problem().root))
    return circulate(plan, distribution, first_share, bands, forks);

  Plan::LaneWriter lane = plan.lane(plan.self(), distribution.rounds());
  for (std::size_t share = 0; share < forks.column.children.size(); ++share) {
    lane.add(distribution.part_index(share),
             broadcast_move({.children = {forks.column.children[share]}}));
  }
}

// At least two rows of a torus, with all their nodes and no others.
bool is_whole_rows(const PlanContext& context, NodeId root) {
  const Shape& shape = context.shape();
  if (!shape.rows_are_rings() || !context.may_borrow()) return false;
  if (Torus::is_full(context)) return true;
  const Torus torus(context, root);
  const auto follows_its_row = [&](NodeId node) {
    return context.is_member(torus.at(torus.south(node), torus.east(node) + 1));
  };
  return context.members().size() > torus.width() &&
         std::ranges::all_of(context.members(), follows_its_row);
}

// Detours go right round the torus, and take a while to find. They are sought only for a long
// message and a few cuts.
bool gets_past_cuts(const PlanContext& context, const Problem& problem) {
  constexpr std::size_t kMostCuts = 8;
  if (context.map().cuts().empty()) return true;
  const LinkSpeed& speed = context.topology().speed;
  return speed.transmission(problem.bytes) > context.shape().columns * speed.latency &&
         context.map().cuts().size() <= kMostCuts && context.layout<Detours>(problem.root).exist;
}

std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  if (!is_whole_rows(context, problem.root) || !gets_past_cuts(context, problem))
    return std::nullopt;
  const Reach reach(context, problem.root);
  const auto bytes = static_cast<double>(problem.bytes);
  const double width = context.shape().columns;
  const double shares = width - static_cast<double>(reach.first_share());
  const double depth = static_cast<double>(std::max(reach.south, reach.north)) + 1 + width;
  // The last shares are already on their way while the root deals the rest of their round.
  const double head_start = width / 3;
  return Cost{.port_bytes = bytes * width / shares,
              .depth = depth - head_start,
              .hidden_depth = head_start,
              .hops = depth + width,
              .largest_packet = bytes / shares,
              .borrows = true};
}

}  // namespace

Algorithm scatter_collect_overlapped_algorithm() {
  return {.name = "scatter-collect-overlapped",
          .collectives = {Collective::broadcast},
          .summary = "deal shares to the columns while the rows circulate them",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
