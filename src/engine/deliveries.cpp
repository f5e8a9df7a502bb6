#include "engine/deliveries.hpp"

#include <algorithm>

namespace gridcast::engine {

std::optional<NodeId> destination(Rank from, Rank to, const CollectiveArgs& call,
                                  const RankMap& rank_map) {
  if (from != to) return rank_map.node_of(to);
  const NodeId idle = call.entrusts ? call.entrusts->successor : rank_map.home_of(from);
  const bool listens = std::ranges::count(rank_map.listeners(), idle, &plan::Leaf::node) > 0;
  return listens ? std::optional(idle) : std::nullopt;
}

std::shared_ptr<const plan::Trades> trades_of_deliveries(const CollectiveArgs& call,
                                                         const RankMap& rank_map) {
  std::map<std::pair<NodeId, NodeId>, std::size_t> totals;
  for (const auto& [from, to, count] : call.deliveries) {
    const std::optional<NodeId> node = destination(from, to, call, rank_map);
    if (node) totals[{rank_map.node_of(from), *node}] += count;
  }
  std::vector<plan::Trade> list;
  list.reserve(totals.size());
  for (const auto& [ends, count] : totals) list.push_back({ends.first, ends.second, count});
  return std::make_shared<const plan::Trades>(plan::Trades::of(std::move(list), true));
}

std::size_t bytes_delivered_to(NodeId node, const CollectiveArgs& call, const RankMap& rank_map) {
  std::size_t bytes = 0;
  for (const auto& [from, to, count] : call.deliveries)
    bytes += destination(from, to, call, rank_map) == node ? count * call.element : 0;
  return bytes;
}

}  // namespace gridcast::engine
