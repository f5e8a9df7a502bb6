// Spanning trees over the links between neighbours, laid so that they load all ports alike.
//
// Each tree carries an equal share of a vector. Whether that share goes up the tree and down again,
// or spreads from one node, it costs a port one share for each of the node's links in the tree (one
// less, if it only goes one way). A tree has two links a node on average, but a shallow one has
// many leaves and many forks. So a node that forks in one tree must be a leaf of another.
//
// Only integers are used, so every node finds the same trees.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "plan/adjacency_table.hpp"

namespace gridcast::plan {

using TreeSet = std::uint32_t;  // Bit t stands for tree t.
inline constexpr std::size_t kMostTrees = 32;
constexpr bool holds(TreeSet trees, std::size_t tree) { return (trees >> tree & 1U) != 0; }

// Where each tree starts to grow.
std::vector<NodeId> spread_origins(const std::vector<NodeId>& nodes, std::size_t trees);

class Packing {
 public:
  // Over the live nodes of a connected map. With a `root`, every tree starts there. Without, each
  // starts at a node of its own, which follows from the live nodes alone, whatever is cut.
  Packing(const Map& map, std::size_t trees, std::optional<NodeId> root);
  // Of trees that were laid some other way. `parents` goes by link_index (see to_parent). With a
  // `root`, that is every tree's origin.
  Packing(AdjacencyTable adjacency, std::vector<NodeId> origins, std::vector<TreeSet> parents,
          std::size_t height, std::optional<NodeId> root);

  const AdjacencyTable& adjacency() const { return adjacency_; }
  std::size_t trees() const { return origins_.size(); }
  NodeId origin(std::size_t tree) const { return origins_[tree]; }

  // The trees in which the node's neighbour that way is its parent, or its child.
  TreeSet to_parent(NodeId node, Direction way) const { return parents_[link_index(node, way)]; }
  TreeSet to_child(NodeId node, Direction way) const { return children_[link_index(node, way)]; }
  std::optional<Direction> parent(std::size_t tree, NodeId node) const;
  // The way from `node` to the child whose subtree holds `other`, if there is one.
  std::optional<Direction> toward(std::size_t tree, NodeId node, NodeId other) const;

  // Of the highest tree.
  std::size_t height() const { return height_; }
  // The most links that any node has in all trees together. A root counts one more in each, since
  // it is the one node that sends on, or takes in from, all of its links.
  std::size_t most_links() const { return most_links_; }

 private:
  void find_children();
  void measure_height();
  void turn_toward(std::size_t tree, NodeId root);

  AdjacencyTable adjacency_;
  std::vector<NodeId> origins_;
  std::vector<TreeSet> parents_;   // By link_index.
  std::vector<TreeSet> children_;  // The same, seen from the other end.
  std::size_t height_ = 0;
  std::size_t most_links_ = 0;
};

}  // namespace gridcast::plan
