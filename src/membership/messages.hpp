// What neighbours say to each other to agree on the next map.
#pragma once

#include <compare>
#include <variant>

#include "base/codec.hpp"
#include "grid/map.hpp"

namespace gridcast::membership {

using base::Bytes;

// The random nonce comes before the leader's number, so that of many waves that start at once, most
// are put out within a few hops.
struct Ballot {
  std::uint64_t round = 0;
  std::uint64_t nonce = 0;
  NodeId leader{};

  auto operator<=>(const Ballot&) const = default;
  auto fields() { return std::tie(round, nonce, leader); }
};

// The next map, with the verdict on every open collective.
struct Decision {
  Epoch epoch{};
  Ballot origin;  // Of the survey that it was made from. It admits whoever answered that survey.
  std::vector<NodeId> dead;
  std::vector<Link> cuts;
  Rates rates;
  std::vector<NodeId> admitted;  // Ascending. Empty in the first map, which admits all.
  base::Bytes verdicts;
  // Only in a job with spares. See takeover.hpp.
  Holders::Moves moves;
  std::vector<NodeId> takers;  // Ascending: the nodes that begin to hold ranks, admitted or not.
  std::uint64_t keeper = 0;    // Of its casting vote.
  bool keeps_needed_nodes = false;  // For good, once a map has had it. See grid/needed_nodes.hpp.

  auto fields() {
    return std::tie(epoch, origin, dead, cuts, rates, admitted, verdicts, moves, takers, keeper,
                    keeps_needed_nodes);
  }
};

struct Vote {
  Ballot ballot;
  Decision decision;
  auto fields() { return std::tie(ballot, decision); }
};

// From the best to the worst. link_watch.hpp has the diagram.
enum class LinkState : std::uint8_t {
  up,
  on_probation,  // Up again, but not trusted with data if there is another way.
  down,
  held,    // Down because this end keeps it so. It may well work.
  silent,  // For the whole suspicion timeout.
  gone,    // The incarnation at the other end has ended.
};

struct LinkReport {
  NodeId node{};
  Direction direction{};
  LinkState state{};
  Share share = Share::full;  // Away from the node.
  auto fields() { return std::tie(node, direction, state, share); }
};

// For each idle node that listens, the call from which it has all shared results.
using HeardSince = std::map<NodeId, std::uint64_t>;

// What a wave has found so far.
struct Findings {
  std::vector<NodeId> members;
  std::vector<NodeId> joiners;
  std::vector<LinkReport> links;  // Those that are not up, or not at their full rate.
  std::map<NodeId, Share> slow_ports;
  std::optional<Vote> highest_vote;
  base::Bytes collectives;
  bool missing_were_heard = false;  // Since the last Stalled. See Stranded.
  bool some_were_members = false;   // A process that answered has been in a map, if only once.
  std::vector<NodeId> leaving;      // Members that ask to be left out.
  bool has_casting_vote = false;    // See grid/casting_votes.hpp.
  std::map<NodeId, std::uint64_t> keepers;  // Of the nodes that may be the next map's lowest.
  HeardSince heard_since;

