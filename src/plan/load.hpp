// The one model of load: what a routed plan puts on each resource, and what each can carry.
#pragma once

#include <array>
#include <string>

#include "plan/adjacency_table.hpp"
#include "plan/problem.hpp"
#include "plan/routing.hpp"

namespace gridcast::plan {

// Something that carries bytes one after another. A node's four ports count as one that is four
// times as fast, which is never fuller than its links.
struct Resource {
  enum class Kind : std::uint8_t { port_out, port_in, link, machine_out, machine_in };
  static constexpr std::array kKinds = {Kind::port_out, Kind::port_in, Kind::link,
                                        Kind::machine_out, Kind::machine_in};

  Kind kind = Kind::port_out;
  std::size_t number = 0;  // A node's index, a link_index, or a machine's number.
};

// What plans may count on, in bytes a second. They learn the rate of a resource nowhere else.
double capacity(const CommTopology& topology, Resource resource);
std::string describe(const Shape& shape, Resource resource);  // "the port out of node 5 at (0,5)"

// A resource with the bytes that a plan puts on it.
struct ResourceLoad {
  Resource resource;
  double bytes = 0;
  double bytes_per_second = 1;

  double seconds() const { return bytes / bytes_per_second; }
};

// Payload only. A flow loads the ports at its ends, every link on its route, and the networks of
// both machines wherever a link joins two. A relayed flow also loads each port on its way, in and
// out.
class Load {
 public:
  explicit Load(const CommTopology& topology);  // Nothing yet. The site must outlive it.
  Load(const CommTopology& topology, const Demand& demand, const Routing& routing);

  // Negative bytes take a flow off again.
  void add(NodeId from, const FlowRoute& way, double bytes);
  // One hop of a flow: its link and the networks that it crosses, and no port.
  void add_hop(NodeId tail, Direction hop, NodeId head, double bytes) {
    const Placement& placement = topology_->placement;
    add({Resource::Kind::link, link_index(tail, hop)}, bytes);
    if (!placement.separates(tail, head)) return;
    add({Resource::Kind::machine_out, placement.machine(tail)}, bytes);
    add({Resource::Kind::machine_in, placement.machine(head)}, bytes);
  }
  void add(Resource resource, double bytes) { of(resource.kind)[resource.number] += bytes; }

  std::size_t count(Resource::Kind kind) const { return of(kind).size(); }
  double bytes(Resource resource) const { return of(resource.kind)[resource.number]; }
  double total(Resource::Kind kind) const;
  // As it would be with `more` bytes. A very slow link counts as slower still if it stalls a port.
  ResourceLoad burden(Resource resource, double more = 0) const;
  // The one that takes longest. Of equals, the first in the order of kinds and numbers.
  ResourceLoad fullest(Resource::Kind kind) const;
  ResourceLoad fullest(std::initializer_list<Resource::Kind> kinds) const;
  ResourceLoad fullest() const;
  ResourceLoad fullest(Link link) const;  // Of its two directions.

 private:
  const std::vector<double>& of(Resource::Kind kind) const {
    return bytes_[static_cast<std::size_t>(kind)];
  }
  std::vector<double>& of(Resource::Kind kind) { return bytes_[static_cast<std::size_t>(kind)]; }

  const CommTopology* topology_;
  std::array<std::vector<double>, Resource::kKinds.size()> bytes_;
};

}  // namespace gridcast::plan
