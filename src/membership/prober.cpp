#include "membership/prober.hpp"

#include "grid/paths.hpp"

namespace gridcast::membership {
namespace {

std::optional<Route> square(const Map& map, NodeId from, Direction link, Direction aside) {
  Route route;
  std::optional<NodeId> at = from;
  for (const Direction hop : {aside, link, opposite(aside)}) {
    at = map.across(*at, hop);
    if (!at) return std::nullopt;
    route.append(hop);
  }
  return route;
}

std::vector<Route> find_ways_around(const Map& map, NodeId from, Direction link) {
  const NodeId to = map.shape().neighbour(from, link).value_or(from);
  if (!map.live(from) || !map.live(to)) return {};
  std::vector<Route> ways;
  const Direction aside = kDirections[(index(link) + 1) % kDirections.size()];
  for (const Direction side : {aside, opposite(aside)}) {
    if (std::optional<Route> way = square(map, from, link, side)) ways.push_back(std::move(*way));
  }
  if (!ways.empty()) return ways;

  Map without = map;
  without.cut(from, link);
  if (const Paths paths(without, from); paths.reaches(to)) ways.push_back(paths.route(to));
  return ways;
}

}  // namespace

const std::vector<Route>& Prober::ways_around() {
  if (!ways_around_) ways_around_ = find_ways_around(map_, self_, link_);
  return *ways_around_;
}

void Prober::send(Probe probe, fabric::Label label, Route route, fabric::Payload padding) {
  label.verb = static_cast<std::uint32_t>(probe);
  router_.send_control({.kind = fabric::Kind::probe,
                        .label = label,
                        .route = std::move(route),
                        .payload = std::move(padding)});
}

void Prober::send_unhurried(Probe probe, fabric::Label label, Duration patience) {
  label.verb = static_cast<std::uint32_t>(probe);
  router_.send_control({.kind = fabric::Kind::probe, .label = label, .route = Route(link_)},
                       patience);
}

void Prober::send_around(Probe probe, const fabric::Label& label) {
  for (const Route& way : ways_around()) send(probe, label, way);
}

}  // namespace gridcast::membership
