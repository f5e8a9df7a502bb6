// Who is to blame. In a stuck collective everybody waits, so waiting is no evidence: a culprit is
// what others wait for while it waits for nothing itself.
#pragma once

#include <set>

#include "observe/replay_prospect.hpp"

namespace gridcast::observe {

struct CollectiveProgress {
  std::string communicator;
  Sequence sequence = 0;
  Collective collective{};
  std::string algorithm;
  Duration running_for{};  // On the node that began first.
  std::size_t nodes_called = 0;
  std::size_t nodes_delivered = 0;
  std::vector<Rank> waiting_for;  // World ranks that had not called in either round.
};

struct LinkRate {
  Link link;
  double bytes_per_second = 0;  // While it was sending.
};

// Time that a node or a link lost between the two rounds, to its machine or to the network. The
// job may have made it up, so it is no culprit yet.
struct Delay {
  NodeId node{};
  std::optional<NodeId> toward;  // The far end of a link.
  Duration lost{};
  std::string evidence;
};

struct Culprit {
  enum class Kind : std::uint8_t {
    silent_node,
    left_out,
    no_vote,
    late_rank,
    slow_operation,
    crossed_calls,
    dead_link,
    slow_link,
    lossy_link,
    slow_rank
  };

  Kind kind{};
  NodeId node{};
  std::optional<Rank> rank;
  std::optional<NodeId> toward;  // The far end of a link.
  std::string evidence;
};

struct Diagnosis {
  Map map;  // The newest that any node holds.
  Slot ranks_per_node = 1;
  Epoch epoch{};
  std::size_t answered = 0;
  std::size_t recovering = 0;
  std::vector<NodeId> unanswered_but_heard;              // By a neighbour, so they still run.
  std::vector<CollectiveProgress> collectives;           // The longest running first.
  std::vector<engine::Status::AwaitedMessage> messages;  // Likewise.
  std::vector<LinkRate> links;                  // Those that have carried data, the slowest first.
  std::optional<std::uint64_t> link_conflicts;  // Nothing with emulation off.
  std::uint64_t plain_bytes = 0;                // Of all that answered. See Statistics.
  std::uint64_t sent_bytes = 0;
  std::vector<Delay> delays;  // The longest first.
  std::vector<Culprit> culprits;
  std::vector<engine::Status::Weakness> weaknesses;  // The dearest first.
  std::map<std::string, std::vector<NodeId>> gone;   // The nodes that seem not to run, by host.
  // Those of the hosts in `gone` that are up, and on which no node is known to have ended.
  std::set<std::string> stalled_hosts;
  std::map<NodeId, Wish> wishes;  // Of the nodes that are to give up their ranks.
  std::vector<NodeId> retired;    // They are out on purpose, and so no culprits.
  std::optional<Duration> checkpoint_age;
  std::optional<Duration> behind;
  std::optional<ReplayProspect> replay;

  RankTable ranks() const { return {map, ranks_per_node}; }
};

std::vector<Delay> find_delays(const JobStatus& survey);
Diagnosis diagnose(const JobStatus& survey);
// "rank 3 has waited 2 s to receive from rank 1"
std::string describe(const engine::Status::AwaitedMessage& message);
std::string_view name(Culprit::Kind kind);

}  // namespace gridcast::observe
