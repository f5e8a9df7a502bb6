// The process that stands in for one node, at that node's own addresses, and measures its links
// with plain TCP. It shares the handshake and the socket options with a real node, and nothing
// else.
//
// All probes go through the same phases together. A probe prints a line when it has finished one,
// and starts the next on SIGUSR1. So the launchers keep them in step, and no link needs to work.
//
//   listen   Opens the node's addresses.
//   call     Calls each neighbour, and learns who answers. A connection carries data one way.
//   ping     Times round trips, with no load.
//   rest     Sees how late timers fire, and who is on each wire.
//   4 loads  Every node sends east, as fast as it can, if that leaves its machine. Then south, west
//            and north. Each port sends one stream and receives one, as in a long collective.
//            With four ports, the first of these loads all four directions at once.
//   4 more   The same, for those links alone that seemed slow.
//   inside   All links inside a machine at once, which loads its CPU.
//
// The line after the last phase is the NodeMeasurement.
#pragma once

#include "check/measurements.hpp"

namespace gridcast::check {

inline constexpr const char* kProbeCommand = "check-probe";
inline constexpr std::size_t kPhases = 13;

struct Place {
  std::size_t machine = 0;
  std::size_t nodes = 0;  // That the machine runs.
  std::size_t cores = 1;
};

// Takes the rest from the settings. Each load lasts `load_time`.
void run_probe(Place place, Duration load_time);

}  // namespace gridcast::check
