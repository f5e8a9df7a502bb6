// Who keeps the copy of whose checkpoint.
//
// A node's *partner* is in another row, in another column and on another machine, so no one of
// those takes a checkpoint and its copy together. Nor does the loss of one cut off the other, or
// both (cut_offs.hpp). Where the grid has no such node, it shares as little as can be. It is in
// another rack too, if that costs none of those, and then on another machine of a given placement.
// Each node is the partner of one other, so that all ports carry the same load.
//
// 1. Each home takes the home diagonally after it, or as many rows or columns on as it takes to
//    leave its machine. On a ring that is a shift, and on a line neighbours trade places:
//
//        ring: 0 > 1 > 2 > 3 > 4 > 0        line: 0 <> 1,  2 <> 3
//
//    A line of five or more can lose nearly half of its length at once, so there the shift is by
//    that much. Each of those images must cross the line's middle, whoever keeps it.
//    Where a machine has several rows, its upper half sends north and its lower half south, which
//    halves the way and so the load on a link. Likewise for columns.
//    A shift leaves the links west and north idle. So on a torus with four ports, the columns are
//    shifted south and north by turns, and then the rows west and east. With even sides that loads
//    all links alike. A mesh can gain nothing: its first row's images must all leave by one link
//    each.
// 2. A choice is dropped if the nodes that now hold the two ranks share too much.
// 3. Those left over get the nearest partner, by the shortest chain of others that give way: an
//    augmenting path, as in any bipartite matching. If there is none, they try again without
//    the wishes that guard against no loss that the job outlives. Only then does a node keep two
//    copies, as it must if one loss takes most of the ranks.
// 4. If no one partner is safe from every loss, there is a second (second_partners.hpp).
#pragma once

#include "grid/cut_offs.hpp"
#include "grid/rank_table.hpp"

namespace gridcast {

// What fails together, besides rows and columns.
struct FailureDomains {
  FailureDomains(Placement on = {}) : machines(std::move(on)) {}

  Placement machines;
  Placement racks;
  Placement planned;  // The machines that plans are made for, which need not be true.
  std::vector<NodeId> dead;
  std::vector<Link> cuts;
  // Checkpoints on disk outlive the job, so they also avoid a machine that no job outlives.
  bool has_disks = false;
  bool may_keep_needed_nodes = false;  // See needed_nodes.hpp.
};

// How bad it would be for two nodes to hold the only copies of an image, where 0 is not at all.
class Overlap {
 public:
  // So many of its lowest bits are only wishes, which are worth no further copy in memory.
  static constexpr int kWishes = 7;

  Overlap(const RankTable& ranks, const FailureDomains& domains);
  int operator()(NodeId one, NodeId other) const { return between(one, other, true); }
  // Groups of positions in `nodes`. Any loss cuts off all of a *region*, or none. There are few.
  std::vector<std::vector<std::size_t>> regions(std::span<const NodeId> nodes) const;
  // No two nodes of these nodes' regions overlap less.
  int of_regions(NodeId one, NodeId other) const { return between(one, other, false); }
  int without_wishes(NodeId one, NodeId other) const { return (*this)(one, other) >> kWishes; }
  // How many losses take all these nodes, of those that the job may outlive. Racks' come second.
  std::pair<int, int> losses_of(std::span<const NodeId> nodes,
                                Aftermath at_least = Aftermath::may_go_on) const;

 private:
  Overlap(const FailureDomains& domains, const Map& map, bool with_halves);
  int between(NodeId one, NodeId other, bool with_places) const;
  // By node: its machine or rack, or a number of its own if that is not to be avoided.
  static std::vector<std::size_t> groups(const Shape& shape, const Placement& placement,
                                         bool avoids_large_ones);

  Shape shape_;
  bool has_disks_;
  std::vector<std::size_t> machines_, racks_, planned_;
  CutOffs cut_offs_, cut_offs_by_racks_;
};

// By rank. A rank's partner is in the same slot. With only one node, it is the rank itself.
std::vector<Rank> choose_partners(const RankTable& ranks, const Overlap& overlap,
                                  std::size_t ports = 1);
inline std::vector<Rank> choose_partners(const RankTable& ranks, const FailureDomains& domains,
                                         std::size_t ports = 1) {
  return choose_partners(ranks, Overlap(ranks, domains), ports);
}

struct DiskCopy {
  Rank of = 0;
  Rank writer = 0;
};

// If no job outlives a machine that has most of the ranks, partners do not avoid it, which would
// pile copies in the few others' memory. Those only write them to their disks. Ascending by `of`.
std::vector<DiskCopy> choose_disk_copies(const RankTable& ranks, const FailureDomains& domains);

}  // namespace gridcast
