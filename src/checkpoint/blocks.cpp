#include "checkpoint/blocks.hpp"

#include <numeric>

#include "engine/roles.hpp"

namespace gridcast::checkpoint {
namespace {

using client::CommIdentity;
using engine::CollectiveArgs;

std::size_t count_of(const CollectiveArgs& call, Rank rank) {
  return call.counts.empty() ? call.count : call.counts[rank];
}

// What travels east arrives as the west side.
std::vector<PeerBlock> sides(const CollectiveArgs& call, const CommIdentity& world, bool sent) {
  const RankTable& homes = world.homes;
  const std::size_t size = call.count * call.element;
  std::vector<PeerBlock> blocks;
  for (const Direction travel : kDirections) {
    const Direction side = sent ? travel : opposite(travel);
    if (const auto home = homes.holders().beside(homes.shape(), homes.home(world.rank), side))
      blocks.push_back({homes.rank_from(*home, homes.slot(world.rank)), index(side) * size, size});
  }
  return blocks;
}

std::vector<PeerBlock> all_blocks(const CollectiveArgs& call, const CommIdentity& world,
                                  bool sent) {
  if (call.collective == Collective::halo) return sides(call, world, sent);
  std::vector<PeerBlock> blocks;
  std::size_t offset = 0;
  const auto add = [&](Rank peer, std::size_t count) {
    blocks.push_back({peer, offset, count * call.element});
    offset += count * call.element;
  };
  const Collective from_root = sent ? Collective::scatter : Collective::gather;
  const Collective to_root = sent ? Collective::gather : Collective::scatter;
  if (call.collective == Collective::alltoall ||
      (call.collective == from_root && call.root == world.rank)) {
    for (Rank peer = 0; peer < world.size; ++peer) add(peer, count_of(call, peer));
  }
  if (call.collective == to_root) add(call.root, count_of(call, world.rank));
  for (const auto& [peer, count] : sent ? call.sends : call.receives) add(peer, count);
  return blocks;
}

std::vector<PeerBlock> between_nodes(std::vector<PeerBlock> blocks, const CommIdentity& world) {
  const auto per_node = static_cast<Rank>(world.homes.per_node());
  std::erase_if(blocks, [&](const PeerBlock& block) {
    return block.size == 0 || block.peer / per_node == world.rank / per_node;
  });
  return blocks;
}

}  // namespace

std::vector<PeerBlock> blocks_sent(const CollectiveArgs& call, const CommIdentity& world) {
  return between_nodes(all_blocks(call, world, true), world);
}

std::vector<PeerBlock> blocks_received(const CollectiveArgs& call, const CommIdentity& world) {
  return between_nodes(all_blocks(call, world, false), world);
}

std::size_t heard_bytes(const CollectiveArgs& call, const CommIdentity& world) {
  if (call.collective != Collective::broadcast && call.collective != Collective::allgather &&
      !engine::reduces(call.collective))
    return 0;
  if (!call.counts.empty())
    return std::reduce(call.counts.begin(), call.counts.end()) * call.element;
  return call.count * call.element * (engine::has_blocks(call.collective) ? world.size : 1);
}

}  // namespace gridcast::checkpoint
