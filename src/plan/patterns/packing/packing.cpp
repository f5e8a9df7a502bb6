// 1. Each tree grows from its origin, nearly breadth first. A node that has more links than its due
//    takes children late, so its neighbours are often reached another way. That trades depth for
//    load as Prim-Dijkstra trees trade it for length (Alpert, Hu, Huang, Kahng and Karger, 1995).
// 2. A child may then swap its parent for any neighbour that is nearer the origin than itself,
// which
//    makes no cycle and deepens no tree. Chains of swaps move links from the busiest nodes to idle
//    ones, until none is left to make: an optimal semi-matching (Harvey, Ladner, Lovász and Tamir,
//    2003). A link's trees are one word, so a search costs the same however many trees there are.
// 3. A root is kept a leaf if it can be, and the path from each origin to it is then turned round.
#include "plan/patterns/packing/packing.hpp"

#include <algorithm>
#include <bit>

#include "base/invariant.hpp"

namespace gridcast::plan {
namespace {

// The detour that a tree makes rather than give a node one more link beyond its due.
constexpr int kHopsForEachExtraLink = 4;
constexpr int kMostExtraLinksCounted = 16;
constexpr int kUnreached = -1;

// Nodes by a small priority, the latest first among equals. A node is in it at most once.
class BucketQueue {
 public:
  BucketQueue(std::size_t nodes, std::size_t priorities)
      : first_(priorities, kNone), next_(nodes) {}

  void push(NodeId node, std::size_t priority) {
    next_[index(node)] = std::exchange(first_[priority], node);
    least_ = std::min(least_, priority);
    ++size_;
  }
  bool empty() const { return size_ == 0; }
  NodeId pop() {
    while (first_[least_] == kNone) ++least_;
    --size_;
    return std::exchange(first_[least_], next_[index(first_[least_])]);
  }

 private:
  static constexpr NodeId kNone{UINT32_MAX};

  std::vector<NodeId> first_;
  std::vector<NodeId> next_;
  std::size_t least_ = 0;
  std::size_t size_ = 0;
};

class Packer {
 public:
  Packer(const AdjacencyTable& adjacency, const std::vector<NodeId>& nodes,
         std::vector<TreeSet>& parents)
      : adjacency_(adjacency),
        nodes_(nodes),
        parents_(parents),
        nearer_(adjacency.links()),
        links_(adjacency.shape().size()),
        hops_(adjacency.shape().size()),
        queue_(hops_.size(), nodes.size() + kHopsForEachExtraLink * kMostExtraLinksCounted) {}

  void handicap(NodeId node, int links) { links_[index(node)] += links; }
  int most_links() const { return std::ranges::max(links_); }

  void grow(std::size_t tree, NodeId origin) {
    const TreeSet bit = TreeSet{1} << tree;
    const int due = 2 * static_cast<int>(tree) + 1;
    const auto enqueue = [&](NodeId node) {
      const int extra = std::clamp(links_[index(node)] - due, 0, kMostExtraLinksCounted);
      queue_.push(node, hops_[index(node)] + kHopsForEachExtraLink * extra);
    };
    std::ranges::fill(hops_, kUnreached);
    hops_[index(origin)] = 0;
    enqueue(origin);
    while (!queue_.empty()) {
      const NodeId node = queue_.pop();
      unsigned open = 0;
      for (const Direction way : kDirections) {
        open |= static_cast<unsigned>(hops_[index(adjacency_.head(node, way))] == kUnreached)
                << index(way);
      }
      if (open == 0) continue;
      // Trees prefer the four directions in turn, so that they use the links evenly too.
      const Direction way =
          kDirections[(std::countr_zero((open * 0x11U) >> (tree % 4)) + tree) % 4];
      const NodeId child = adjacency_.head(node, way);
      hops_[index(child)] = hops_[index(node)] + 1;
      parents_[link_index(child, opposite(way))] |= bit;
      ++links_[index(node)];
      ++links_[index(child)];
      enqueue(child);
      if (!std::has_single_bit(open)) enqueue(node);
    }
    for (const NodeId node : nodes_) {
      for (const Direction way : kDirections) {
        const bool is_nearer = hops_[index(adjacency_.head(node, way))] < hops_[index(node)];
        nearer_[link_index(node, way)] |= static_cast<TreeSet>(is_nearer) << tree;
      }
    }
  }

