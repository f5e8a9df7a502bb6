#include "engine/problem.hpp"

#include <numeric>

#include "engine/roles.hpp"

namespace gridcast::engine {

plan::Problem problem_of(const Issue& call, const Seating& seating) {
  plan::Problem problem{
      .collective = call.collective == Collective::split ? Collective::allgather : call.collective,
      .element = reduces(call.collective) ? call.element : std::gcd(call.element, 8U),
      .root = has_root(call.collective) ? seating.node_of(call.root) : seating.nodes().front()};
  if (!has_blocks(problem.collective)) {
    const std::size_t sides =
        call.collective == Collective::halo ? kDirections.size() * seating.ranks_per_node : 1;
    problem.bytes = sides * call.count * call.element;
    return problem;
  }
  std::optional<NodeId> last_node;
  for (const Rank rank : seating.by_node) {
    if (seating.node_of(rank) != last_node) problem.blocks.push_back({problem.bytes, 0});
    last_node = seating.node_of(rank);
    problem.blocks.back().size += block_bytes(call, rank);
    problem.bytes = problem.blocks.back().end();
  }
  return problem;
}

}  // namespace gridcast::engine
