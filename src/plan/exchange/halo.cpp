#include "plan/exchange/halo.hpp"

#include <algorithm>

namespace gridcast::plan {

std::optional<NodeId> halo_peer(const CommTopology& topology, NodeId member, Direction side) {
  const Holders& holders = topology.map.holders();
  const std::optional<NodeId> home =
      holders.beside(topology.map.shape(), holders.home_held_by(member).value(), side);
  if (!home) return std::nullopt;
  const NodeId peer = holders.holder(*home);
  return std::ranges::binary_search(topology.members, peer) ? std::optional(peer) : std::nullopt;
}

std::shared_ptr<const Trades> halo_trades(const CommTopology& topology) {
  Trades trades{.is_whole = true};
  std::vector<Trade>& list = trades.list;
  list.reserve(kDirections.size() * topology.members.size());
  // Each member receives just what it sends, so one pass finds the most of both.
  for (const NodeId member : topology.members) {
    const auto first = std::ssize(list);
    std::uint64_t sides = 0;
    for (const Direction side : kDirections) {
      const std::optional<NodeId> peer = halo_peer(topology, member, side);
      if (!peer) continue;
      auto trade =
          std::ranges::lower_bound(list.begin() + first, list.end(), *peer, {}, &Trade::to);
      if (trade == list.end() || trade->to != *peer) trade = list.insert(trade, {member, *peer});
      ++trade->elements;
      ++sides;
    }
    trades.most_elements = std::max(trades.most_elements, sides);
    trades.most_peers = std::max<std::uint64_t>(trades.most_peers, std::ssize(list) - first);
  }
  trades.count = list.size();
  return std::make_shared<const Trades>(std::move(trades));
}

Problem halo_problem(std::shared_ptr<const Trades> trades, std::size_t side_bytes,
                     std::size_t element) {
  return {.collective = Collective::halo,
          .bytes = kDirections.size() * side_bytes,
          .element = element,
          .trades = std::move(trades),
          .unit = side_bytes};
}

}  // namespace gridcast::plan
