#include "plan/exchange/spread_routes.hpp"

#include <limits>
#include <queue>
#include <ranges>

#include "plan/steps.hpp"

namespace gridcast::plan {
namespace {

constexpr int kPasses = 3;
constexpr double kHopsToFillLink = 16;
constexpr int kSquarings = 3;

}  // namespace

SpreadRoutes::SpreadRoutes(const Map& map, const std::vector<NodeId>& members)
    : map_(map), adjacency_(map), trees_(map.shape().size()), load_(adjacency_.links()) {
  for (int pass = 0; pass < kPasses; ++pass) {
    for (const NodeId source : members) {
      Tree& tree = trees_[index(source)];
      const int fullest = std::max(std::ranges::max(load_), static_cast<int>(members.size()));
      add(tree, -1);
      tree = cheapest_tree(source, members, fullest);
      add(tree, 1);
    }
  }
}

// Dijkstra's search. Prices only multiply and add, which rounds alike on every node.
SpreadRoutes::Tree SpreadRoutes::cheapest_tree(NodeId source, const std::vector<NodeId>& members,
                                               double full) const {
  const std::size_t nodes = trees_.size();
  take_steps(load_.size());
  Tree tree{std::vector<Direction>(nodes), std::vector<int>(nodes)};
  std::vector<double> prices(nodes, std::numeric_limits<double>::infinity());
  std::vector<NodeId> reached;
  using Offer = std::pair<double, NodeId>;
  std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers;
  for (offers.emplace(prices[index(source)] = 0, source); !offers.empty();) {
    const auto [price, node] = offers.top();
    offers.pop();
    if (price > prices[index(node)]) continue;
    reached.push_back(node);
    for (const Direction hop : kDirections) {
      double strain = load_[link_index(node, hop)] / full;
      for (int i = 0; i < kSquarings; ++i) strain *= strain;
      const double next = price + 1 + kHopsToFillLink * strain;
      const NodeId head = adjacency_.head(node, hop);
      if (next >= prices[index(head)]) continue;
      tree.way_back[index(head)] = opposite(hop);
      offers.emplace(prices[index(head)] = next, head);
    }
  }
  for (const NodeId member : members) tree.routes[index(member)] = 1;
  for (const NodeId node : reached | std::views::drop(1) | std::views::reverse)
    tree.routes[index(adjacency_.head(node, tree.way_back[index(node)]))] +=
        tree.routes[index(node)];
  tree.routes[index(source)] = 0;
  return tree;
}

void SpreadRoutes::add(const Tree& tree, int times) {
  for (std::size_t node = 0; node < tree.routes.size(); ++node) {
    const Direction back = tree.way_back[node];
    load_[link_index(adjacency_.head(node_id(node), back), opposite(back))] +=
        times * tree.routes[node];
  }
}

Route SpreadRoutes::route(NodeId from, NodeId to) const {
  Route back;
  while (to != from) {
    const Direction hop = trees_[index(from)].way_back[index(to)];
    back.append(hop);
    to = adjacency_.head(to, hop);
  }
  return back.reversed();
}

}  // namespace gridcast::plan
