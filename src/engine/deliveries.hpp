// An exchange whose ranks all know its every message, and in which an idle node can be sent one. So
// ranks that go home send their images ahead, and need not fetch them (checkpoint/hand_over.cpp).
//
// Such a call needs no census, and listeners take part in it (listening.hpp). A rank's message to
// itself goes to its home, or to the node that the call `entrusts`, or nowhere unless that is
// listening.
#pragma once

#include "engine/rank_map.hpp"
#include "plan/exchange/trades.hpp"

namespace gridcast::engine {

std::optional<NodeId> destination(Rank from, Rank to, const CollectiveArgs& call,
                                  const RankMap& rank_map);
std::shared_ptr<const plan::Trades> trades_of_deliveries(const CollectiveArgs& call,
                                                         const RankMap& rank_map);
std::size_t bytes_delivered_to(NodeId node, const CollectiveArgs& call, const RankMap& rank_map);

}  // namespace gridcast::engine
