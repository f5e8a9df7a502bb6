// Two trees with one root, which carry the even and the odd pieces of a vector at once.
#pragma once

#include <array>

#include "plan/cost.hpp"
#include "plan/patterns/torus.hpp"
#include "plan/patterns/tree.hpp"

namespace gridcast::plan {

// A torus as one of the two trees sees it. The other sees its transpose.
struct TorusView {
  Torus torus;
  bool transposed = false;

  std::size_t length() const { return transposed ? torus.height() : torus.width(); }
  std::size_t breadth() const { return transposed ? torus.width() : torus.height(); }
  NodeId at(std::size_t along, std::size_t across) const {
    return transposed ? torus.at(along, across) : torus.at(across, along);
  }
};

// No node may have more than two children in both trees together, or its port would carry over n.
class TreePair {
 public:
  TreePair(const PlanContext& context, NodeId root, Edges (*lay_tree)(const TorusView&));

  void write(Plan& plan) const;  // A broadcast or a reduce.

 private:
  std::size_t depth(std::size_t tree, NodeId node) const;

  NodeId root_;
  std::array<Edges, 2> trees_;
  std::array<std::vector<NodeId>, 2> parents_;
};

// For trees of this height.
Cost tree_pair_cost(const Problem& problem, std::size_t height);

}  // namespace gridcast::plan
