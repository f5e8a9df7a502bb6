// Finds a rank that has hung, for `rank-timeout`.
//
// A rank *waits* while it is in a blocking call, or waits for a request or keeps testing it. Sends
// and receives count as calls. A node is *stuck* once its ranks have waited for the timeout with no
// success. A rank has hung if
//
// 1. it has neither made a call nor waited for that long, and
// 2. half of its peers (see straggler_watch.hpp) and at least two are stuck, or half of the other
//    nodes that hold ranks. So it is not blamed for computing as long as most do.
// 3. They wait on a communicator of its own, on which it has had no request open in that time.
//
//   Stuck  to the neighbours, each second and at any news, while some node is known to be stuck
//
// The timeout stands still in a replay, since a newcomer starts and computes alone. So that one
// which hangs cannot hold the job for ever, the same rules apply there with a far longer limit.
//
// Only a rank's own node judges it. Idle spares pass the word on.
#pragma once

#include <functional>
#include <map>

#include "engine/node.hpp"
#include "membership/messages.hpp"

namespace gridcast::engine {

class HangWatch {
 public:
  struct OpenCall {
    Slot slot = 0;
    CommunicatorId communicator{};
    bool is_request = false;
  };
  struct Sample {
    const Map& map;
    std::uint64_t successes = 0;  // So far.
    std::vector<OpenCall> calls;
    std::span<const std::optional<NodeRequest>> asked;  // By slot.
  };
  using IsMember = std::function<bool(Slot, CommunicatorId)>;
  struct Hung {
    Rank rank = 0;
    Duration silent_for{};
  };

  explicit HangWatch(const NodeConfig& config)
      : config_(config), timeout_(config.timeouts.hang.value()), ranks_(config.ranks_per_node) {}

  void on_command(Slot slot, const Command& command, Time now);
  void hear(const membership::Stuck& word, Time now);
  // While the world is held. The dead rank has computed for at most `checkpoint_age`.
  void pause(Duration checkpoint_age);
  void resume();
  // Returns what to tell the neighbours.
  std::optional<membership::Stuck> sample(const Sample& sample, Time now);
  std::optional<Hung> hung_rank(const Map& map, const IsMember& is_member) const;

 private:
  using LastSeen = std::map<std::uint64_t, Time>;
  struct Local {
    std::uint32_t threads_waiting = 0;
    std::optional<Time> tested_at;
    Duration silent_for{};
    std::map<std::uint64_t, Duration> waited;  // By communicator, since the last success.
    LastSeen requests;                         // By communicator.
  };

  bool most_are_stuck(const Map& map, const Local& but) const;
  bool is_stuck(const Local& rank) const;
  void note(LastSeen& seen, std::uint64_t key, Time when);

  const NodeConfig& config_;
  Duration timeout_;
  std::optional<std::vector<Local>> before_pause_;
  std::vector<Local> ranks_;  // By slot.
  LastSeen stuck_nodes_;
  LastSeen stuck_communicators_;
  std::uint64_t successes_ = 0;
  Time sampled_at_;
  Time told_at_;
  bool has_news_ = false;
};

}  // namespace gridcast::engine