  auto fields() {
    return std::tie(members, joiners, links, slow_ports, highest_vote, collectives,
                    missing_were_heard, some_were_members, leaving, has_casting_vote, keepers,
                    heard_since);
  }
};

// Paxos's first phase floods out, and its answers gather along the tree that the flood made.
struct Survey {
  auto fields() { return std::tie(); }
};
// The leader cannot decide yet.
struct Stalled {
  std::vector<NodeId> missing;
  std::uint32_t members = 0;  // Of the last map, that answered.
  bool has_quorum = false;
  std::vector<NodeId> unreached;  // All that did not answer. The way to the missing may lie there.
  bool tries_held_links = false;  // So nobody counts as out of reach yet.
  bool restarts_wait = false;     // Some of the missing were in reach a moment ago.
  bool some_are_behind_others = false;  // See Assessment for these three.
  bool is_tied = false;
  bool awaits_repair = false;
  auto fields() {
    return std::tie(missing, members, has_quorum, unreached, tries_held_links, restarts_wait,
                    some_are_behind_others, is_tied, awaits_repair);
  }
};
// From a child of the leader, which has waited out the timeout for all that are missing. The
// leader's own clock is slow if it keeps pausing.
struct WaitIsOver {
  auto fields() { return std::tie(); }
};
// Two processes of each of these nodes have answered, so the findings make no map. Those of them
// that are not members step aside for a while.
struct AnsweredTwice {
  std::vector<NodeId> nodes;
  auto fields() { return std::tie(nodes); }
};
// The second phase goes down the same tree, and is answered once a whole subtree has accepted.
struct Proposal {
  Decision decision;
  auto fields() { return std::tie(decision); }
};
struct Accepted {
  auto fields() { return std::tie(); }
};

struct WaveMessage {
  Epoch last_map{};
  Ballot ballot;
  std::variant<Survey, Findings, Stalled, Proposal, Accepted, WaitIsOver, AnsweredTwice> body;
  auto fields() { return std::tie(last_map, ballot, body); }
};

// From a node that this map lacks. A neighbour that is a member starts the recovery which admits
// it, at a moment when that costs the job least.
struct JoinRequest {
  Epoch last_map{};
  auto fields() { return std::tie(last_map); }
};

// These nodes of lost machines have started, and have their links up. See roll_call.hpp.
struct RollAnswers {
  Epoch last_map{};
  std::vector<NodeId> nodes;
  auto fields() { return std::tie(last_map, nodes); }
};

// These members have found no majority. Each says so over every link that comes up, and joiners
// pass it on, which takes less time than a survey does.
struct Stranded {
  Epoch last_map{};
  std::vector<NodeId> members;
  auto fields() { return std::tie(last_map, members); }
};

// Every node has answered a survey of this map from a process that has never been in one. So its
// job is over, and they are free to begin another.
struct Obituary {
  Ballot origin;  // Of the map.
  auto fields() { return std::tie(origin); }
};

// A rank's word to all ranks, whatever they are doing. Each node passes a text on once.
struct Bulletin {
  static constexpr std::size_t kLongest = 128;
  static constexpr Duration kKeptFor = std::chrono::seconds(60);

  std::string text;
  auto fields() { return std::tie(text); }
};

// Between two members' collectives, whose own control packets hold no bytes. It is lost only if a
// recovery follows.
struct RegisterNews {
  Epoch last_map{};
  Bytes bytes;
  auto fields() { return std::tie(last_map, bytes); }
};

// To the neighbours, from a node whose ranks are mostly inside calls. See
// engine/straggler_watch.hpp.
struct Waiting {
  std::uint8_t percent_away = 0;  // Of the recent time, for the rank that was away least.
  auto fields() { return std::tie(percent_away); }
};

// Who has waited for `rank-timeout`, and where, each with the age of that news. See
// engine/hang_watch.hpp.
struct Stuck {
  std::vector<std::pair<std::uint64_t, Duration>> nodes;
  std::vector<std::pair<std::uint64_t, Duration>> communicators;
  auto fields() { return std::tie(nodes, communicators); }
};

// See code_ledger.hpp.
struct CodeNews {
  struct Entry {
    std::uint64_t path = 0;  // A checksum.
    bool binds = false;      // If not, some rank has reloaded it, and the rest is 0.
    std::int64_t lateness = 0;
    std::uint64_t digest = 0;

    auto operator<=>(const Entry&) const = default;
    auto fields() { return std::tie(path, binds, lateness, digest); }
  };
  std::vector<Entry> entries;

  auto fields() { return std::tie(entries); }
};

using Message = std::variant<WaveMessage, Decision, JoinRequest, RollAnswers, Obituary, Bulletin,
                             RegisterNews, Stranded, Waiting, Stuck, CodeNews>;

// Whether every node and link that these name exists. `any` is any map of the job, for its shape
// and spares.
bool fits(const Decision& decision, const Map& any);
bool fits(const Message& message, const Map& any);

Map map_of(const Decision& decision, const Map& any);

}  // namespace gridcast::membership
