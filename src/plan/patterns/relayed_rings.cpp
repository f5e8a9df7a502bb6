#include "plan/patterns/relayed_rings.hpp"

#include <algorithm>

#include "plan/patterns/lattice.hpp"

namespace gridcast::plan {
namespace {

// For a shorter vector, the depth of rings may cost a healthy job more than a few percent.
constexpr Duration kLongSum = std::chrono::milliseconds(50);

// The ring's first node, if it has no cut.
NodeId first_after_cut(const Map& map, const Line& ring) {
  NodeId before = ring.nodes.back();
  for (const NodeId node : ring.nodes) {
    const std::optional<Direction> way = map.shape().direction(before, node);
    if (way && map.is_cut(before, *way)) return node;
    before = node;
  }
  return ring.nodes.front();
}

Line line_for_totals(const Map& map, const SparesSeen& spares, const Line& ring) {
  const auto& moved = spares.moved;
  const auto home = std::ranges::find_if(ring.nodes, [&](NodeId at) { return moved.contains(at); });
  const NodeId first = home != ring.nodes.end() ? *home : first_after_cut(map, ring);
  Line line{.nodes = ring.nodes};
  std::ranges::rotate(line.nodes, std::ranges::find(line.nodes, first));
  const auto is_on_ring = [&](NodeId node) { return std::ranges::count(ring.nodes, node) > 0; };
  for (const auto& [node, link] : moved) {
    if (!link || !std::ranges::all_of(std::array{node, link->first, link->second}, is_on_ring))
      continue;
    // A rank whose home is at one end of its holder's link goes next to the other end.
    std::erase(line.nodes, node);
    line.nodes.insert(link->first == node ? std::ranges::find(line.nodes, link->second)
                                          : std::ranges::find(line.nodes, link->first) + 1,
                      node);
  }
  return line;
}

}  // namespace

bool has_relayed_rings(const PlanContext& actual) {
  const std::optional<SparesSeen>& spares = actual.topology().spares;
  return spares && !actual.may_borrow() && (!spares->moved.empty() || !actual.map().cuts().empty());
}

RowEnds along_relayed_rings(Plan& plan, std::span<const Line> rings, const Chunks& pieces,
                            std::size_t owned, std::size_t rounds, std::size_t window) {
  const auto bytes_of = [owned](NodeId /*node*/) { return owned; };
  LinePlace ring(plan, rings, {Collective::reduce_scatter, bytes_of}, rounds, window);
  ring.lane_of_ring().with_priority(1).at_pace_of_relays();

  const CommTopology& actual = plan.actual().topology();
  const SparesSeen spares = actual.spares.value_or(SparesSeen());
  std::vector<Line> lines;
  Chunks pieces_on_line;
  for (const Line& row : rings) {
    lines.push_back(line_for_totals(actual.map, spares, row));
    if (std::ranges::count(row.nodes, plan.self()) == 0) continue;
    for (const NodeId node : lines.back().nodes)
      pieces_on_line.push_back(pieces[std::ranges::find(row.nodes, node) - row.nodes.begin()]);
  }
  LinePlace line(plan, lines, {Collective::allgather, bytes_of}, rounds, window);
  return {ring.position(), ring.reduce_scatter(pieces), line.allgather(pieces_on_line)};
}

bool is_left_to_rings(const PlanContext& context, const Problem& problem) {
  const CommTopology& topology = context.topology();
  if (topology.has_four_ports()) return false;
  if (!topology.spares || context.may_borrow() || problem.collective != Collective::allreduce ||
      topology.speed.transmission(problem.bytes) < kLongSum) {
    return false;
  }
  const std::optional<Lattice>& lattice = context.layout<Rectangle>().lattice;
  return lattice && lattice->height() > 1 && lattice->rows.front().closed();
}

}  // namespace gridcast::plan
