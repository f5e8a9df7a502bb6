// Where the messages of a node's ranks lie in an exchange's input and output (see plan::Trades).
#pragma once

#include "engine/buffers.hpp"
#include "engine/long_work.hpp"

namespace gridcast::engine {

// Messages with no elements, and those to or from absent ranks, are left out.
struct MessageLayout {
  struct Part {
    NodeId peer{};  // The node at the other end.
    Rank from = 0;  // For a halo, these two are both the slot.
    Rank to = 0;
    std::size_t listed = 0;
    Slot slot = 0;
    Address address = 0;
    std::size_t elements = 0;
  };

  // The calls are of one exchange, halo or all-to-all.
  MessageLayout(const RankMap& rank_map, std::span<const LocalCall> calls, Host& host);
  MessageLayout(const MessageLayout&) = delete;
  ~MessageLayout();

  // This node's trades alone, as if there were no others.
  plan::Trades own_trades() const;
  // What this node plans with, given what all members know.
  std::shared_ptr<const plan::Trades> completed(plan::Trades common) const;
  // The same for a halo or an all-to-all, whose pattern follows from the call.
  std::shared_ptr<const plan::Trades> without_census(const RankMap& rank_map,
                                                     const CollectiveArgs& call) const;

  // Cuts the long messages among this node's ranks into slices that take turns, so that all those
  // ranks copy at once. No other node sees their order. A Tally needs them whole.
  void interleave_own_trade(std::span<const LocalCall> calls);

  mutable LongWork work;
  NodeId self{};
  // Within a trade they go by sender, by receiver, and then as their rank listed them. So its two
  // ends agree on the order.
  std::vector<Part> sends;
  std::vector<Part> receives;
};

}  // namespace gridcast::engine
