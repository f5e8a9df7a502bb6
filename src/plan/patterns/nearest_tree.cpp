#include "plan/patterns/nearest_tree.hpp"

#include <algorithm>

#include "grid/paths.hpp"

namespace gridcast::plan {
namespace {

// A node may be in two pipelines along one tree, and reads from its parent as well.
constexpr std::size_t kBytesForChildren = kMaxWindowBytes / 2;

// Consecutive blocks of the local node's subtree. A leg with no flow is the node's own block.
struct Leg {
  Range range;
  std::optional<Flow> child;
};

std::vector<Leg> legs_of(const Plan& plan, const NearestTree& tree, const TreeFlows& fork,
                         const std::vector<NodeId>& order, const std::vector<Range>& blocks) {
  if (fork.children.empty()) return {{blocks[plan.context().place(plan.self())]}};
  std::vector<std::optional<Flow>> through(plan.context().shape().size());
  auto next_child = fork.children.begin();
  for (const Edge& edge : tree.edges) {
    through[index(edge.child)] =
        plan.shows(edge.parent) ? *next_child++ : through[index(edge.parent)];
  }
  std::vector<Leg> legs;
  for (const NodeId member : order) {
    const std::optional<Flow> child = through[index(member)];
    if (!child && !plan.shows(member)) continue;
    const Range block = blocks[plan.context().place(member)];
    // Only the root needs to know where the bytes that pass belong.
    if (fork.parent && child && !legs.empty() && legs.back().child == child) {
      legs.back().range = {0, legs.back().range.size + block.size};
    } else {
      legs.push_back({block, child});
    }
  }
  return legs;
}

// The root of a scatter or a gather serves its children in a fixed order. So it stands idle as soon
// as one of them has used up its window, whichever node below that child has stopped. A higher
// tree has more that can stop, and so gets deeper windows.
std::size_t window_for_blocks(const Plan& plan, const NearestTree& tree) {
  constexpr std::size_t kDeepestWindow = 32;
  const Collective collective = plan.problem().collective;
  if (collective != Collective::scatter && collective != Collective::gather) return tree.window();
  const std::size_t recv_channels =
      collective == Collective::gather ? std::max<std::size_t>(tree.widest, 1) : 1;
  const std::size_t most = kBytesForChildren / (recv_channels * plan.packet_bytes());
  return std::max(tree.window(), std::min({tree.height, most, kDeepestWindow}));
}

// By node: the bytes of its own block and of all those below it.
std::vector<std::size_t> bytes_below(const Plan& plan, const NearestTree& tree,
                                     const std::vector<Range>& blocks) {
  std::vector<std::size_t> below(plan.context().shape().size());
  for (auto edge = tree.edges.rbegin(); edge != tree.edges.rend(); ++edge) {
    below[index(edge->child)] += blocks[plan.context().place(edge->child)].size;
    below[index(edge->parent)] += below[index(edge->child)];
  }
  return below;
}

}  // namespace

NearestTree::NearestTree(const PlanContext& context, NodeId root) : root(root), order{root} {
  const Paths paths(context.own_map(), root);
  std::vector<NodeId> above(context.shape().size(), root);
  std::vector<std::size_t> children(context.shape().size());
  edges.reserve(context.members().size());
  for (const NodeId node : paths.order()) {
    if (node == root) continue;
    const NodeId before = paths.parent(node);
    const NodeId parent = context.is_member(before) ? before : above[index(before)];
    above[index(node)] = parent;
    if (!context.is_member(node)) continue;
    edges.push_back({parent, node});
    order.push_back(node);
    height = paths.distance(node);
    widest = std::max(widest, ++children[index(parent)]);
  }
}

std::size_t NearestTree::window() const { return widest <= 4 ? Plan::kWindowPackets : 4; }

std::size_t NearestTree::largest_packet() const {
  return kBytesForChildren / (window() * std::max<std::size_t>(widest, 1));
}

void gather_along(Plan& plan, Plan::LaneWriter& lane, const NearestTree& tree,
                  std::optional<std::size_t> window) {
  const TreeFlows up = flows_up(plan, tree.edges, bytes_below(plan, tree, plan.problem().blocks),
                                window.value_or(window_for_blocks(plan, tree)));
  const Flows to = up.parent ? Flows{*up.parent} : Flows{};
  for (const Leg& leg : legs_of(plan, tree, up, tree.order, plan.problem().blocks)) {
    lane.add({.range = leg.range,
              .from = {leg.child.value_or(Flow::input)},
              .to = to,
              .keep = !up.parent});
  }
}

void scatter_along(Plan& plan, Plan::LaneWriter& lane, const NearestTree& tree,
                   const std::vector<NodeId>& order, const std::vector<Range>& blocks,
                   const Flows& sources) {
  const TreeFlows down =
      flows_down(plan, tree.edges, bytes_below(plan, tree, blocks), window_for_blocks(plan, tree));
  const Flows from = down.parent ? Flows{*down.parent} : sources;
  for (const Leg& leg : legs_of(plan, tree, down, order, blocks)) {
    lane.add({.range = leg.range,
              .from = from,
              .to = leg.child ? Flows{*leg.child} : Flows{},
              .keep = !leg.child});
  }
}

std::vector<NodeId> farthest_first(const NearestTree& tree) {
  return {tree.order.rbegin(), tree.order.rend()};
}

}  // namespace gridcast::plan
