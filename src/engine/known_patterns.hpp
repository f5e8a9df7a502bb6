// The named patterns of a communicator whose exchanges need no census (census.hpp).
//
// Invariant: at each sequence number, all members know the same names. For that, the list changes
// only with outcomes, which all members share. A change of members empties it, and so a node that
// has just come knows as much as the others.
#pragma once

#include "engine/buffers.hpp"

namespace gridcast::engine {

class KnownPatterns {
 public:
  static constexpr std::size_t kMost = 32;  // The one that has gone unused longest makes room.

  // Null if the call needs a census, or is no exchange.
  std::shared_ptr<const plan::Trades> trades_of(const CollectiveArgs& call) const;
  // If the rank gave this name to other messages, the other members would use the plan for those.
  void refuse_if_changed(Rank rank, CollectiveArgs& call) const;

  void on_success(std::span<const LocalCall> calls, std::shared_ptr<const plan::Trades> trades);
  // A batch may fail with its nodes at different places. So its uses count only from the next
  // fence, or from its success.
  void on_new_batch() { used_in_batch_.clear(); }
  void on_use_in_batch(const CollectiveArgs& call);
  void on_batch_agreed();
  void on_change_of_members() { known_.clear(); }

 private:
  struct Known {
    std::string name;
    std::shared_ptr<const plan::Trades> trades;
    std::map<Rank, std::pair<Messages, Messages>> messages;  // Of this node's ranks.
  };

  std::vector<Known>::const_iterator find(const CollectiveArgs& call) const;

  std::vector<Known> known_;                // The latest first.
  std::vector<std::string> used_in_batch_;  // The latest last.
};

}  // namespace gridcast::engine
