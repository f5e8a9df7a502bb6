// What a node knows of the messages that its ranks wait for. It cannot see that for itself, since
// ranks do the matching. So each tells it of its longer waits (client/message_waits.hpp).
#pragma once

#include "engine/commands.hpp"

namespace gridcast::engine {

class AwaitedMessages {
 public:
  explicit AwaitedMessages(Slot slots) : ranks_(slots) {}

  void hear(Slot slot, MessageWaits&& word, Time now) {
    Local& rank = ranks_[slot];
    const bool went_on = word.has_progressed || of(slot, now).empty();
    if (went_on) rank.since = now - (word.tested ? Duration() : MessageWaits::kPatience);
    rank.lasting = std::move(word.lasting);
    if (word.tested || went_on) rank.tested = word.tested;
    if (word.tested) rank.tested_at = now;
  }

  // A rank that keeps testing a request waits for it.
  std::vector<MessageWait> of(Slot slot, Time now) const {
    const Local& rank = ranks_[slot];
    if (!rank.lasting.empty() || !rank.tested || now - rank.tested_at > kLifeOfTest)
      return rank.lasting;
    return {*rank.tested};
  }
  Duration waited(Slot slot, Time now) const { return now - ranks_[slot].since; }

 private:
  static constexpr Duration kLifeOfTest = 4 * MessageWaits::kPatience;

  struct Local {
    std::vector<MessageWait> lasting;
    std::optional<MessageWait> tested;
    Time tested_at;
    Time since;
  };

  std::vector<Local> ranks_;
};

}  // namespace gridcast::engine
