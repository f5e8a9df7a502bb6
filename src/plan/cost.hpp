// The cost model: how long a schedule takes, and what packets suit it.
#pragma once

#include "plan/problem.hpp"

namespace gridcast::plan {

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
};

struct Tuning {
  std::size_t packet_bytes = 0;  // A multiple of the element.
  double seconds = 0;            // On an idle host.
  // The same with a toll on every packet, for the host's CPU. The lowest score wins.
  double score = 0;
};

// The packet size that makes `cost` least, and the time that it then predicts.
Tuning tune(const Cost& cost, const Site& site, const Problem& problem);

}  // namespace gridcast::plan
