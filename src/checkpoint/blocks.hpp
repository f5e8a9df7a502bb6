// The parts of a call's buffers that go from one rank to one rank of another node: a scatter's and
// a gather's blocks, a halo's sides, and the messages of an exchange or an all-to-all. No spare
// hears those, so their senders keep them. What a node's ranks send each other, it trades again.
#pragma once

#include <vector>

#include "client/state.hpp"

namespace gridcast::checkpoint {

// The peer of a batch's short result, which every rank keeps as if it had sent it.
inline constexpr Rank kEveryRank = -1;

struct PeerBlock {
  Rank peer = 0;
  std::size_t offset = 0;  // In the input or the output, in bytes.
  std::size_t size = 0;
};

// Of a call of the world. Both ends list what one sends the other in the same order.
std::vector<PeerBlock> blocks_sent(const engine::CollectiveArgs& call,
                                   const client::CommIdentity& world);
std::vector<PeerBlock> blocks_received(const engine::CollectiveArgs& call,
                                       const client::CommIdentity& world);
// The size of its result, if idle spares listen to that, and otherwise 0.
std::size_t heard_bytes(const engine::CollectiveArgs& call, const client::CommIdentity& world);

}  // namespace gridcast::checkpoint