  // Where the busiest nodes cannot get down to `limit`, it is raised.
  void balance(int limit) {
    while (most_links() > limit) {
      const std::vector<NodeId> order = nearest_to_idle_first(limit);
      const auto is_over = [&](NodeId node) { return links_[index(node)] > limit; };
      const auto busy = std::ranges::count_if(nodes_, is_over);
      if (std::ranges::count_if(order, is_over) < busy) ++limit;
      for (auto node = order.rbegin(); node != order.rend(); ++node) {
        if (is_over(*node)) shed(*node, limit);
      }
    }
  }

 private:
  // The nodes that a chain of swaps joins to one with links to spare. Leaves its length in hops_.
  std::vector<NodeId> nearest_to_idle_first(int limit) {
    std::vector<NodeId> order;
    order.reserve(nodes_.size());
    std::ranges::fill(hops_, kUnreached);
    const auto reach = [&](NodeId node, int swaps) {
      hops_[index(node)] = swaps;
      order.push_back(node);
    };
    for (const NodeId node : nodes_) {
      if (links_[index(node)] < limit) reach(node, 0);
    }
    for (std::size_t next = 0; next < order.size() && order.size() < nodes_.size(); ++next) {
      const NodeId taker = order[next];
      for (const Direction way : kDirections) {
        const NodeId child = adjacency_.head(taker, way);
        const TreeSet allowed = child == taker ? 0 : nearer_[link_index(child, opposite(way))];
        for (const Direction up : kDirections) {
          const NodeId giver = adjacency_.head(child, up);
          if (hops_[index(giver)] == kUnreached &&
              (parents_[link_index(child, up)] & allowed) != 0) {
            reach(giver, hops_[index(taker)] + 1);
          }
        }
      }
    }
    return order;
  }

  // Hands children to nodes that are one swap nearer to an idle one.
  void shed(NodeId giver, int limit) {
    for (const Direction way : kDirections) {
      const NodeId child = adjacency_.head(giver, way);
      if (child == giver) continue;
      TreeSet& held = parents_[link_index(child, opposite(way))];
      for (const Direction up : kDirections) {
        const NodeId taker = adjacency_.head(child, up);
        if (hops_[index(giver)] == 0 || hops_[index(taker)] != hops_[index(giver)] - 1) continue;
        while (links_[index(giver)] > limit && (held & nearer_[link_index(child, up)]) != 0) {
          const TreeSet tree = std::bit_floor(held & nearer_[link_index(child, up)]);
          held ^= tree;
          parents_[link_index(child, up)] |= tree;
          --links_[index(giver)];
          ++links_[index(taker)];
        }
      }
    }
  }

