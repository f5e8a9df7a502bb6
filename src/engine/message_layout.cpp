#include "engine/message_layout.hpp"

#include <algorithm>
#include <bit>

#include "engine/deliveries.hpp"
#include "plan/exchange/halo.hpp"

namespace gridcast::engine {
namespace {

using Part = MessageLayout::Part;

void add_messages(std::vector<Part>& parts, const RankMap& rank_map, const LocalCall& local,
                  bool sent, LongWork& work) {
  const CollectiveArgs& call = *local.issue;
  Address address = sent ? call.input : call.output;
  const auto add = [&](Rank peer, std::size_t count) {
    work.step();
    const std::optional<NodeId> node = call.deliveries.empty()
                                           ? rank_map.node_of(peer)
                                           : destination(local.rank, peer, call, rank_map);
    if (count > 0 && node && rank_map.map.live(*node)) {
      parts.push_back({*node, sent ? local.rank : peer, sent ? peer : local.rank, parts.size(),
                       local.slot, address, count});
    }
    address += count * call.element;
  };
  if (call.collective == Collective::alltoall) {
    for (Rank peer = 0; peer < std::ssize(rank_map.world_ranks); ++peer) add(peer, call.count);
  }
  for (const auto& [peer, count] : sent ? call.sends : call.receives) add(peer, count);
}

// A side goes to the same slot of the next node. What travels east arrives as the west side.
void add_sides(std::vector<Part>& parts, const RankMap& rank_map, NodeId self,
               std::span<const LocalCall> calls, bool sent) {
  for (const Direction travel : kDirections) {
    const Direction side = sent ? travel : opposite(travel);
    const std::optional<NodeId> peer = plan::halo_peer(*rank_map.topology, self, side);
    if (!peer) continue;
    for (const auto& [slot, rank, call] : calls) {
      const Address address =
          (sent ? call->input : call->output) + index(side) * call->count * call->element;
      parts.push_back({*peer, Rank(slot), Rank(slot), parts.size(), slot, address, call->count});
    }
  }
}

std::vector<Part> parts_of(const RankMap& rank_map, NodeId self, std::span<const LocalCall> calls,
                           bool sent, LongWork& work) {
  constexpr std::size_t kUsualMessages = 8;
  std::size_t listed = 0;
  for (const auto& [slot, rank, call] : calls)
    listed += (sent ? call->sends : call->receives).size();
  std::vector<Part> parts;
  parts.reserve(listed > 0 ? listed : kUsualMessages * calls.size());
  if (calls.front().issue->collective == Collective::halo) {
    add_sides(parts, rank_map, self, calls, sent);
  } else {
    for (const LocalCall& local : calls) add_messages(parts, rank_map, local, sent, work);
  }
  std::ranges::sort(parts.data(), parts.data() + parts.size(), [&](const Part& a, const Part& b) {
    work.step();
    if (a.peer != b.peer) return b.peer != self && (a.peer == self || a.peer < b.peer);
    if (a.from != b.from) return a.from < b.from;
    return a.to != b.to ? a.to < b.to : a.listed < b.listed;
  });
  return parts;
}

// Each round has a slice of every message. Within it each rank sends to the next, and then to the
// one after that. The order follows from the messages alone, so sends and receives stay in step.
void interleave(std::vector<Part>& parts, NodeId self, std::span<const LocalCall> calls,
                LongWork& work) {
  constexpr std::size_t kBytesOfTurn = 1 << 20;  // Of all ranks. The local stage holds a few.
  constexpr std::size_t kMostSlices = 8192;
  const auto own = std::span(parts).first(std::ranges::count(parts, self, &Part::peer));
  const std::size_t element = calls.front().issue->element;
  std::size_t elements = 0;
  for (const Part& part : own) elements += part.elements;
  if (calls.size() == 1 || elements * element <= kBytesOfTurn) return;
  const std::size_t step = 1 + std::max((kBytesOfTurn / std::bit_ceil(calls.size()) - 1) / element,
                                        elements / kMostSlices);
  const auto call_of = [&](Rank rank) {
    return std::ranges::lower_bound(calls, rank, {}, &LocalCall::rank);
  };
  std::vector<Part> slices;
  slices.reserve(parts.size() + elements / step);
  for (const Part& whole : own) {
    work.step();
    const std::size_t distance = call_of(whole.to) - call_of(whole.from) + std::ssize(calls);
    for (std::size_t begin = 0; begin < whole.elements; begin += step) {
      Part& slice = slices.emplace_back(whole);
      slice.listed = begin / step * calls.size() + distance % calls.size();
      slice.address += begin * element;
      slice.elements = std::min(step, whole.elements - begin);
    }
  }
  std::ranges::stable_sort(slices, {}, [&](const Part& slice) {
    work.step();
    return slice.listed;
  });
  for (const Part& other : std::span(parts).subspan(own.size())) {
    work.step();
    slices.push_back(other);
  }
  work.let_go_of(parts);
  parts = std::move(slices);
}

// What all members know of an all-to-all with so many elements in each block.
plan::Trades even_trades(const RankMap& rank_map, std::size_t count) {
  std::size_t most_ranks = 0;
  for (const NodeId node : rank_map.nodes())
    most_ranks = std::max(most_ranks, rank_map.ranks_on(node).size());
  return {.count = rank_map.nodes().size() * rank_map.nodes().size(),
          .most_elements = most_ranks * rank_map.by_node.size() * count,
          .most_peers = rank_map.nodes().size()};
}

}  // namespace

MessageLayout::MessageLayout(const RankMap& rank_map, std::span<const LocalCall> calls, Host& host)
    : work(host),
      self(rank_map.node_of(calls.front().rank)),
      sends(parts_of(rank_map, self, calls, true, work)),
      receives(parts_of(rank_map, self, calls, false, work)) {}

MessageLayout::~MessageLayout() {
  work.let_go_of(sends);
  work.let_go_of(receives);
}

void MessageLayout::interleave_own_trade(std::span<const LocalCall> calls) {
  if (calls.front().issue->collective == Collective::halo) return;
  interleave(sends, self, calls, work);
  interleave(receives, self, calls, work);
}

plan::Trades MessageLayout::own_trades() const {
  std::vector<plan::Trade> list;
  const auto add = [&](NodeId from, NodeId to, std::size_t elements) {
    work.step();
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
  return std::make_shared<const plan::Trades>(std::move(common));
}

std::shared_ptr<const plan::Trades> MessageLayout::without_census(
    const RankMap& rank_map, const CollectiveArgs& call) const {
  return call.collective == Collective::halo ? rank_map.halo_trades()
                                             : completed(even_trades(rank_map, call.count));
}

}  // namespace gridcast::engine
