#include "plan/patterns/segments.hpp"

#include <algorithm>

#include "plan/commit_trees.hpp"
#include "plan/patterns/nearest_tree.hpp"

namespace gridcast::plan {
namespace {

// A longer one would keep each port busy for longer than a crossing takes. It fits any window.
constexpr std::size_t kMostBytes = 1024;
constexpr int kNodesPerHop = 16;  // Of a line, for each hop within a segment.

// To be added from left to right. It is empty on a node that does not have that value, or is not
// shown.
using Terms = std::vector<Flow>;

Flows flows_of(const Terms& terms) { return {terms.begin(), terms.end()}; }

// Only one line gives the local node a value.
void keep_if_any(Terms& value, Terms found) {
  if (!found.empty()) value = std::move(found);
}

struct Rectangle {
  explicit Rectangle(const PlanContext& context)
      : shape(context.shape()),
        top(shape.row(context.members().front())),
        left(shape.column(context.members().front())),
        rows(shape.row(context.members().back()) - top + 1),
        columns(shape.column(context.members().back()) - left + 1) {}

  NodeId at(int row, int column) const { return shape.node(top + row, left + column); }
  bool is_small() const { return std::max(rows, columns) <= 4; }

  Shape shape;
  int top, left, rows, columns;
};

struct Segments {
  // An odd number of them puts the middle one in the middle of the line.
  explicit Segments(int nodes)
      : length(nodes), count((nodes - 1) / (nodes / kNodesPerHop + 1) + 1) {
    if (count < length) count |= 1;
  }

  int first(int segment) const { return segment * length / count; }
  // Its node that is nearest to the middle of the line.
  int head(int segment) const {
    return std::clamp((length - 1) / 2, first(segment), first(segment + 1) - 1);
  }
  int middle() const { return (count - 1) / 2; }

  int length;
  int count;
};

// Writes one row's or column's part of a plan.
class LineWriter {
 public:
  LineWriter(Plan& plan, std::vector<NodeId> nodes)
      : plan_(plan), nodes_(std::move(nodes)), segments_(static_cast<int>(nodes_.size())) {}

  Terms total_at_middle(const Terms& own) {
    std::vector<Terms> sums = sums_of_segments(own);
    const int middle = segments_.middle();
    Terms below;
    for (int segment = 0; segment <= middle; ++segment) {
      below = plus(below, sums[segment]);
      if (segment < middle)
        below = send(below, segments_.head(segment), segments_.head(segment + 1));
    }
    Terms above;
    for (int segment = segments_.count - 1; segment > middle; --segment) {
      above =
          send(plus(above, sums[segment]), segments_.head(segment), segments_.head(segment - 1));
    }
    return plus(below, above);
  }

  // Pairs take as many steps, with a write less, and add in the same order.
  Terms total_everywhere(Terms own) {
    if (nodes_.size() != 4) return total_of_spread_sums(own);
    for (const auto& pairs : kPairsOfFour) {
      Terms sum;
      for (const auto& [one, other] : pairs)
        keep_if_any(sum, LineWriter(plan_, {nodes_[one], nodes_[other]}).total_of_spread_sums(own));
      own = sum;
    }
    return own;
  }

 private:
  Terms total_of_spread_sums(const Terms& own) {
    const std::vector<Terms> sums = spread(sums_of_segments(own));
    Terms below;
    for (int segment = 0; segment <= segments_.middle(); ++segment)
      below = plus(below, sums[segment]);
    Terms above;
    for (int segment = segments_.count - 1; segment > segments_.middle(); --segment)
      above = plus(above, sums[segment]);
    return plus(below, above);
  }

  bool is_shown(int place) const { return plan_.shows(nodes_[place]); }
  void add_lane(const Terms& from, const Terms& to) {
    plan_.lane(plan_.self())
        .add({.range = plan_.whole(), .from = flows_of(from), .to = flows_of(to)});
  }

  Terms plus(Terms left, const Terms& right) {
    if (left.empty()) return right;
    if (right.size() <= 1) {
      left.insert(left.end(), right.begin(), right.end());
      return left;
    }
    left.push_back(plan_.local());
    add_lane(right, {left.back()});
    return left;
  }

  // From neighbour to neighbour, since routing would take a far flow round the busy links.
  Terms send(Terms value, int from, int to) {
    const int step = from < to ? 1 : -1;
    for (; from != to; from += step) {
      const Flow flow = plan_.flow(nodes_[from], nodes_[from + step], plan_.problem().bytes);
      if (is_shown(from)) add_lane(value, {flow});
      value = is_shown(from + step) ? Terms{flow} : Terms();
    }
    return value;
  }

  // Each on its head.
  std::vector<Terms> sums_of_segments(const Terms& own) {
    const auto own_at = [&](int place) { return is_shown(place) ? own : Terms(); };
    std::vector<Terms> sums;
    for (int segment = 0; segment < segments_.count; ++segment) {
      const int head = segments_.head(segment);
      Terms before;
      for (int place = segments_.first(segment); place < head; ++place)
        before = send(plus(own_at(place), before), place, place + 1);
      Terms after;
      for (int place = segments_.first(segment + 1) - 1; place > head; --place)
        after = send(plus(own_at(place), after), place, place - 1);
      sums.push_back(plus(plus(own_at(head), before), after));
    }
    return sums;
  }

