// What a route costs: its hops, and what it adds to resources that are full or nearly so.
#pragma once

#include "plan/load.hpp"

namespace gridcast::plan {

// A resource's strain is next to nothing while it has room, and grows steeply as it fills. A route
// pays for the strain that it adds, so routes keep the fullest resource as empty as they can
// (Aspnes et al., "On-line routing of virtual circuits", 1997), and are short where all have room.
//
// For the main job with a row on each machine, a ring's flow therefore goes 31 hops back along its
// own row to get past a cut, and not 3 hops through the next machine.
class Congestion {
 public:
  static constexpr std::size_t kMostPrice = std::size_t{1} << 46U;  // Sums of prices stay in range.

  // Before any flow has a route: each loads the ports at its ends, and nothing else yet.
  Congestion(const CommTopology& topology, const Demand& demand);

  void add(const Demand::Ends& flow, const FlowRoute& way) { add(flow, way, 1); }
  void add(const Demand::Ends& flow, Direction hop) {
    load_.add_hop(flow.from, hop, flow.to, static_cast<double>(flow.bytes));
  }
  void remove(const Demand::Ends& flow, const FlowRoute& way) { add(flow, way, -1); }

  // Once every flow has a route: from now on, a resource is full when it takes as long as the plan
  // must anyway, wherever its flows go. And a packet pays for the time that slow links and relays
  // hold it. Returns that least time, in seconds.
  double aim_at_least_time(std::size_t packet_bytes);
  double seconds_when_full() const { return seconds_; }
  const Load& load() const { return load_; }
  // What a relay pays for each port that holds its packets.
  std::size_t price_of_stop() const { return static_cast<std::size_t>(hops_per_packet_); }

  // Both are in hops. A relay pays the second as well, for each node between its ends.
  std::size_t price_of_link(NodeId tail, Direction hop, NodeId head, std::size_t bytes) const;
  std::size_t price_of_port(NodeId node, std::size_t bytes) const;

 private:
  void add(const Demand::Ends& flow, const FlowRoute& way, double times);
  double strain(double seconds) const;
  double added_strain(Resource resource, std::size_t bytes) const;

  const CommTopology& topology_;
  Load load_;
  double seconds_ = 1;          // That the plan would take if no flow had to go out of its way.
  double hops_per_packet_ = 0;  // Latencies that one packet takes to send, at the full rate.
};

}  // namespace gridcast::plan
