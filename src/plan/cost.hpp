// The cost model: how long a schedule takes, and what packets suit it.
#pragma once

#include <optional>

#include "plan/problem.hpp"

namespace gridcast::plan {

// What relaying adds to the port that relays most. An algorithm gives the least that `flows` and
// `longest_way` can be, and the planner finds the truth by routing its plan.
struct Relays {
  double flow_bytes = 0;   // What a flow of the usual weight carries.
  double flows = 0;        // Of that weight.
  double longest_way = 0;  // In hops.
  double hops = 0;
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
  // they are relayed. Borrowing may have to wait for the grid to be cleared.
  bool borrows = false;
  // A sender that has used up its window waits for an answer: credit, or the next piece of a ring.
  // This is the latencies of that wait, over the packets that it may send meanwhile.
  double hops_a_packet = 0.2;
  // Whether all flows join neighbours unless a link is cut, so that there is nothing to wait for.
  bool joins_neighbours = false;
  // Set this if some flows may have to be relayed, and `port_bytes` leaves that out.
  std::optional<Relays> relays;

  double bytes_with_relays() const {
    return port_bytes + (relays ? relays->flows * relays->flow_bytes : 0);
  }
};

struct Tuning {
  std::size_t packet_bytes = 0;  // A multiple of the element.
  double seconds = 0;            // On an idle host.
  // The same with an allowance for a busy host, where packets cost CPU and nodes wake late. The
  // lowest score wins.
  double score = 0;
};

// The packet size that makes `cost` least, and the time that it then predicts.
Tuning tune(const Cost& cost, const Site& site, const Problem& problem);
Tuning predict(const Cost& cost, const Site& site, std::size_t packet_bytes);

}  // namespace gridcast::plan