  // Gives them all to every node. Each has a subflow of its own between two neighbours.
  std::vector<Terms> spread(std::vector<Terms> sums) {
    const int length = segments_.length;
    const std::array<int, 2> reach = {length / 2, (length - 1) / 2};  // Onward, and back.
    std::array<Flow, 2> in{};
    std::array<Flow, 2> out{};
    for (int way = 0; way < 2 && reach[way] > 0; ++way) {
      const std::size_t bytes = plan_.problem().bytes * segments_.count * reach[way] / length;
      for (int from = 0; from < length; ++from) {
        const int to = (from + (way == 0 ? 1 : length - 1)) % length;
        const Flow flow =
            plan_.flow(nodes_[from], nodes_[to], std::max(bytes, plan_.problem().bytes));
        if (is_shown(from)) out[way] = flow;
        if (is_shown(to)) in[way] = flow;
      }
    }
    const int self = static_cast<int>(std::ranges::find(nodes_, plan_.self()) - nodes_.begin());
    for (int segment = 0; segment < segments_.count && self < length; ++segment) {
      const int onward = (self - segments_.head(segment) + length) % length;
      const std::array<int, 2> hops = {onward, (length - onward) % length};
      Terms next;
      for (int way = 0; way < 2; ++way) {
        if (hops[way] > 0 && hops[way] <= reach[way]) sums[segment] = {subflow(in[way], segment)};
        if (hops[way] < reach[way]) next.push_back(subflow(out[way], segment));
      }
      if (next.empty()) continue;
      next.push_back(plan_.local());
      add_lane(std::exchange(sums[segment], {next.back()}), next);
    }
    return sums;
  }

  Plan& plan_;
  std::vector<NodeId> nodes_;
  Segments segments_;
};

LineWriter row_of(Plan& plan, const Rectangle& members, int row) {
  std::vector<NodeId> nodes(members.columns);
  for (int column = 0; column < members.columns; ++column) nodes[column] = members.at(row, column);
  return {plan, std::move(nodes)};
}

LineWriter column_of(Plan& plan, const Rectangle& members, int column) {
  std::vector<NodeId> nodes(members.rows);
  for (int row = 0; row < members.rows; ++row) nodes[row] = members.at(row, column);
  return {plan, std::move(nodes)};
}

void sum_to_hub(Plan& plan) {
  const Rectangle members(plan.context());
  const auto middle_of = [](int nodes) { return Segments(nodes).head(Segments(nodes).middle()); };
  Terms of_row;
  for (int row = 0; row < members.rows; ++row)
    keep_if_any(of_row, row_of(plan, members, row).total_at_middle({Flow::input}));
  const Terms total = column_of(plan, members, middle_of(members.columns)).total_at_middle(of_row);

  const NodeId hub = members.at(middle_of(members.rows), middle_of(members.columns));
  const NearestTree& tree = plan.context().layout<NearestTree>(hub);
  FlowStep spread =
      broadcast_move(flows_down(plan, tree.edges, plan.problem().bytes, tree.window()));
  if (plan.shows(hub)) spread.from = flows_of(total);
  plan.lane(plan.self()).add({plan.whole()}, std::move(spread));
}

void sum_in_one_crossing(Plan& plan) {
  const Rectangle members(plan.context());
  Terms of_row;
  for (int row = 0; row < members.rows; ++row)
    keep_if_any(of_row, row_of(plan, members, row).total_everywhere({Flow::input}));
  Terms total;
  for (int column = 0; column < members.columns; ++column)
    keep_if_any(total, column_of(plan, members, column).total_everywhere(of_row));
  plan.lane(plan.self()).add({.range = plan.whole(), .from = flows_of(total), .keep = true});
}

}  // namespace

bool sums_by_segments(const PlanContext& context, const Problem& problem) {
  if (problem.collective != Collective::allreduce || problem.bytes > kMostBytes) return false;
  const Rectangle box(context);
  const Shape& shape = context.shape();
  const auto suits = [&](int side, int whole) {
    return side <= 2 || (shape.wrap && side == whole);
  };
  const auto is_inside = [&](NodeId node) {
    return shape.column(node) >= box.left && shape.column(node) < box.left + box.columns;
  };
  return suits(box.rows, shape.rows) && suits(box.columns, shape.columns) &&
         box.rows * box.columns == std::ssize(context.members()) &&
         std::ranges::all_of(context.members(), is_inside);
}

void sum_by_segments(Plan& plan) {
  const bool has_rounds =
      plan.context().topology().prefers_rounds() && Rectangle(plan.context()).is_small();
  const Problem& problem = plan.problem();
  !problem.is_custom && (problem.is_in_batch || has_rounds) ? sum_in_one_crossing(plan)
                                                            : sum_to_hub(plan);
}

}  // namespace gridcast::plan
