// Sums up the nodes' measurements by what limits them: a path between two machines, or a machine.
#pragma once

#include <algorithm>

#include "check/measurements.hpp"

namespace gridcast::check {

// The links that lead one way from one machine to another, over a shared network. TCP shares a
// network unevenly for a short while, so only their sum means anything. A link with a wire of its
// own is a path by itself.
struct MachinePath {
  std::size_t from = 0;  // Machines.
  std::size_t to = 0;
  Direction travel{};
  Carrier carrier{};
  std::vector<Link> links;
  double rate = 0;  // Bytes a second.
};

struct MachineCapacity {
  std::vector<NodeId> nodes;
  // Bytes a second. The first two are over the network, in the best of the four directions.
  double rate_in = 0;
  double rate_out = 0;
  double rate_inside = 0;  // Between its own nodes, all at once.
  double stolen_share = 0;
  double late_share = 0;  // Of its wake-ups.
  Duration latest_wake_up{};
};

// Links that do not work are left out.
struct Capacities {
  explicit Capacities(const Measurements& measurements);

  std::vector<MachinePath> paths;
  std::map<std::size_t, MachineCapacity> machines;
  // What to plan with: the median node's port, and half the median round trip. Nothing if no link
  // works.
  std::optional<LinkSpeed> speed;
};

// The upper one, so that of two links the faster sets the standard.
template <class T>
T median(std::vector<T> values) {
  std::ranges::sort(values);
  return values.at(values.size() / 2);
}

// Whether the calls succeeded both ways, over the link on that side of the node.
bool works(const Measurements& measurements, End end);

// "link 27>28", or "the 32 links from ocean03 south to ocean04".
std::string describe(const MachinePath& path, const Measurements& measurements);
std::string short_rate(double bytes_per_second);  // "98.7 Mbit/s"

}  // namespace gridcast::check
