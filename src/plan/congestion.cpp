#include "plan/congestion.hpp"

#include <algorithm>

#include "plan/adjacency_table.hpp"
#include "plan/steps.hpp"

namespace gridcast::plan {
namespace {

using Kind = Resource::Kind;

constexpr double kPartsOfOverload = 64;
constexpr double kHopsToFillResource = 256;

// A difference of two strains that are both infinite is no number, and gets the highest price.
std::size_t in_hops(double strain) {
  const double hops = kHopsToFillResource * strain;
  return hops < Congestion::kMostPrice ? static_cast<std::size_t>(std::max(hops, 0.0))
                                       : Congestion::kMostPrice;
}

}  // namespace

Congestion::Congestion(const CommTopology& topology, const Demand& demand)
    : topology_(topology), load_(topology) {
  std::vector<double> leaving(topology.placement.machines());  // By machine.
  for (const Demand::Ends& flow : demand.flows) {
    if (flow.from == flow.to) continue;
    const auto bytes = static_cast<double>(flow.bytes);
    load_.add({Kind::port_out, index(flow.from)}, bytes);
    load_.add({Kind::port_in, index(flow.to)}, bytes);
    if (topology.placement.separates(flow.from, flow.to))
      leaving[topology.placement.machine(flow.from)] += bytes;
  }
  for (std::size_t node = 0; node < demand.others.size(); ++node) {
    for (const Kind kind : {Kind::port_out, Kind::port_in})
      load_.add({kind, node}, static_cast<double>(demand.others[node]));
  }
  // The median port, since a few may be far busier than the rest.
  std::vector<double> ports;
  for (std::size_t node = 0; node < load_.count(Kind::port_out); ++node) {
    const double seconds = std::max(load_.burden({Kind::port_out, node}).seconds(),
                                    load_.burden({Kind::port_in, node}).seconds());
    if (seconds > 0) ports.push_back(seconds);
  }
  if (ports.empty()) return;
  const auto middle = ports.begin() + std::ssize(ports) / 2;
  std::ranges::nth_element(ports, middle);
  seconds_ = std::max(*middle, std::ranges::max(leaving) / capacity(topology, {Kind::machine_out}));
}

// No route relieves a flow's own ports. And all that a port carries must pass its node's links,
// which together may be slower than it is.
double Congestion::aim_at_least_time(std::size_t packet_bytes) {
  constexpr double kMostHopsPerPacket = 64;
  const Map& map = topology_.map;
  const double latency = std::chrono::duration<double>(topology_.speed.latency).count();
  const double packet_time = static_cast<double>(packet_bytes) / topology_.speed.bytes_per_second;
  hops_per_packet_ =
      packet_time < kMostHopsPerPacket * latency ? packet_time / latency : kMostHopsPerPacket;
  seconds_ = std::max(
      load_.fullest({Kind::port_out, Kind::port_in, Kind::machine_out, Kind::machine_in}).seconds(),
      latency * (map.shape().rows + map.shape().columns));
  // Strains are divided by this, even if no flow has any bytes and no hop takes any time.
  if (seconds_ <= 0) seconds_ = 1 / topology_.speed.bytes_per_second;
  for (const auto& [link, share] : map.rates().slow_links()) {
    for (const NodeId node : {link.first, link.second}) {
      double links = 0;
      for (const Direction way : kDirections)
        links +=
            map.across(node, way) ? capacity(topology_, {Kind::link, link_index(node, way)}) : 0;
      const double bytes = std::max(load_.bytes({Kind::port_out, index(node)}),
                                    load_.bytes({Kind::port_in, index(node)}));
      if (links > 0) seconds_ = std::max(seconds_, bytes / links);
    }
  }
  return seconds_;
}

// The ports at its ends were counted at the start.
void Congestion::add(const Demand::Ends& flow, const FlowRoute& way, double times) {
  if (way.route.empty()) return;
  take_steps(way.route.hops());
  const double bytes = times * static_cast<double>(flow.bytes);
  load_.add(flow.from, way, bytes);
  load_.add({Kind::port_out, index(flow.from)}, -bytes);
  load_.add({Kind::port_in, index(flow.to)}, -bytes);
}

// 1 for a resource that is just full. Beyond that, twice the overload is over 16 times as bad, so
// eight ports take on a third more before two take on two thirds. It only multiplies and adds,
// which rounds alike on every node.
double Congestion::strain(double seconds) const {
  const auto fourth_power = [](double x) { return (x * x) * (x * x); };
  const double fullness = seconds / seconds_;
  const double overload = kPartsOfOverload * std::max(fullness - 1, 0.0);
  return fourth_power(fullness * fullness) * (1 + fourth_power(overload));
}

double Congestion::added_strain(Resource resource, std::size_t bytes) const {
  return strain(load_.burden(resource, static_cast<double>(bytes)).seconds()) -
         strain(load_.burden(resource).seconds());
}

// A link has one sender. A single port carries all that the link does, which then counts only if it
// is slower.
std::size_t Congestion::price_of_link(NodeId tail, Direction hop, NodeId head,
                                      std::size_t bytes) const {
  const Resource link{Kind::link, link_index(tail, hop)};
  const double slowness = topology_.speed.bytes_per_second / capacity(topology_, link) - 1;
  double added = slowness > 0 || topology_.has_four_ports() ? added_strain(link, bytes) : 0;
  if (topology_.placement.separates(tail, head)) {
    added += added_strain({Kind::machine_out, topology_.placement.machine(tail)}, bytes) +
             added_strain({Kind::machine_in, topology_.placement.machine(head)}, bytes);
  }
  return 1 + in_hops(added) + static_cast<std::size_t>(slowness * hops_per_packet_);
}

std::size_t Congestion::price_of_port(NodeId node, std::size_t bytes) const {
  return price_of_stop() + in_hops(std::max(added_strain({Kind::port_out, index(node)}, bytes),
                                            added_strain({Kind::port_in, index(node)}, bytes)));
}

}  // namespace gridcast::plan
