// The time that no schedule can beat on the machine, as workloads/FORMAT.md defines it.
#pragma once

#include <algorithm>
#include <map>

#include "workload/call_params.hpp"

namespace gridcast::workload {

// The calls of a batch may overlap, so their own bounds do not add up. These three parts do hold.
struct BatchBound {
  double longest_call = 0;
  double crossings = 0;  // Of the calls in which every rank waits for every other.
  double mean_port = 0;  // For all calls' bytes.

  double seconds() const { return std::max({longest_call, crossings, mean_port}); }
};

class Bound {
 public:
  Bound(Map map, LinkSpeed speed, Forwarding forwarding = Forwarding::router)
      : map_(std::move(map)), speed_(speed), forwarding_(forwarding) {}

  // What distances are measured on from now on.
  void set_map(const Map& map);
  // Of a collective. A `compute` is bound by its time.
  double seconds(const CallParams& call);
  void add(const CallParams& call, BatchBound& batch);

 private:
  std::vector<NodeId> holders_of(const CallParams& call) const;
  double exchange_bytes(const CallParams& call);
  int farthest_hops(const std::vector<NodeId>& nodes, std::optional<NodeId> root);

  Map map_;
  LinkSpeed speed_;
  Forwarding forwarding_;
  std::map<std::vector<NodeId>, int> diameters_;
  // By step and group: the latest members, and their exchange_bytes().
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::pair<std::vector<Rank>, double>>
      exchanges_;
};

}  // namespace gridcast::workload
