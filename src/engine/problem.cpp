#include "engine/problem.hpp"

#include <numeric>

#include "engine/roles.hpp"

namespace gridcast::engine {

plan::Problem problem_of(const CollectiveArgs& call, const RankMap& rank_map) {
  plan::Problem problem{
      .collective = call.collective == Collective::split ? Collective::allgather : call.collective,
      .element = reduces(call.collective) ? call.element : std::gcd(call.element, 8U),
      .root = has_root(call.collective) ? rank_map.node_of(call.root) : rank_map.nodes().front()};
  if (!has_blocks(problem.collective)) {
    const std::size_t sides =
        call.collective == Collective::halo ? kDirections.size() * rank_map.table.per_node() : 1;
    problem.bytes = sides * call.count * call.element;
    return problem;
  }
  std::optional<NodeId> last_node;
  for (const Rank rank : rank_map.by_node) {
    if (rank_map.node_of(rank) != last_node) problem.blocks.push_back({problem.bytes, 0});
    last_node = rank_map.node_of(rank);
    problem.blocks.back().size += block_bytes(call, rank);
    problem.bytes = problem.blocks.back().end();
  }
  return problem;
}

plan::Problem problem_of(const CollectiveArgs& call, std::shared_ptr<const plan::Trades> trades) {
  const std::size_t bytes = trades->most_elements * call.element;
  return {.collective = call.collective,
          .bytes = bytes,
          .element = std::gcd(call.element, 8U),
          .trades = std::move(trades),
          .unit = call.element};
}

}  // namespace gridcast::engine
