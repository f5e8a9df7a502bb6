// Which machine runs which node. Nodes that share a machine share its network.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "grid/shape.hpp"

namespace gridcast {

// It is the same on every node. Either the user gave it, or a launcher found it, or nobody knows
// it. Copies share one table.
class Placement {
 public:
  // By default, a machine's network carries this many times what a node's port does.
  static constexpr double kDefaultPortsOfBandwidth = 2;
  // Many flows meet in a machine's network, in bursts, and it must also catch up after each stall.
  // So one that is nearly full is slow, where a port that is kept busy by its one node is not.
  static constexpr double kUsableShare = 0.8;

  // Nobody has said where nodes run. They count as one machine, so no network is planned for.
  Placement() = default;
  // Machines are numbered afresh, from 0 in the order of their first nodes. `bytes_per_second` is
  // the nominal rate of each one's network, in and out at once. 0 stands for the default.
  explicit Placement(std::vector<std::uint16_t> machine_of_node, double bytes_per_second = 0);
  // Each machine holds so many rows and columns, or fewer at the grid's edge.
  static Placement blocks(const Shape& shape, int rows, int columns);
  static Placement row_on_each_machine(const Shape& shape) {
    return blocks(shape, 1, shape.columns);
  }
  // As the launcher shares nodes out. Long collectives move nearly all their bytes along rows, so a
  // machine gets whole rows where the numbers allow. journal/decisions/placement.md has the
  // figures.
  static Placement spread(const Shape& shape, std::size_t machines);

  Placement at_rate(double bytes_per_second) const;
  Placement as_found() const;
  // For a smaller grid, whose nodes are these.
  Placement of_only(const std::vector<NodeId>& nodes) const;
  // The same rate, for the machines that a launcher found.
  Placement with_machines_of(const Placement& found) const {
    return found.as_found().at_rate(rate_);
  }
  // What sums are ordered for. Only what the user gives may decide their bits, so any other
  // placement gives way to a fixed one: a row on each machine.
  Placement for_sums(const Shape& shape) const {
    return is_known_ && !is_found_ ? *this : row_on_each_machine(shape).at_rate(rate_);
  }
  // The same machines, with a rate that keeps its proportion to a bandwidth divided by `scale`.
  Placement scaled_down(double scale) const { return at_rate(rate_ / scale); }

  bool is_known() const { return is_known_; }
  bool is_found() const { return is_found_; }
  std::size_t machines() const { return machines_; }
  std::size_t machine(NodeId node) const { return table_ ? (*table_)[index(node)] : 0; }
  bool separates(NodeId one, NodeId other) const { return machine(one) != machine(other); }
  double bytes_per_second(const LinkSpeed& port) const {
    return rate_ > 0 ? rate_ : kDefaultPortsOfBandwidth * port.bytes_per_second;
  }

  bool operator==(const Placement& other) const;

 private:
  std::shared_ptr<const std::vector<std::uint16_t>> table_;  // Null with one machine.
  std::size_t machines_ = 1;
  double rate_ = 0;
  bool is_known_ = false;
  bool is_found_ = false;
};

}  // namespace gridcast
