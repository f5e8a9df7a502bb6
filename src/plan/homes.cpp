#include "plan/homes.hpp"

#include <algorithm>

#include "plan/context.hpp"

namespace gridcast::plan {
namespace {

// By row, and by column.
std::array<std::vector<bool>, 2> lines_with_homes(const Map& map) {
  const Shape& shape = map.shape();
  std::array lines = {std::vector<bool>(shape.rows), std::vector<bool>(shape.columns)};
  for (std::size_t node = 0; node < shape.size(); ++node) {
    if (map.holders().is_spare(node_id(node))) continue;
    lines[0][shape.row(node_id(node))] = true;
    lines[1][shape.column(node_id(node))] = true;
  }
  return lines;
}

}  // namespace

Homes::Lines::Lines(const std::vector<bool>& has_home) : kept(has_home.size()) {
  for (int line = 0; line < std::ssize(has_home); ++line) {
    if (!has_home[line]) continue;
    kept[line] = static_cast<int>(real.size());
    real.push_back(line);
  }
}

Homes::Homes(const Map& map) : Homes(map, lines_with_homes(map)) {}

Homes::Homes(const Map& map, const std::array<std::vector<bool>, 2>& has_home)
    : real_(map.shape()),
      holders_(map.holders()),
      rows_(has_home[0]),
      columns_(has_home[1]),
      shape_{static_cast<int>(rows_.real.size()), static_cast<int>(columns_.real.size()),
             real_.wrap} {}

NodeId Homes::home_at(NodeId place) const {
  return real_.node(rows_.real[shape_.row(place)], columns_.real[shape_.column(place)]);
}

std::optional<NodeId> Homes::place_at(NodeId node) const {
  const std::optional<int> row = rows_.kept[real_.row(node)];
  const std::optional<int> column = columns_.kept[real_.column(node)];
  return row && column ? std::optional(shape_.node(*row, *column)) : std::nullopt;
}

NodeId Homes::place_held_by(NodeId member) const {
  return place_at(holders_.home_held_by(member).value()).value();
}

std::optional<Link> Homes::at_homes(Link link) const {
  const Direction way = real_.direction(link.first, link.second).value();
  std::optional<NodeId> tail = link.first;
  while (tail && !place_at(*tail)) {
    tail = real_.neighbour(*tail, opposite(way));
    if (tail == link.first) return std::nullopt;
  }
  if (!tail) return std::nullopt;
  const NodeId place = place_at(*tail).value();
  const std::optional<NodeId> next = shape_.neighbour(place, way);
  return next ? std::optional(Link(place, *next)) : std::nullopt;
}

std::optional<Link> Homes::link_across(NodeId node) const {
  if (place_at(node)) return std::nullopt;
  const Direction way = rows_.kept[real_.row(node)] ? Direction::east : Direction::south;
  const std::optional<NodeId> next = real_.neighbour(node, way);
  return next ? at_homes(Link(node, *next)) : std::nullopt;
}

// Algorithms count on a connected map, which the places may not be without the spares. Whatever
// would part them is then hidden, and left for routing to find a way round.
CommTopology Homes::at_homes(const CommTopology& real) const {
  CommTopology topology = real;
  topology.map = Map(shape_);
  SparesSeen& spares = topology.spares.emplace();
  std::vector<NodeId> homes;
  for (std::size_t place = 0; place < shape_.size(); ++place) {
    const NodeId home = homes.emplace_back(home_at(node_id(place)));
    if (holders_.is_spare(home)) spares.places.push_back(node_id(place));
    topology.map.set_live(node_id(place),
                          !holders_.is_spare(home) && real.map.live(holders_.holder(home)));
  }
  if (!topology.map.connected()) topology.map = Map(shape_);
  topology.placement = real.placement.of_only(homes);
  for (NodeId& member : topology.members) member = place_held_by(member);
  std::ranges::sort(topology.members);
  for (const auto& [home, holder] : holders_.moves())
    spares.moved[place_at(home).value()] = link_across(holder);
  if (real.has_four_ports()) {
    spares.real = {real.map, homes};
    for (NodeId& node : spares.real->holders) node = holders_.holder(node);
  }
  topology = as_planned(std::move(topology));

  std::vector<Link> cuts;
  for (const Link& link : real.map.cuts()) {
    if (const std::optional<Link> cut = at_homes(link)) cuts.push_back(*cut);
  }
  // Where links can be borrowed, routing alone gets round a dead spare at no cost.
  for (const NodeId dead : real.may_borrow() ? std::vector<NodeId>() : real.map.dead_nodes()) {
    if (const std::optional<Link> cut = link_across(dead)) cuts.push_back(*cut);
  }
  topology.map = topology.map.sparing(std::move(cuts));
  Rates& rates = topology.map.rates();
  for (const auto& [link, share] : real.map.rates().slow_links()) {
    if (const std::optional<Link> slow = at_homes(link))
      rates.set(*slow, std::min(share, rates.of(*slow)));
  }
  for (const auto& [node, share] : real.map.rates().slow_ports()) {
    if (holders_.home_held_by(node)) rates.set(place_held_by(node), share);
  }
  return topology;
}

// A collective without a root may name any node as one.
Problem Homes::at_homes(Problem problem) const {
  problem.root = holders_.home_held_by(problem.root) ? place_held_by(problem.root) : NodeId{};
  return problem;
}

Route Homes::across_spares(NodeId home, const Route& route) const {
  Route real;
  route.all_hops([&](Direction hop) {
    do {
      real.append(hop);
      home = real_.neighbour(home, hop).value();
    } while (!place_at(home));
    return true;
  });
  return real;
}

void Homes::carry_to_holders(Demand& demand) const {
  const auto is_away = [&](NodeId place) { return holder_of(place) != home_at(place); };
  std::erase_if(demand.chosen, [&](const auto& chosen) {
    return is_away(demand.flows[chosen.first].from) || is_away(demand.flows[chosen.first].to);
  });
  for (auto& [flow, route] : demand.chosen)
    route = across_spares(home_at(demand.flows[flow].from), route);
  for (Demand::Ends& ends : demand.flows) {
    ends.from = holder_of(ends.from);
    ends.to = holder_of(ends.to);
  }
  if (demand.others.empty()) return;
  std::vector<std::size_t> others(real_.size());
  for (std::size_t place = 0; place < shape_.size(); ++place) {
    if (!holders_.is_spare(home_at(node_id(place))))
      others[index(holder_of(node_id(place)))] = demand.others[place];
  }
  demand.others = std::move(others);
}

}  // namespace gridcast::plan
