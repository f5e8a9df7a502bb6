// Answers a newcomer's calls of numbers that are over (replay.hpp), with no other node.
//
// All the node's ranks recall the same calls, in order. Once all have made one, each gets its part
// of the result that the node has heard, or else the blocks that ranks of this node send it. Blocks
// from other nodes are the rank's own affair, and so are a batch's short results.
#pragma once

#include <deque>

#include "engine/buffers.hpp"
#include "engine/node_context.hpp"

namespace gridcast::engine {

class Recalls {
 public:
  explicit Recalls(NodeContext& context)
      : context_(context), calls_(context.config.ranks_per_node) {}

  void issue(Slot slot, CollectiveArgs&& call) { calls_[slot].push_back(std::move(call)); }
  bool is_due() const {
    return context_.holds_world ? !calls_.front().empty() : context_.heard.has_heard_any();
  }
  // These two are for a node that holds ranks. After a replay, it frees what is left of the record.
  // Returns whether more could be done at once. If a call cannot be answered, the node asks that
  // all go back, and the call waits for that.
  bool advance(const RankMap& world);
  void fail_all(Error error);

 private:
  // The bytes of the call's vector that are yet to be given, and where they come from.
  struct Answer {
    Buffers buffers;
    plan::Range left;
    std::shared_ptr<HeardResult> heard;  // If null, they come from the ranks' inputs.
    std::deque<std::pair<std::size_t, Combined>> fetched;  // By offset.
  };

  // Returns why it cannot.
  std::optional<std::string> begin(const RankMap& world);
  std::optional<std::string> begin_trades(const RankMap& world, std::span<const LocalCall> calls);
  bool give_some(Answer& answer);
  bool give_up(std::string_view why);  // Returns true, since a decision is then due.
  void finish_first(Slot slot, Error error);

  NodeContext& context_;
  std::vector<std::deque<CollectiveArgs>> calls_;  // By slot.
  std::optional<Answer> answer_;                   // To the first of each.
  bool is_stuck_ = false;
};

}  // namespace gridcast::engine
