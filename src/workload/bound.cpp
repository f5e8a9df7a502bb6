#include "workload/bound.hpp"

#include <algorithm>

#include "grid/paths.hpp"
#include "workload/exchange_peers.hpp"

namespace gridcast::workload {
namespace {

using Seconds = std::chrono::duration<double>;

// How many vectors must reach a port, for each node but one.
std::size_t trips_of(StepOp op) {
  using enum StepOp;
  if (op == allreduce) return 2;
  return op == broadcast || op == reduce || op == allgather || op == reduce_scatter ? 1 : 0;
}

std::vector<NodeId> nodes_of(const CallParams& call) {
  std::vector<NodeId> nodes;
  for (const Rank rank : call.members) {
    const NodeId node = call.group.node(rank);
    if (nodes.empty() || nodes.back() != node) nodes.push_back(node);
  }
  return nodes;
}

std::size_t other_nodes_elements(const CallParams& call) {
  const std::vector<std::size_t> counts = call.counts();
  const NodeId root = call.group.node(call.root());
  std::size_t elements = 0;
  for (const Rank rank : call.members) elements += call.group.node(rank) == root ? 0 : counts[rank];
  return elements;
}

std::size_t most_halo_sides(const CallParams& call) {
  std::ptrdiff_t most = 0;
  for (const Rank rank : call.members) {
    most = std::max(most, std::ranges::count_if(kDirections, [&](Direction side) {
                      // A side that a rank trades with itself passes through no port.
                      return call.partner(rank, side).value_or(rank) != rank;
                    }));
  }
  return most * call.group.world.per_node();
}

// Through the busiest port.
double port_bytes(const CallParams& call, std::size_t nodes) {
  const WorkloadStep& step = call.step();
  const auto whole = static_cast<double>(step.result_bytes());
  const double others = whole * static_cast<double>(nodes - 1) / static_cast<double>(nodes);
  switch (step.op) {
    case StepOp::scatter:
    case StepOp::gather:
      return static_cast<double>(other_nodes_elements(call) * step.element());
    case StepOp::allgather:
    case StepOp::reduce_scatter:
      return others;
    case StepOp::allreduce:
      return 2 * others;
    case StepOp::halo:
      return whole * static_cast<double>(most_halo_sides(call));
    default:
      return nodes > 1 ? whole : 0;
  }
}

// Whether the node's row or column has all its nodes and links.
bool is_unbroken(const Map& map, NodeId node, Over over) {
  const Shape& shape = map.shape();
  const bool is_row = over == Over::rows;
  const Direction onward = is_row ? Direction::east : Direction::south;
  for (int place = 0; place < (is_row ? shape.columns : shape.rows); ++place) {
    const NodeId at =
        is_row ? shape.node(shape.row(node), place) : shape.node(place, shape.column(node));
    if (map.across(at, onward) != shape.neighbour(at, onward)) return false;
  }
  return true;
}

// The links by which the node's own bytes can come and go. Those of an unbroken row are its own
// two.
double links_of(const Map& map, NodeId node, Over over) {
  // A node may have come back since the map was set, and a rank that has moved has left its row.
  const bool is_anywhere = over == Over::all || map.holders().home_held_by(node) != node ||
                           !is_unbroken(map, node, over);
  const auto links = std::ranges::count_if(kDirections, [&](Direction way) {
    const bool is_along_row = way == Direction::east || way == Direction::west;
    return (is_anywhere || is_along_row == (over == Over::rows)) &&
           (!map.live(node) || map.across(node, way));
  });
  return std::max(static_cast<double>(links), 1.0);
}

// By node: the bytes that it must send or receive, whichever are more.
std::map<NodeId, double> own_bytes(const CallParams& call) {
  const WorkloadStep& step = call.step();
  const auto whole = static_cast<double>(step.result_bytes());
  const bool has_blocks = step.op == StepOp::scatter || step.op == StepOp::gather ||
                          step.op == StepOp::allgather || step.op == StepOp::reduce_scatter;
  const std::vector<std::size_t> counts = has_blocks ? call.counts() : std::vector<std::size_t>();
  std::map<NodeId, double> bytes;
  for (const Rank rank : call.members) {
    double& own = bytes[call.group.node(rank)];
    if (step.op == StepOp::halo) {
      for (const Direction side : kDirections)
        own += call.partner(rank, side).value_or(rank) != rank ? whole : 0;
    } else {
      own = has_blocks ? own + static_cast<double>(counts[rank] * step.element()) : whole;
    }
  }
  if (step.op == StepOp::allgather || step.op == StepOp::reduce_scatter) {
    for (auto& [node, own] : bytes) own = std::max(own, whole - own);
  } else if (has_blocks) {
    double& root = bytes[call.group.node(call.root())];
    root = whole - root;
  }
  return bytes;
}

// Through the busiest link, with four ports.
double link_bytes(const CallParams& call, const Map& map, std::size_t nodes) {
  if (nodes == 1) return 0;
  double most = 0;
  double all_links = 0;
  for (const auto& [home, bytes] : own_bytes(call)) {
    const double links = links_of(map, map.holders().holder(home), call.group.over);
    most = std::max(most, bytes / links);
    all_links += links;
  }
  if (call.step().op != StepOp::allreduce) return most;
  return std::max(most, port_bytes(call, nodes) * static_cast<double>(nodes) / all_links);
}

// What crosses the middle of the grid, by the Direction in which it leaves its half.
struct Crossings {
  void add(const Shape& shape, NodeId from, NodeId to, double amount) {
    const auto is_east = [&](NodeId node) { return shape.column(node) >= shape.columns / 2; };
    const auto is_south = [&](NodeId node) { return shape.row(node) >= shape.rows / 2; };
    if (is_east(from) != is_east(to))
      toward[index(is_east(to) ? Direction::east : Direction::west)] += amount;
    if (is_south(from) != is_south(to))
      toward[index(is_south(to) ? Direction::south : Direction::north)] += amount;
  }

