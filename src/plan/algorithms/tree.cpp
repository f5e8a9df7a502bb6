// Recursive halving (Barnett, Payne, van de Geijn and Watts, "Broadcasting on meshes with wormhole
// routing", 1996): halve the members, send into the other half, and recurse in both. A far send
// crosses the sender's own half, which waits until it has passed. It takes log p times n/B.
#include "plan/patterns/tree.hpp"

#include <algorithm>
#include <bit>

#include "plan/algorithm.hpp"
#include "plan/patterns/walk.hpp"

namespace gridcast::plan {
namespace {

Route column_then_row(const Shape& shape, NodeId from, NodeId to) {
  const int south = shape.row(to) - shape.row(from);
  const int east = shape.column(to) - shape.column(from);
  Route route(south > 0 ? Direction::south : Direction::north, std::abs(south));
  route.append(east > 0 ? Direction::east : Direction::west, std::abs(east));
  return route;
}

// Each send goes to the near end of the other half, so sends in separate halves never head toward
// each other. On a whole grid their routes then share no link (McKinley, Xu, Esfahanian and Ni,
// 1994). On a damaged one, a depth-first walk gives the order and the routes.
class Halving {
 public:
  Halving(const PlanContext& context, NodeId root) : shape_(context.shape()) {
    if (!context.map().is_whole()) walk_.emplace(context, root);
    order_ = walk_ ? walk_->order() : context.members();
    halve(0, order_.size(), std::ranges::find(order_, root) - order_.begin());
  }

  const Edges& edges() const { return edges_; }

 private:
  void halve(std::size_t begin, std::size_t end, std::size_t holder) {
    if (end - begin < 2) return;
    const std::size_t middle = (begin + end) / 2;
    const std::size_t receiver = holder < middle ? middle : middle - 1;
    const NodeId from = order_[holder];
    const NodeId to = order_[receiver];
    edges_.push_back(
        {from, to, walk_ ? walk_->route(from, to) : column_then_row(shape_, from, to)});
    halve(begin, middle, std::min(holder, receiver));
    halve(middle, end, std::max(holder, receiver));
  }

  Shape shape_;
  std::optional<Walk> walk_;
  std::vector<NodeId> order_;
  Edges edges_;
};

// Every send is acknowledged over its whole route. Relays pass it on packet by packet.
std::optional<Cost> cost(const PlanContext& context, const Problem& problem) {
  const std::size_t members = context.members().size();
  const auto rounds = static_cast<double>(std::bit_width(members - 1));
  const Shape& shape = context.shape();
  const double across = context.map().is_whole() ? shape.rows + shape.columns - 2.0 : members - 1.0;
  return Cost{.port_bytes = rounds * static_cast<double>(problem.bytes),
              .depth = context.may_borrow() ? rounds : across,
              .hops = 2 * across,
              .borrows = true};
}

void write(Plan& plan) {
  store_and_forward(plan, plan.context().layout<Halving>(plan.problem().root).edges());
}

}  // namespace

Algorithm tree_algorithm() {
  return {.name = "tree",
          .collectives = {Collective::broadcast},
          .summary = "recursive halving, with links handed over by message",
          .cost = cost,
          .write = write};
}

}  // namespace gridcast::plan
