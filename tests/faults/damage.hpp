// The tester's own account of the faults so far, and so of whom the promises still protect.
#pragma once

#include <algorithm>
#include <set>

#include "grid/map.hpp"

namespace gridcast::faults {

class Damage {
 public:
  explicit Damage(const Map& first_map);

  // A node is away while it is dead, or in a pause that may outlast the timeout.
  void set_away(NodeId node, bool away);
  void set_cut(Link link, bool cut);
  // Returns the nodes that have dropped out of the main part of the grid since the last call.
  std::vector<NodeId> reassess();

  bool is_cut(Link link) const { return cuts_.contains(std::minmax(link.first, link.second)); }
  bool is_repaired() const { return away_.empty() && cuts_.empty(); }
  bool in_main_part(NodeId node) const { return main_part_.contains(node); }
  bool never_out(NodeId node) const { return never_out_.contains(node); }
  // The nodes at and beyond the link's second end. Empty if there is another way to them.
  std::set<NodeId> only_reached_over(Link link) const;
  // Those that were never out are a majority of the first map, and so of every map.
  bool majority_survives() const { return 2 * never_out_.size() > first_map_.live_count(); }

 private:
  std::set<NodeId> part_around(NodeId start) const;

  Map first_map_;
  std::set<NodeId> away_;
  std::set<Link> cuts_;
  std::set<NodeId> main_part_;
  std::set<NodeId> never_out_;
};

}  // namespace gridcast::faults