  std::array<double, 4> toward{};
};

// On a grid with no damage.
int hops_between(const Shape& shape, NodeId from, NodeId to) {
  const auto hops = [&](int apart, int size) {
    return shape.wrap ? std::min(std::abs(apart), size - std::abs(apart)) : std::abs(apart);
  };
  return hops(shape.row(from) - shape.row(to), shape.rows) +
         hops(shape.column(from) - shape.column(to), shape.columns);
}

// Of a halo or an exchange.
int hops_to_farthest_peer(const CallParams& call, const Map& map) {
  int most = 0;
  const auto note = [&](NodeId from, NodeId to, std::size_t elements) {
    const Holders& holders = map.holders();
    if (elements > 0)
      most = std::max(most, hops_between(map.shape(), holders.holder(from), holders.holder(to)));
  };
  if (call.step().op == StepOp::exchange) {
    ExchangePeers(call).for_each_trade(call.members, note);
    return most;
  }
  for (const Rank rank : call.members) {
    for (const Direction side : kDirections) {
      if (const std::optional<Rank> peer = call.partner(rank, side))
        note(call.group.node(rank), call.group.node(*peer), call.step().count);
    }
  }
  return most;
}

// The elements that some one port or link must carry. Damage is left out, since a link or a node
// may come back in the middle of a step. Only a node's own links go by the map, with four ports.
double fullest_in_exchange(const CallParams& call, const Map& map, Forwarding forwarding) {
  const Holders& holders = map.holders();
  const Shape& shape = call.group.world.shape();
  std::vector<double> sent(shape.size());
  std::vector<double> received(shape.size());
  Crossings crossing;
  double times_hops = 0;
  ExchangePeers(call).for_each_trade(call.members, [&](NodeId from, NodeId to, std::size_t count) {
    from = holders.holder(from);
    to = holders.holder(to);
    const auto elements = static_cast<double>(from == to ? 0 : count);
    sent[index(from)] += elements;
    received[index(to)] += elements;
    crossing.add(shape, from, to, elements);
    times_hops += elements * hops_between(shape, from, to);
  });
  Crossings middle;
  double links = 0;
  for (std::size_t node = 0; node < shape.size(); ++node) {
    if (forwarding == Forwarding::links) {
      const double ports = links_of(map, node_id(node), call.group.over);
      sent[node] /= ports;
      received[node] /= ports;
    }
    for (const Direction hop : kDirections) {
      const std::optional<NodeId> next = shape.neighbour(node_id(node), hop);
      if (!next) continue;
      middle.add(shape, node_id(node), *next, 1);
      ++links;
    }
  }
  const double carriers =
      forwarding == Forwarding::port ? static_cast<double>(shape.size()) : links;
  double most = std::max(
      {std::ranges::max(sent), std::ranges::max(received), times_hops / std::max(carriers, 1.0)});
  for (const Direction way : kDirections)
    most = std::max(most, crossing.toward[index(way)] / std::max(middle.toward[index(way)], 1.0));
  return most;
}

int eccentricity(const Map& map, NodeId from, const std::vector<NodeId>& nodes) {
  const Paths paths(map, from);
  int hops = 0;
  for (const NodeId node : nodes) hops = std::max(hops, paths.distance(node));
  return hops;
}

}  // namespace

void Bound::set_map(const Map& map) {
  if (map == map_) return;
  map_ = map;
  diameters_.clear();
  exchanges_.clear();
}

double Bound::exchange_bytes(const CallParams& call) {
  auto& [members, bytes] = exchanges_[{call.call_index.step, call.group.id()}];
  if (!std::ranges::equal(members, call.members)) {
    members.assign(call.members.begin(), call.members.end());
    bytes =
        fullest_in_exchange(call, map_, forwarding_) * static_cast<double>(call.step().element());
  }
  return bytes;
}

int Bound::farthest_hops(const std::vector<NodeId>& nodes, std::optional<NodeId> root) {
  // A node may have come back since the map was set.
  Map map = map_;
  for (const NodeId node : nodes) map.set_live(node, true);
  if (root) return eccentricity(map, *root, nodes);
  const auto [known, is_new] = diameters_.try_emplace(nodes, 0);
  if (!is_new) return known->second;
  for (const NodeId node : nodes) {
    known->second = std::max(known->second, eccentricity(map, node, nodes));
  }
  return known->second;
}

std::vector<NodeId> Bound::holders_of(const CallParams& call) const {
  std::vector<NodeId> nodes = nodes_of(call);
  for (NodeId& node : nodes) node = map_.holders().holder(node);
  return nodes;
}

void Bound::add(const CallParams& call, BatchBound& batch) {
  batch.longest_call = std::max(batch.longest_call, seconds(call));
  const std::vector<NodeId> nodes = holders_of(call);
  const StepOp op = call.step().op;
  if (op == StepOp::allreduce || op == StepOp::barrier)
    batch.crossings += Seconds(speed_.latency).count() * farthest_hops(nodes, std::nullopt);
  const std::size_t bytes = trips_of(op) * call.step().result_bytes() * (nodes.size() - 1);
  batch.mean_port += static_cast<double>(bytes) /
                     static_cast<double>(nodes.size() * ports_of(forwarding_)) /
                     speed_.bytes_per_second;
}

double Bound::seconds(const CallParams& call) {
  const std::vector<NodeId> nodes = holders_of(call);
  const double bytes = call.step().op == StepOp::exchange ? exchange_bytes(call)
                       : forwarding_ == Forwarding::links ? link_bytes(call, map_, nodes.size())
                                                          : port_bytes(call, nodes.size());
  const double transmission = bytes / speed_.bytes_per_second;
  const double hop = Seconds(speed_.latency).count();
  if (transmission >= hop * static_cast<double>(map_.shape().size())) return transmission;
  const bool has_few_peers =
      call.step().op == StepOp::halo || call.step().collective() == Collective::exchange;
  if (call.script.batch && has_few_peers)
    return std::max(transmission, hop * hops_to_farthest_peer(call, map_));
  std::optional<NodeId> root;
  if (call.step().rooted()) root = map_.holders().holder(call.group.node(call.root()));
  return std::max(transmission, hop * farthest_hops(nodes, root));
}

}  // namespace gridcast::workload
