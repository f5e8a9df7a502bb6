#include "plan/load.hpp"

#include <fmt/format.h>

#include <numeric>

#include "plan/wiring.hpp"

namespace gridcast::plan {

using Kind = Resource::Kind;

// Many flows meet in a machine's network, in bursts, and it must also catch up after each stall. So
// one that is nearly full is slow, where a port that is kept busy by its one node is not.
double capacity(const Site& site, Resource resource) {
  constexpr double kUsableShareOfNetwork = 0.8;
  const auto [kind, number] = resource;
  if (kind == Kind::machine_out || kind == Kind::machine_in)
    return kUsableShareOfNetwork * site.placement.bytes_per_second(site.speed);
  const Rates& rates = site.map.rates();
  const double nominal = site.speed.bytes_per_second;
  if (rates.all_full()) return nominal;
  if (kind != Kind::link) return nominal * fraction(rates.of(node_id(number)));
  const NodeId tail = tail_of(number);
  const NodeId head = site.map.shape().neighbour(tail, direction_of(number)).value_or(tail);
  return nominal * fraction(rates.of({tail, head}));
}

std::string describe(const Shape& shape, Resource resource) {
  const auto [kind, number] = resource;
  const std::string_view way =
      kind == Kind::port_out || kind == Kind::machine_out ? "out of" : "into";
  if (kind == Kind::machine_out || kind == Kind::machine_in)
    return fmt::format("the network {} machine {}", way, number);
  if (kind == Kind::link) {
    return fmt::format("the link {} from {}", name(direction_of(number)),
                       shape.describe(tail_of(number)));
  }
  return fmt::format("the port {} {}", way, shape.describe(node_id(number)));
}

Load::Load(const Site& site) : site_(&site) {
  const std::size_t nodes = site.map.shape().size();
  of(Kind::port_out).resize(nodes);
  of(Kind::port_in).resize(nodes);
  of(Kind::link).resize(nodes * kDirections.size());
  of(Kind::machine_out).resize(site.placement.machines());
  of(Kind::machine_in).resize(site.placement.machines());
}

Load::Load(const Site& site, const Demand& demand, const Routing& routing) : Load(site) {
  for (std::size_t flow = 0; flow < demand.flows.size(); ++flow) {
    const auto bytes = static_cast<double>(demand.flows[flow].bytes);
    const Way way = routing.way(flow);
    add(demand.flows[flow].from, way, bytes);
    if (const auto other = way.goes_on_with)
      add(demand.flows[*other].from, routing.way(*other), bytes);
  }
}

void Load::add(NodeId from, const Way& way, double bytes) {
  if (!way.split.empty()) {
    double parts = 0;
    for (const Path& path : way.split) parts += static_cast<double>(path.parts);
    for (const Path& path : way.split)
      add(from, {path.route, path.relayed}, bytes * static_cast<double>(path.parts) / parts);
    return;
  }
  const Placement& placement = site_->placement;
  NodeId tail = from;
  for (Route rest = way.route; !rest.empty();) {
    const NodeId head = site_->map.shape().neighbour(tail, rest.front()).value();
    of(Kind::link)[link_index(tail, rest.front())] += bytes;
    rest.pop_front();
    if (tail == from || way.relayed) of(Kind::port_out)[index(tail)] += bytes;
    if (rest.empty() || way.relayed) of(Kind::port_in)[index(head)] += bytes;
    if (placement.separates(tail, head)) {
      of(Kind::machine_out)[placement.machine(tail)] += bytes;
      of(Kind::machine_in)[placement.machine(head)] += bytes;
    }
    tail = head;
  }
}

double Load::total(Kind kind) const {
  return std::accumulate(of(kind).begin(), of(kind).end(), 0.0);
}

// A port that receives from a slow link waits for the end of each packet. Its queue makes up for
// two packets' time, and the rest is added to all else that the port has to do. Waits for several
// links overlap, so each link answers only for its own.
Burden Load::burden(Resource resource, double more) const {
  constexpr double kPacketsMadeUp = 2;
  Burden burden{resource, bytes(resource) + more, capacity(*site_, resource)};
  const double stall = site_->speed.bytes_per_second / burden.bytes_per_second - 1 - kPacketsMadeUp;
  if (resource.kind != Kind::link || stall <= 0 || burden.bytes < 1) return burden;
  const NodeId head =
      site_->map.shape().neighbour(tail_of(resource.number), direction_of(resource.number)).value();
  const Resource port{Kind::port_in, index(head)};
  const double seconds = (bytes(port) + stall * burden.bytes) / capacity(*site_, port);
  burden.bytes_per_second = std::min(burden.bytes_per_second, burden.bytes / seconds);
  return burden;
}

Burden Load::fullest(Kind kind) const {
  Burden fullest = burden({kind, 0});
  for (std::size_t number = 1; number < count(kind); ++number) {
    const Burden next = burden({kind, number});
    if (next.seconds() > fullest.seconds()) fullest = next;
  }
  return fullest;
}

Burden Load::fullest(std::initializer_list<Kind> kinds) const {
  Burden of_all;
  for (const Kind kind : kinds) {
    const Burden next = fullest(kind);
    if (kind == *kinds.begin() || next.seconds() > of_all.seconds()) of_all = next;
  }
  return of_all;
}

Burden Load::fullest(Link link) const {
  const Direction way = site_->map.shape().direction(link.first, link.second).value();
  const Burden there = burden({Kind::link, link_index(link.first, way)});
  const Burden back = burden({Kind::link, link_index(link.second, opposite(way))});
  return back.seconds() > there.seconds() ? back : there;
}

Burden Load::fullest() const {
  return fullest({Kind::port_out, Kind::port_in, Kind::link, Kind::machine_out, Kind::machine_in});
}

}  // namespace gridcast::plan
