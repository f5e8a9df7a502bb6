// Spanning trees that take in whole rows, so that little goes from one row to the next.
//
// Each tree is a comb. Its trunk runs along one column, and its teeth are the rows:
//
//     o <- o <- O -> o -> o      A whole row of a torus is a ring, and the tree goes once round it.
//               ^                Any other row is a line, or several, and the tree goes both ways.
//     o <- o <- O -> O    x      Each line is entered once. So a machine that holds a row takes in
//               v                the vector once for each piece that the row is in, which is the
//     o <- o <- O    x    o      least that any schedule can do.
//               v         ^
//     o <- o <- O -> O -> O      Every edge joins neighbours, so the combs need no routers.
//
// With one comb for each of c columns, a port on a ring sends the vector once. A port on a line
// sends 2/c more, since it is a fork of one comb.
#pragma once

#include "plan/patterns/combs/packer.hpp"

namespace gridcast::plan {

class Combs : public Packing {
 public:
  Combs(const Map& map, const CombOptions& options);

  std::size_t columns_per_trunk() const { return columns_per_trunk_; }
  std::size_t longest_tooth() const { return longest_tooth_; }  // In hops.
  // Whether a link of some row carries at least a quarter of the combs each way, as the middle of a
  // line does. A ring on which a comb or two go backwards still behaves as a ring.
  bool has_lines() const { return has_lines_; }

  // A trunk joins the origin to every row. The rest of its comb is teeth.
  TreeSet trunks_at(NodeId node) const { return trunks_[index(node)]; }
  std::size_t hops_to_trunk(std::size_t tree, NodeId node) const {
    return hops_to_trunk_[index(node) * trees() + tree];
  }
  // The most teeth that go from this node toward their trunks that way, and have equally far to go.
  std::size_t abreast(NodeId node, Direction way) const { return abreast_[link_index(node, way)]; }

 private:
  Combs(const Map& map, const OrientedGrid& frame, PackedCombs packed);

  void mark_trunk(const Map& map, const OrientedGrid& frame, std::size_t tree, int home);
  void measure_teeth(std::size_t tree, const std::vector<CombRun>& runs);
  std::size_t count_abreast(NodeId node, Direction way) const;

  std::size_t columns_per_trunk_ = 1;
  std::size_t longest_tooth_ = 0;
  bool has_lines_ = false;
  std::vector<TreeSet> trunks_;               // By node.
  std::vector<std::uint16_t> hops_to_trunk_;  // By node, and then by tree.
  std::vector<std::uint8_t> abreast_;         // By link_index.
};

}  // namespace gridcast::plan