  const AdjacencyTable& adjacency_;
  const std::vector<NodeId>& nodes_;
  std::vector<TreeSet>& parents_;
  std::vector<TreeSet> nearer_;  // By link: the trees in which its head is nearer the origin.
  std::vector<int> links_;       // By node, in all trees so far.
  std::vector<int> hops_;        // By node, for the search in hand.
  BucketQueue queue_;
};

}  // namespace

// Evenly through the nodes' numbers, and so over the rows. Steps of the golden ratio keep them out
// of each other's columns.
std::vector<NodeId> spread_origins(const std::vector<NodeId>& nodes, std::size_t trees) {
  constexpr std::size_t kWhole = 987;
  constexpr std::size_t kGolden = 610;
  std::vector<NodeId> origins;
  origins.reserve(trees);
  for (std::size_t tree = 0; tree < trees; ++tree) {
    const std::size_t place = tree * kWhole + (tree + 1) * kGolden % kWhole;
    origins.push_back(nodes[place * nodes.size() / (trees * kWhole)]);
  }
  return origins;
}

Packing::Packing(const Map& map, std::size_t trees, std::optional<NodeId> root)
    : adjacency_(map), parents_(adjacency_.links()) {
  GRIDCAST_ASSERT(trees <= kMostTrees);
  const std::vector<NodeId> nodes = map.live_nodes();
  origins_ = spread_origins(nodes, trees);
  Packer packer(adjacency_, nodes, parents_);
  if (root) packer.handicap(*root, static_cast<int>(trees));
  for (std::size_t tree = 0; tree < trees; ++tree) packer.grow(tree, origins_[tree]);
  packer.balance(2 * static_cast<int>(trees));
  most_links_ = packer.most_links();
  for (std::size_t tree = 0; root && tree < trees; ++tree) turn_toward(tree, *root);
  find_children();
  measure_height();
}

Packing::Packing(AdjacencyTable adjacency, std::vector<NodeId> origins,
                 std::vector<TreeSet> parents, std::size_t height, std::optional<NodeId> root)
    : adjacency_(std::move(adjacency)),
      origins_(std::move(origins)),
      parents_(std::move(parents)),
      height_(height) {
  find_children();
  for (std::size_t number = 0; number < adjacency_.shape().size(); ++number) {
    const NodeId node = node_id(number);
    std::size_t links = node == root ? trees() : 0;
    for (const Direction way : kDirections)
      links += std::popcount(to_parent(node, way) | to_child(node, way));
    most_links_ = std::max(most_links_, links);
  }
}

void Packing::find_children() {
  children_.resize(parents_.size());
  for (std::size_t link = 0; link < parents_.size(); ++link) {
    const NodeId parent = adjacency_.head(tail_of(link), direction_of(link));
    children_[link_index(parent, opposite(direction_of(link)))] |= parents_[link];
  }
}

// All trees at once, a level at a time. Each node holds the trees in which it is on that level.
void Packing::measure_height() {
  std::vector<TreeSet> level(adjacency_.shape().size());
  std::vector<TreeSet> below(level.size());
  std::vector<NodeId> nodes;
  for (std::size_t tree = 0; tree < trees(); ++tree) {
    if (level[index(origin(tree))] == 0) nodes.push_back(origin(tree));
    level[index(origin(tree))] |= TreeSet{1} << tree;
  }
  for (std::vector<NodeId> next;; ++height_) {
    next.resize(nodes.size() * kDirections.size());
    std::size_t count = 0;
    for (const NodeId node : nodes) {
      const TreeSet here = std::exchange(level[index(node)], 0);
      for (const Direction way : kDirections) {
        const NodeId child = next[count] = adjacency_.head(node, way);
        const TreeSet arriving = here & to_child(node, way);
        count += static_cast<std::size_t>(below[index(child)] == 0) & (arriving != 0 ? 1U : 0U);
        below[index(child)] |= arriving;
      }
    }
    if (count == 0) return;
    next.resize(count);
    nodes.swap(next);
    level.swap(below);
  }
}

void Packing::turn_toward(std::size_t tree, NodeId root) {
  const TreeSet bit = TreeSet{1} << tree;
  NodeId node = root;
  for (std::optional<Direction> up = parent(tree, node); up;) {
    parents_[link_index(node, *up)] ^= bit;
    node = adjacency_.head(node, *up);
    const Direction back = opposite(*up);
    up = parent(tree, node);
    parents_[link_index(node, back)] |= bit;
  }
  origins_[tree] = root;
}

std::optional<Direction> Packing::parent(std::size_t tree, NodeId node) const {
  for (const Direction way : kDirections) {
    if (holds(to_parent(node, way), tree)) return way;
  }
  return std::nullopt;
}

std::optional<Direction> Packing::toward(std::size_t tree, NodeId node, NodeId other) const {
  while (const std::optional<Direction> up = parent(tree, other)) {
    other = adjacency_.head(other, *up);
    if (other == node) return opposite(*up);
  }
  return std::nullopt;
}

}  // namespace gridcast::plan
