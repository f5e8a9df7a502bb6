// What a node can say about itself at any moment, even while the job is stuck.
#pragma once

#include "engine/replay_log.hpp"
#include "grid/weak_spots.hpp"

namespace gridcast::engine {

// See straggler_watch.hpp.
struct SlowRank {
  Rank rank = 0;
  std::uint8_t percent_lost = 0;  // Of the job's recent time.
  double share_lost() const { return percent_lost / 100.0; }
  auto fields() { return std::tie(rank, percent_lost); }
};

struct Status {
  struct Neighbour {
    NodeId node{};
    bool up = false;
    Duration silent_for{};
    NodeCounters::LinkCount sent;
    auto fields() { return std::tie(node, up, silent_for, sent); }
  };

  // A communicator's first undecided collective.
  struct Open {
    CommunicatorId id{};
    std::string name;
    Sequence sequence = 0;
    std::optional<Collective> collective;  // Once any of this node's ranks has called.
    std::vector<Rank> called;              // This node's, as world ranks.
    std::vector<Rank> not_called;
    std::string algorithm;
    Duration running_for{};
    bool matched = false;
    bool delivered = false;
    std::optional<Rank> in_operation;  // The world rank that is running a custom operation for it,
    Duration operation_for{};          // and since when it has not returned from that.
    auto fields() {
      return std::tie(id, name, sequence, collective, called, not_called, algorithm, running_for,
                      matched, delivered, in_operation, operation_for);
    }
  };

  // A weak spot that this node speaks for (see slowdown_reporter.hpp).
  struct Weakness {
    WeakSpot::Kind kind{};
    NodeId node{};
    // What the program's largest calls should take, with the spot and without. 0 if not yet known.
    Duration with{};
    Duration without{};
    std::string text;
    auto fields() { return std::tie(kind, node, with, without, text); }
  };

  // One that a rank of this node has waited for, with no other succeeding meanwhile.
  struct AwaitedMessage {
    Rank rank = 0;
    MessageWait wait;
    Duration waited{};
    auto fields() { return std::tie(rank, wait, waited); }
  };

  NodeId node{};
  bool emulated = false;  // Otherwise its links count no conflicts.
  Epoch epoch{};
  Epoch called_under{};  // The latest map under which a rank here began a call, or one failed.
  bool member = false;
  // Its ranks began the job, or have had a success in it. A spare or a newcomer cannot know whether
  // the job has finished.
  bool takes_part = false;
  bool recovering = false;
  // Its last survey found no majority, or it has yet to be admitted; and every one of its ranks has
  // a call open, or is joining or leaving.
  bool needs_majority = false;
  std::uint64_t unreached_until_repair = 0;  // Nodes, while the map is cut in two.
  bool leaving = false;                      // All its ranks are.
  std::vector<NodeId> dead;
  std::vector<std::pair<NodeId, NodeId>> cuts;
  Rates rates;
  Holders::Moves moves;
  Wish wish = Wish::stay;
  std::optional<SlowRank> slow_rank;
  std::optional<Duration> checkpoint_age;
  std::optional<Duration> behind;  // See checkpoint_clock.hpp.
  ReplayStatus replay;
  std::vector<Weakness> weaknesses;
  std::vector<Neighbour> neighbours;
  std::vector<Open> communicators;
  std::vector<AwaitedMessage> messages;
  std::uint64_t successes = 0;
  std::uint64_t failures = 0;
  std::uint64_t relayed_bytes = 0;
  std::uint64_t resent_bytes = 0;
  std::uint64_t plain_bytes = 0;  // See Statistics.
  std::uint64_t sent_bytes = 0;
  Duration port_time_lost{};
  // A real driver adds the rest, and the network's counts in `neighbours`.
  Duration late{};
  Duration run_queue_wait{};  // Of all the threads of the node's process.
  Duration stolen{};          // From each core of its machine, on average, since that started.

  // A change to these, or to their parts, needs new versions in bootstrap/mailbox.hpp.
  auto fields() {
    return std::tie(node, emulated, epoch, called_under, member, takes_part, recovering,
                    needs_majority, unreached_until_repair, leaving, dead, cuts, rates, weaknesses,
                    neighbours, communicators, successes, failures, relayed_bytes, resent_bytes,
                    plain_bytes, sent_bytes, port_time_lost, late, run_queue_wait, stolen, moves,
                    wish, slow_rank, checkpoint_age, behind, replay, messages);
  }
};

}  // namespace gridcast::engine
