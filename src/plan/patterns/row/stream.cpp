#include "plan/patterns/row/stream.hpp"

#include <algorithm>

#include "plan/patterns/row/axis.hpp"

namespace gridcast::plan::row {
namespace {

// A member has three links besides the broken one, or two at a mesh's edge. Six ways suit both.
constexpr std::size_t kUsualWays = 6;

std::size_t hub_of(const Problem& problem, const std::vector<NodeId>& nodes) {
  const bool has_root = is_one_piece(problem.collective) ||
                        problem.collective == Collective::scatter ||
                        problem.collective == Collective::gather;
  if (has_root) return std::ranges::find(nodes, problem.root) - nodes.begin();
  // An even line has two middles, and both directions must name the same one.
  return (nodes.size() - (nodes.front() < nodes.back() ? 0 : 1)) / 2;
}

}  // namespace

// With w ways, the longest has up to 2w more links, and a relay carries about 1/w of the packets.
std::size_t LineStream::Hop::ways(std::size_t packet_bytes) const {
  for (const std::size_t count : {kMostWays, kUsualWays, std::size_t{2}}) {
    if (count <= most_ways && count * count * packet_bytes <= bytes) return count;
  }
  return 1;
}

LineStream::LineStream(const PlanContext& context, const Problem& problem, std::vector<NodeId> line)
    : nodes(std::move(line)), hub(hub_of(problem, nodes)), hops(nodes.size() - 1) {
  const Collective collective = problem.collective;
  root_works_twice = is_one_piece(collective) && hub > 0 && hub < end();
  if (problem.blocks.empty()) {
    passages.push_back({.range = {0, problem.bytes},
                        .first = collective == Collective::broadcast ? hub : 0,
                        .last = collective == Collective::reduce ? hub : end()});
  }
  for (std::size_t owner = problem.blocks.size(); owner-- > 0;) {
    Passage passage{problem.blocks[context.place(nodes[owner])], owner, owner};
    if (collective == Collective::scatter) passage.first = hub;
    if (collective == Collective::gather) passage.last = hub;
    if (collective == Collective::reduce_scatter) passage.first = 0;
    if (collective == Collective::allgather) passage.last = end();
    if (passage.first <= passage.last && passage.range.size > 0) passages.push_back(passage);
  }

  std::vector<std::size_t> joining(nodes.size());
  std::vector<std::size_t> leaving(nodes.size());
  for (const Passage& passage : passages) {
    joining[passage.first] += passage.range.size;
    leaving[passage.last] += passage.range.size;
  }
  // On a mesh, the other rows' roots send or receive the vector twice. A hop beside the root has to
  // get past their column, so it takes more ways.
  const bool roots_are_busy = is_one_piece(collective) && !Axis(context).is_ring();
  std::size_t bytes = 0;
  for (std::size_t from = 0; from < end(); ++from) {
    Hop& hop = hops[from];
    hop.bytes = bytes = bytes + joining[from] - leaving[from];
    hop.links = links_between(context, nodes[from], nodes[from + 1]);
    const bool is_beside_root = from == hub || from + 1 == hub;
    if (hop.links > 1) hop.most_ways = roots_are_busy && is_beside_root ? kMostWays : kUsualWays;
  }
}

std::size_t LineStream::depth(std::size_t from, std::size_t to, std::size_t packet_bytes) const {
  std::size_t links = 0;
  for (; from < to; ++from) {
    const std::size_t ways = hops[from].ways(packet_bytes);
    links += hops[from].links + (ways > 2 ? 2 * ways : 0);
  }
  return links;
}

LineStreams streams_along(const PlanContext& context, const Problem& problem,
                          const std::vector<NodeId>& line) {
  return {LineStream(context, problem, line),
          LineStream(context, problem, {line.rbegin(), line.rend()})};
}

std::size_t links_between(const PlanContext& context, NodeId one, NodeId other) {
  const std::optional<Direction> direction = context.shape().direction(one, other);
  if (direction && !context.map().is_cut(one, *direction)) return 1;
  return Axis(context).distance(one, other) + 2;
}

}  // namespace gridcast::plan::row
