// The cost model: how long a schedule takes, and what packets suit it. benchmarks/choices holds it,
// and the figures that each algorithm gives it, against the simulator.
#pragma once

#include <optional>

#include "plan/problem.hpp"

namespace gridcast::plan {

// An algorithm gives `flow_bytes` and the least that `flows` can be. If it may then still win, the
// planner routes its plan and fills in the truth.
struct Relays {
  double flow_bytes = 0;   // What a flow of the usual weight carries.
  double flows = 0;        // How many of that weight pass the port that relays most.
  double longest_way = 0;  // In hops.
};

// What an algorithm expects of itself, before the packet size is known.
struct Cost {
  // Bytes that go one after another through the busiest port, or through ports that take turns.
  double port_bytes = 0;
  // How often, besides that, the longest path waits for one whole packet: the pipeline's depth.
  double depth = 0;
  double hops = 0;  // Latencies on the longest path.
  // No packet is larger than this, whatever the packet size. 0 stands for the whole vector.
  double piece_bytes = 0;
  // Whether far flows should cut through other nodes' routers, where the site allows that. If not,
  // they are relayed. Borrowing must wait for the grid to be cleared.
  bool borrows = false;
  // Whether it has no far flow that borrows, so that there is no such wait. Routing corrects this.
  bool joins_neighbours = false;
  // Set this if some flows may have to be relayed, and `port_bytes` leaves that out.
  std::optional<Relays> relays;
  // Whether packets may be made larger than is quickest, so that they outlast late wake-ups.
  bool spares_time_for_late_nodes = true;
  // Or a size for that purpose, if it knows one that adds nothing to its depth.
  double steady_packet_bytes = 0;

  // The rest refine the prediction, and leave the packet size alone.

  // The share of `depth` that shows even if no node is late.
  double idle_depth = 1;
  // The share of its sending that a node can get on with while `hops` pass.
  double overlap = 0;
  // A flow sends one window in the time that it takes there and back. Its window holds so many
  // packets and so many bytes more. One that carries a part of `port_bytes` counts that part of its
  // hops.
  double longest_flow = 1;
  double window_packets = 8;
  double window_bytes = 0;
  // How often the commit crosses the members' radius once the data has arrived.
  double commit_waves = 2;
  // A share of its time that it should count for more, for a weakness that no time shows, such as
  // what a cut would cost it.
  double risk = 0;
  // What its score is multiplied by, for a weakness that outweighs the most allowed for risks.
  double handicap = 1;
};

struct Tuning {
  std::size_t packet_bytes = 0;  // A multiple of the element.
  double seconds = 0;            // On an idle host.
  // The same with an allowance for risks, such as a busy host on which packets cost CPU and nodes
  // wake late. The lowest score wins.
  double score = 0;
};

// The packet size that makes `cost` least, and the time that it then predicts.
Tuning tune(const Cost& cost, const Site& site, const Problem& problem);
// The same for a packet size that is already fixed.
Tuning predict(const Cost& cost, const Site& site, const Problem& problem,
               std::size_t packet_bytes);

}  // namespace gridcast::plan
