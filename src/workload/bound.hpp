// The time that no schedule can beat on single-ported nodes, as workloads/FORMAT.md defines it.
#pragma once

#include <map>

#include "workload/call_params.hpp"

namespace gridcast::workload {

class Bound {
 public:
  Bound(Map map, LinkSpeed speed) : map_(std::move(map)), speed_(speed) {}

  // What distances are measured on from now on.
  void set_map(const Map& map);
  // Of a collective. A `compute` is bound by its time.
  double seconds(const CallParams& call);

 private:
  int farthest_hops(const std::vector<NodeId>& nodes, std::optional<NodeId> root);

  Map map_;
  LinkSpeed speed_;
  std::map<std::vector<NodeId>, int> diameters_;
};

}  // namespace gridcast::workload
