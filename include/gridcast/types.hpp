// The words that Gridcast's API is written in.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#define GRIDCAST_API [[gnu::visibility("default")]]

namespace gridcast {

// A process's number in one communicator. It never changes, whoever leaves or comes.
using Rank = int;

// A collective's number in its communicator, from 0. Failures keep their numbers.
using Sequence = std::uint64_t;

// Counts the agreed maps of the grid. The first is 1.
enum class Epoch : std::uint32_t {};

enum class Collective : std::uint8_t {
  broadcast,
  scatter,
  gather,
  allgather,
  reduce,
  allreduce,
  reduce_scatter,
  barrier,
  halo,
  split,  // Also a duplicate.
  leave,
  exchange,
  alltoall,
  alltoallv,
  save,
  restore,  // Also Communicator::start_over().
  batch,    // Its end.
  finish,
  begin_timestep,
  send,     // These two are no collectives, but their outcomes name them.
  receive,  // Also a probe.
};

// What a sender marks a message with, and a receive picks it by.
using Tag = std::uint64_t;

// The tags that a receive takes: those that equal `tag` in all bits but the `ignored` ones.
struct Tags {
  constexpr Tags(Tag tag = 0, Tag ignored = 0) : tag(tag), ignored(ignored) {}  // NOLINT: implicit.
  constexpr bool has(Tag other) const { return ((other ^ tag) & ~ignored) == 0; }

  Tag tag;
  Tag ignored;
};

inline constexpr Tags any_tag{0, ~Tag{0}};
inline constexpr Rank any_rank = -1;

// So many elements, to or from one rank.
struct PeerCount {
  Rank peer = 0;
  std::size_t count = 0;
};

// One rank's part in an exchange. Its messages lie end to end in the buffers, in this order. Those
// between two ranks pair off in order too, and must have equal counts. A count of 0 is no message.
//
// It is a plain value, which a rank makes by itself, as often as it likes. The members compare
// their parts in the first exchange that bears the name, and again after a change of members.
struct Pattern {
  // The same on all ranks. On one communicator it stands for one set of messages, and a rank that
  // gives it to others is `refused`. With no name, they are compared in every call, and may change.
  std::string name;
  std::vector<PeerCount> sends;
  std::vector<PeerCount> receives;
};

// c64 and c128 are complex numbers: pairs of f32 and of f64. They have no min or max.
enum class Type : std::uint8_t { byte, i32, i64, u32, u64, f32, f64, c64, c128 };

// Integer sums and products wrap. For floats, min and max return a NaN if any input is one.
//
// `exact` is for an allreduce of doubles. An output of one element gets the sum of all elements of
// all ranks, rounded once, so no grid or split of the data changes its bits. With n elements, each
// rank's input is n equal runs, one for each. Ranks' inputs may differ in length.
enum class Op : std::uint8_t { sum, prod, min, max, custom, exact };

// Sets into[i] = into[i] (op) from[i] for `count` elements. It must be associative and commutative,
// and must not throw or call Gridcast. It runs on a thread of the library's, or on any that is
// inside a call, and may take any time. A rank's operations take turns, so one must not wait for
// another's call (docs/api.md). The data need not be aligned.
using CombineFunction = std::function<void(void* into, const void* from, std::size_t count)>;

// Columns count eastward and rows southward.
enum class Direction : std::uint8_t { east, south, west, north };
inline constexpr std::array kDirections = {Direction::east, Direction::south, Direction::west,
                                           Direction::north};

enum class Error : std::uint8_t {
  none,
  membership_changed,  // See Outcome::left() and came(). Later calls run over the new members.
  root_gone,
  mismatch,         // The calls disagreed. Outcome::culprits() differ from the most common call.
  deadline_missed,  // Outcome::culprits() had not called yet.
  evicted,          // A map left this node out. What became of the call is unknown here.
  isolated,         // Likewise, but the node left by itself: it was too long without a majority.
  refused,          // The call of Outcome::culprits() was wrong by itself: see Outcome::reason().
  restore_needed,   // Some rank has lost its state. All calls fail until Communicator::restore().
  no_checkpoint,    // No rank, disk or launcher knows of a checkpoint, so this is a first start.
  moved,            // In a save, this process's rank went to another node. The process should end.
  state_lost,       // A checkpoint was confirmed, but nobody holds that of Outcome::culprits().
  stopped,          // The job has stopped at a checkpoint on disk. The process should end.
};

// `evicted`, `isolated` and `moved` end the node's incarnation. All its calls then fail alike,
// until Communicator::rejoin(), which in a job with spares throws.
constexpr bool needs_rejoin(Error error) {
  return error == Error::evicted || error == Error::isolated || error == Error::moved;
}

GRIDCAST_API std::string_view name(Error error);
GRIDCAST_API std::string_view name(Collective collective);

// What is wrong with one of a node's links. Maps leave a silent link out if there is another way,
// and give a lossy or slow one the share of its rate that it really carries.
enum class LinkHealth : std::uint8_t {
  good,
  silent,  // It stopped delivering, and has not yet worked again for long enough.
  lossy,   // It lost or damaged packets several times in a few seconds.
  slow,    // It carries clearly less than its full rate.
};

// What one node has counted since its process began.
struct Statistics {
  struct Link {
    std::uint64_t data_bytes = 0;
    std::uint64_t conflicts = 0;
    std::uint32_t max_flows = 0;
    std::chrono::nanoseconds busy{};  // Spent transmitting data_bytes.
    LinkHealth health = LinkHealth::good;
    std::uint64_t slow_bytes_per_second = 0;  // What it was measured at, while it is `slow`.

