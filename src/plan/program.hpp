// One node's share of a plan: loops of steps, joined to other nodes' by bounded byte streams.
//
// It is a Kahn process network. Nothing in it can observe timing, so one run by the verifier speaks
// for all runs: the same bytes meet in the same order, and either all runs finish or none does.
#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <string>
#include <vector>

#include "grid/route.hpp"
#include "plan/problem.hpp"

namespace gridcast::plan {

inline constexpr std::size_t kMaxPacketBytes = 256 << 10;
// The most that the windows of a node's inlets may add up to.
inline constexpr std::size_t kMaxWindowBytes = 16 << 20;
// What they come to where they are wide only for speed. A pause fills them, and as much again at
// their writers, which must fit in a leader's memory (docs/settings.md).
inline constexpr std::size_t kWideWindowBytes = kMaxWindowBytes / 2;

// One of several ways among which a flow's packets are dealt, because a link is too slow for all.
struct SplitPath {
  Route route;
  bool relayed = false;
  std::size_t parts = 1;  // Its share of the bytes, beside the other paths' parts.
};

// One end of a channel: a stream of bytes from one lane to one lane, which may be on the same node.
// The two ends find each other by their nodes and `tag`.
struct ChannelEnd {
  NodeId peer{};
  std::uint32_t tag = 0;
  Route route;  // From this node to `peer`. An inlet's is the way back, for credit.
  // An outlet whose packets each node on the way receives and sends again, through its own port.
  bool relayed = false;
  // Bytes that may be written and not yet read. The same at both ends, and at least a packet. The
  // engine allows up to half as much again, so that it can return credit in batches.
  std::size_t window = 0;
  // For an outlet whose packets take several ways, an index into Program::splits. `route` is then
  // the one that carries most. The reader puts the packets back in order.
  std::optional<std::uint32_t> split;
};

// Where a step reads. A number from 0 is an index into Program::inlets.
using Source = std::int32_t;
inline constexpr Source kInput = -1;
inline constexpr Source kOutput = -2;  // What an earlier step of the same lane has kept.

// A step works through its range in fragments of Program::packet_bytes, the last of which may be
// short. For each, it waits until every source has those bytes and every sink has room for them.
// Then it combines the sources from left to right, and gives the result to every sink.
struct Step {
  // In round r, the range is moved on by r * stride and then cut off at `limit`, perhaps to
  // nothing. A step that only joins channels uses nothing but the size, so it may stand for
  // scattered bytes.
  Range range;
  std::size_t stride = 0;
  std::size_t limit = SIZE_MAX;
  std::size_t lag = 0;  // Rounds of the lane that the step sits out, before its own round 0.

  boost::container::small_vector<Source, 2> sources;
  boost::container::small_vector<std::uint32_t, 2> sinks;  // Indices into Program::outlets.
  bool keep = false;                                       // Also writes the node's output.
  // The lane goes on only once its sinks' readers have read all this step wrote. That hands links
  // over by message.
  bool await_delivery = false;

  Range in_round(std::size_t round) const {
    if (round < lag) return {range.offset, 0};
    const std::size_t offset = range.offset + (round - lag) * stride;
    return {offset, offset >= limit ? 0 : std::min(range.size, limit - offset)};
  }
  std::size_t bytes_over(std::size_t rounds) const {
    if (rounds <= lag) return 0;
    if (in_round(rounds - 1).size == range.size) return (rounds - lag) * range.size;
    std::size_t total = 0;
    for (std::size_t round = 0; round < rounds; ++round) total += in_round(round).size;
    return total;
  }
};

// Steps run in order, `rounds` times over. Lanes run at once, and take the port in the order in
// which they became ready. Consecutive short fragments for one sink share a packet if they can go
// without waiting.
struct Lane {
  std::vector<Step> steps;
  std::size_t rounds = 1;
  // Round r begins no sooner than r times this after the program does. That changes no byte, but
  // keeps a lane that waits for nobody from filling the port ahead of more urgent ones. It holds
  // only with emulation on.
  Duration pace{};
  bool paces_steps = false;    // Then a round's steps are spread evenly over its time, too.
  bool shares_packets = true;  // If not, each fragment is sent by itself, and so goes on sooner.
  // Of the lanes that are ready, those with the highest priority take the port first.
  std::size_t priority = 0;
};

struct Program {
  std::string algorithm;
  std::size_t packet_bytes = 0;  // A multiple of the element, and the same on all nodes.
  // How often a node may halve that for itself, to suit slow links. Each half of a fragment needs
  // no more than the whole did, so nothing can deadlock, and the same bytes meet in the same order.
  std::size_t halvings = 0;
  // Whether any node's data passes through another's router unrelayed. The same on all nodes.
  bool borrows_links = false;
  std::vector<ChannelEnd> recv_channels;
  std::vector<ChannelEnd> send_channels;
  std::vector<std::vector<SplitPath>> splits;  // One for each split flow, which its subflows share.
  std::vector<Lane> lanes;
  // By which members check that they made the same plan. See plan_hashes.hpp.
  std::uint64_t flows_hash = 0;     // The same on all nodes.
  std::uint64_t channels_hash = 0;  // Those of all nodes cancel out, by exclusive or.
};

}  // namespace gridcast::plan
