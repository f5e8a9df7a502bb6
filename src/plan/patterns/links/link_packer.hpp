// Spanning trees, laid so that the fullest link carries as few of them as it can.
//
// Each tree takes an equal share of a vector. k links can carry k trees from one root if no k - 1
// links part the graph (Edmonds, 1973), and a torus has the links for two trees that are used both
// ways (Nash-Williams, 1961). But the trees of those proofs may be as deep as the graph is large.
// So these start as shallow as can be, and are changed no more than the links require.
//
// It is all in whole numbers, but for products of shares, so every node finds the same trees.
#pragma once

#include <span>

#include "plan/patterns/links/member_graph.hpp"
#include "plan/patterns/packing/packing.hpp"

namespace gridcast::plan::links {

inline constexpr Arc kNoArc = UINT32_MAX;

struct Trees {
  // By tree, and then by member: the arc to its parent. An origin has kNoArc.
  std::vector<std::vector<Arc>> parents;
  // What the fullest link takes, counted in trees at the full rate.
  double fullest = 0;
};

// All from one root, for bytes that go one way along them.
Trees pack_from_root(const MemberGraph& graph, std::size_t trees, Member root);
// The same from origins that are spread over the members. By arc, `others` may give how many trees'
// worth already comes in by it.
Trees pack_one_way(const MemberGraph& graph, std::size_t trees, std::vector<int> others = {});
// The same for trees whose bytes start at these members, of which one may have many trees.
Trees pack_from_each(const MemberGraph& graph, std::span<const Member> roots);
// Where pack_one_way() starts each tree.
std::vector<Member> origins_of(const MemberGraph& graph, std::size_t trees);
// From the same origins, for bytes that go up each tree and come down it again.
Trees pack_both_ways(const MemberGraph& graph, std::size_t trees);
// What its fullest link must take, by counting alone, if no link is slow.
double fewest_both_ways(const MemberGraph& graph, std::size_t trees);

}  // namespace gridcast::plan::links
