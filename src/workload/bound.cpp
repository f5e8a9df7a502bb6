#include "workload/bound.hpp"

#include <algorithm>

#include "grid/paths.hpp"

namespace gridcast::workload {
namespace {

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
  const auto whole = static_cast<double>(step.bytes());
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

double Bound::seconds(const CallParams& call) {
  using Seconds = std::chrono::duration<double>;
  const std::vector<NodeId> nodes = nodes_of(call);
  const double transmission = port_bytes(call, nodes.size()) / speed_.bytes_per_second;
  const double hop = Seconds(speed_.latency).count();
  if (transmission >= hop * static_cast<double>(map_.shape().size())) return transmission;
  std::optional<NodeId> root;
  if (call.step().rooted()) root = call.group.node(call.root());
  return std::max(transmission, hop * farthest_hops(nodes, root));
}

}  // namespace gridcast::workload
