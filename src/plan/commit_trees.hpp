// The two spanning trees that a communicator's control messages follow. They depend on the map and
// the members, and never on a call's arguments.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "grid/paths.hpp"

namespace gridcast::plan {

// A member's place in a tree of members.
struct Branch {
  std::optional<Route> parent;
  std::vector<Route> children;
  // To its other neighbours that are members. Word that goes to these too reaches each node by the
  // quickest of all ways. It passes a late node by, and goes round a torus if two rows are stalled.
  std::vector<Route> shortcuts;
};

// A node that is no member, and hangs below one in both trees.
struct Leaf {
  NodeId node{};
  NodeId parent{};
  Route to_parent;

  // Below the nearest of these members, which are ascending.
  static Leaf nearest(const Map& map, const std::vector<NodeId>& members, NodeId node);
};

struct Partner {
  NodeId node{};
  Direction link{};
};
using Partners = std::vector<Partner>;  // Of a member, in one round (see engine/rounds.hpp).

// The two rounds in which a ring of four hears from all, by the nodes' places on it.
using TwoPairs = std::array<std::pair<int, int>, 2>;
inline constexpr std::array kPairsOfFour = {TwoPairs{{{0, 1}, {3, 2}}}, TwoPairs{{{0, 3}, {1, 2}}}};

// Calls are counted toward `call_root`, and word that they match spreads back. Who is prepared is
// counted toward `commit_root`. On a torus that is the far side, so the count travels along with
// the word, and four waves take the time of three.
class CommitTrees {
 public:
  CommitTrees(const Map& map, const std::vector<NodeId>& members);

  // A short reduction is quickest, and wakes the fewest nodes, if it follows Paths from here.
  static NodeId call_root(const Map& map, const std::vector<NodeId>& members);

  Branch calls(NodeId member) const { return calls_.branch(map_, member); }
  Branch commits(NodeId member) const { return commits_.branch(map_, member); }
  // Nothing, for all members alike, unless they fill a rectangle with all its links, whose sides
  // are of 2 at most, or rings of 3 or 4.
  std::optional<std::vector<Partners>> rounds(NodeId member) const;

 private:
  // Shortest paths, with the nodes that are not members skipped.
  class Tree {
   public:
    Tree(const Map& map, const std::vector<NodeId>& members, NodeId root);
    Branch branch(const Map& map, NodeId member) const;
    const Paths& paths() const { return paths_; }

   private:
    Paths paths_;
    std::vector<bool> is_member_;
    std::vector<NodeId> above_;  // The nearest member toward the root.
    // Each member's children, as a list in ascending order. The root, being nobody's, ends a list.
    std::vector<NodeId> first_child_;
    std::vector<NodeId> next_sibling_;
  };

  static Tree commit_tree(const Map& map, const std::vector<NodeId>& members, const Tree& calls);

  Map map_;
  Tree calls_;
  Tree commits_;
  std::vector<std::pair<NodeId, std::vector<Partners>>> rounds_;
};

}  // namespace gridcast::plan
