#include "check/capacities.hpp"

#include <fmt/format.h>

namespace gridcast::check {
namespace {

NodeId far_node(const Measurements& measurements, End end) {
  return measurements.map.across(end.node, end.side).value_or(end.node);
}

std::vector<MachinePath> find_paths(const Measurements& measurements) {
  std::map<std::tuple<std::size_t, std::size_t, Direction, std::optional<NodeId>>, MachinePath>
      paths;
  for (const auto& [receiver, node] : measurements.nodes) {
    for (const auto& [side, link] : node.sides) {
      if (link.carrier == Carrier::inside || !works(measurements, {receiver, side})) continue;
      const NodeId sender = far_node(measurements, {receiver, side});
      const MachinePath empty{measurements.nodes.at(sender).machine, node.machine, opposite(side),
                              link.carrier};
      const auto apart = link.carrier == Carrier::own_wire ? std::optional(sender) : std::nullopt;
      MachinePath& path =
          paths.try_emplace({empty.from, empty.to, side, apart}, empty).first->second;
      path.links.emplace_back(sender, receiver);
      path.rate += static_cast<double>(link.rate_in);
    }
  }
  std::vector<MachinePath> all;
  all.reserve(paths.size());
  for (auto& [name, path] : paths) all.push_back(std::move(path));
  return all;
}

double rate_inside(const NodeMeasurement& node) {
  double rate = 0;
  for (const auto& [side, link] : node.sides) {
    if (link.carrier == Carrier::inside) rate += static_cast<double>(link.rate_in);
  }
  return rate;
}

std::map<std::size_t, MachineCapacity> find_machines(const Measurements& measurements,
                                                     const std::vector<MachinePath>& paths) {
  std::map<std::size_t, MachineCapacity> machines;
  std::map<std::size_t, double> wake_ups;
  for (const auto& [number, node] : measurements.nodes) wake_ups[node.machine] += node.wake_ups;
  for (const auto& [number, node] : measurements.nodes) {
    MachineCapacity& machine = machines[node.machine];
    machine.nodes.push_back(number);
    machine.rate_inside += rate_inside(node);
    machine.stolen_share = std::max(machine.stolen_share, node.stolen_per_mille / 1000.0);
    machine.late_share += node.late_wake_ups / std::max(wake_ups[node.machine], 1.0);
    machine.latest_wake_up = std::max(machine.latest_wake_up, node.latest_wake_up);
  }
  // Paths in one direction were loaded at the same time, so they add up. With four ports, all were.
  std::map<std::pair<std::size_t, Direction>, double> in;
  std::map<std::pair<std::size_t, Direction>, double> out;
  for (const MachinePath& path : paths) {
    if (path.carrier != Carrier::network) continue;
    MachineCapacity& to = machines[path.to];
    MachineCapacity& from = machines[path.from];
    const Direction load = measurements.ports > 1 ? Direction{} : path.travel;
    to.rate_in = std::max(to.rate_in, in[{path.to, load}] += path.rate);
    from.rate_out = std::max(from.rate_out, out[{path.from, load}] += path.rate);
  }
  return machines;
}

std::optional<LinkSpeed> find_speed(const Measurements& measurements) {
  std::vector<double> ports;
  std::map<bool, std::vector<Duration>> round_trips;  // By whether the link leaves its machine.
  for (const auto& [number, node] : measurements.nodes) {
    double port = measurements.ports > 1 ? 0 : rate_inside(node);
    std::vector<double> from_outside;
    for (const auto& [side, link] : node.sides) {
      if (!works(measurements, {number, side})) continue;
      round_trips[link.carrier != Carrier::inside].push_back(link.round_trip);
      if (link.carrier != Carrier::inside) from_outside.push_back(link.rate_in);
    }
    if (measurements.ports > 1 && from_outside.empty() && !node.sides.empty())
      port = rate_inside(node) / static_cast<double>(node.sides.size());
    if (!from_outside.empty()) port = std::max(port, median(from_outside));
    if (port > 0) ports.push_back(port);
  }
  if (ports.empty() || round_trips.empty()) return std::nullopt;
  return LinkSpeed{median(ports), median(round_trips.rbegin()->second) / 2};
}

}  // namespace

Capacities::Capacities(const Measurements& measurements)
    : paths(find_paths(measurements)),
      machines(find_machines(measurements, paths)),
      speed(find_speed(measurements)) {}

bool works(const Measurements& measurements, End end) {
  const auto called = [&](NodeId node, Direction side) {
    return measurements.nodes.at(node).sides.at(side).problem.empty();
  };
  return called(end.node, end.side) && called(far_node(measurements, end), opposite(end.side));
}

std::string describe(const MachinePath& path, const Measurements& measurements) {
  const std::string& from = measurements.machine_names[path.from];
  const std::string& to = measurements.machine_names[path.to];
  if (path.links.size() > 1) {
    return fmt::format("the {} links from {} {} to {}", path.links.size(), from, name(path.travel),
                       to);
  }
  const auto [sender, receiver] = path.links.front();
  const std::string link = fmt::format("link {}>{}", index(sender), index(receiver));
  return path.from == path.to ? link : fmt::format("{} ({} to {})", link, from, to);
}

std::string short_rate(double bytes_per_second) {
  const double megabits = bytes_per_second * 8 / 1e6;
  if (megabits < 999.5) return fmt::format("{:.3g} Mbit/s", megabits);
  if (megabits < 999.5e3) return fmt::format("{:.3g} Gbit/s", megabits / 1000);
  return fmt::format("{:.0f} Gbit/s", megabits / 1000);
}

}  // namespace gridcast::check
