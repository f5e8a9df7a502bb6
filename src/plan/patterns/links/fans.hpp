// The ways that a scatter's blocks take from the root, and a gather's to it.
//
// The other members' blocks are cut into twelve equal shares, so that the root's links can take the
// same number each, however many it has. Every share has a tree of the cheapest paths to its
// owners, in which a link costs more the more the earlier shares have put on it. So a block that is
// much of the vector reaches its owner by all of its links, too.
#pragma once

#include "plan/patterns/links/forest.hpp"

namespace gridcast::plan::links {

struct Fans {
  static constexpr std::size_t kShares = 12;

  struct Piece {
    Member owner = 0;
    Range range;
  };

  Fans(const MemberGraph& graph, Member root, const Problem& problem);

  Forest forest;                           // Its trees reach only their shares' owners.
  std::vector<std::vector<Piece>> pieces;  // By share, the nearest first.
  std::vector<std::vector<std::size_t>>
      below;  // By share and member: its bytes, and its subtree's.
};

}  // namespace gridcast::plan::links
