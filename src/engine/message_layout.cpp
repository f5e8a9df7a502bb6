#include "engine/message_layout.hpp"

#include <algorithm>

namespace gridcast::engine {
namespace {

using Part = MessageLayout::Part;

std::vector<Part> parts_of(const RankMap& rank_map, std::span<const LocalCall> calls, bool sent) {
  std::vector<Part> parts;
  for (const LocalCall& local : calls) {
    const CollectiveArgs& call = *local.issue;
    Address address = sent ? call.input : call.output;
    const auto add = [&](Rank peer, std::size_t count) {
      const NodeId node = rank_map.node_of(peer);
      if (count > 0 && rank_map.map.live(node)) {
        parts.push_back(
            {node, sent ? local.rank : peer, sent ? peer : local.rank, local.slot, address, count});
      }
      address += count * call.element;
    };
    if (call.collective == Collective::alltoall) {
      for (Rank peer = 0; peer < std::ssize(rank_map.world_ranks); ++peer) add(peer, call.count);
    }
    for (const auto& [peer, count] : sent ? call.sends : call.receives) add(peer, count);
  }
  const NodeId self = rank_map.node_of(calls.front().rank);
  std::ranges::sort(parts, {}, [&](const Part& part) {
    return std::tuple(part.peer != self, part.peer, part.from, part.to, part.address);
  });
  return parts;
}

}  // namespace

MessageLayout::MessageLayout(const RankMap& rank_map, std::span<const LocalCall> calls)
    : self(rank_map.node_of(calls.front().rank)),
      sends(parts_of(rank_map, calls, true)),
      receives(parts_of(rank_map, calls, false)) {}

plan::Trades MessageLayout::own_trades() const {
  std::vector<plan::Trade> list;
  const auto add = [&](NodeId from, NodeId to, std::size_t elements) {
    if (list.empty() || list.back().from != from || list.back().to != to)
      list.push_back({from, to});
    list.back().elements += elements;
  };
  for (const Part& part : sends) add(self, part.peer, part.elements);
  for (const Part& part : receives) {
    if (part.peer != self) add(part.peer, self, part.elements);
  }
  return plan::Trades::of(std::move(list), false);
}

std::shared_ptr<const plan::Trades> MessageLayout::completed(plan::Trades common) const {
  if (!common.is_whole) common.list = own_trades().list;
  common.seal();
  return std::make_shared<const plan::Trades>(std::move(common));
}

plan::Trades even_trades(const RankMap& rank_map, std::size_t count) {
  std::size_t most_ranks = 0;
  for (const NodeId node : rank_map.nodes())
    most_ranks = std::max(most_ranks, rank_map.ranks_on(node).size());
  return {.count = rank_map.nodes().size() * rank_map.nodes().size(),
          .most_elements = most_ranks * rank_map.by_node.size() * count,
          .most_peers = rank_map.nodes().size()};
}

}  // namespace gridcast::engine
