// Two shallow trees over a whole grid, one for each half of a vector, which share most edges.
//
// Most nodes lie on short chains, which belong to both trees and so carry the whole vector. The
// trees branch only at pairs of forks, one fork for each tree. A fork sends its own tree's half
// twice, so it must be a leaf of the other tree. It gets that other half from the last node of a
// chain, whose port has nothing else to send. So no port carries more than the vector.
//
// 1. The grid is cut into combs. A comb's spine is a line of pairs, and its teeth are chains that
//    go out along one row and back along another. Each pair x, y feeds the first node H of a chain
//    and the next pair. The last node Z of the next chain gives x and y the halves that they lack.
//
//      o ← o ← o ← o ← o
//                      ↑
//      x → H → o → o → o
//      ↑   ↑
//      Z → y   o ← o ← o      The chain reaches Z through y's router. The forks reach
//                      ↑      the next pair, x' and y', through one router too.
//      x'→ H → o → o → o
//
// 2. That leaves the first chain of each comb with nobody to serve. So two of its nodes become a
//    pair, and those pairs join the combs in a binary tree. Its edges, the trunks, are long.
// 3. The root is left out of its chain, and feeds the first pair through a deputy near the middle.
//    It then needs only one link of its own, which even a corner has.
//
// A chain takes one link of each node's four. The rest are left for trunks, and for detours.
#pragma once

#include <array>

#include "plan/patterns/tree.hpp"

namespace gridcast::plan::chains {

struct ChainLayout {
  // Every node is a member, and the grid fits.
  ChainLayout(const PlanContext& context, NodeId root);

  Edges chains;                 // In both trees.
  Edges stem;                   // The one from the root to its deputy, in both trees too.
  std::array<Edges, 2> spines;  // By tree: its other edges within a comb.
  std::array<Edges, 2> trunks;  // By tree.
};

bool fits(const Shape& shape);

// Between the root and the node farthest down the trees, at most.
struct Depth {
  std::size_t edges = 0;
  std::size_t forks = 0;
};
Depth depth_of(const Shape& shape);

}  // namespace gridcast::plan::chains