    // The rest are counted only where a network carries the link.
    std::uint64_t retransmissions = 0;  // Segments or datagrams that the transport sent again.
    std::uint64_t timeouts = 0;         // Times that it took a timer to find a loss.
    // While bytes that were sent over 50 ms ago were still not acknowledged.
    std::chrono::nanoseconds backed_up{};
    // While nothing at all was acknowledged, for 100 ms or more.
    std::chrono::nanoseconds stalled{};
  };
  struct Span {
    std::chrono::steady_clock::time_point from;
    std::chrono::steady_clock::time_point to;
  };
  struct NewMap {
    Epoch epoch{};
    std::chrono::steady_clock::time_point installed;
  };

  std::array<Link, 4> links;  // Outgoing, by Direction.
  // Only an emulated link has a queue of ours to count at. Otherwise its conflicts, max_flows and
  // busy are not measured, and mean nothing.
  bool emulated = false;
  std::uint64_t relayed_bytes = 0;
  std::uint64_t resent_bytes = 0;  // Sent a second time, since a link or a change of map lost them.
  std::uint64_t reruns = 0;        // Collectives that began again from their first byte.
  std::vector<NewMap> maps;        // The latest few, oldest first.
  std::vector<std::array<int, 2>> cut_links;  // Of the latest map, as pairs of nodes.
  std::vector<int> dead_nodes;                // Likewise.
  // For ranks that a spare has taken over: the node that they began on, and the one they are on.
  std::vector<std::array<int, 2>> moves;

  // By how much the node's wake-ups came late, beyond a millisecond each.
  std::chrono::nanoseconds late{};
  // How long its emulated port stood idle with a packet ready, because of those.
  std::chrono::nanoseconds port_time_lost{};
  std::vector<Span> pauses;  // The latest few times that its process did not run for 50 ms or more.
  std::array<std::vector<Span>, 4> stalls;  // The latest few of each link.

  // The data that the node itself has sent, and what that came to after `compress`.
  std::uint64_t plain_bytes = 0;
  std::uint64_t sent_bytes = 0;

  // If the last takeover sent all ranks back to the checkpoint: why it was not replayed.
  std::string why_not_replayed;
};

}  // namespace gridcast
