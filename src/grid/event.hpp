// The named points of the protocols. A flight recorder keeps them, and tests strike at them.
#pragma once

#include <array>
#include <string_view>

#include "grid/shape.hpp"

namespace gridcast {

// Each is announced after the node's state has changed and before it has told anyone.
enum class EventKind : std::uint8_t {
  // Of a collective. `subject` is the communicator, and `number` the sequence.
  started,    // All the node's ranks have called. `detail` is the Collective.
  resumed,    // It goes on under a new map, from where its streams stood.
  matched,    // It knows that all members made the same call.
  borrowed,   // It has cleared its links of other communicators' data.
  delivered,  // Its share of the plan is done.
  prepared,
  committed,
  failed,  // `detail` is the Error.
  // Of a link. `subject` is the neighbour.
  link_up,
  link_down,  // `detail` is the LinkHealth, which is good if the neighbour is known to be gone.
  link_distrusted,  // It is up, but lossy or slow. `detail` is the LinkHealth.
  // Of a recovery. `subject` is the leader, and `number` the ballot's round.
  frozen,
  reported,
  proposed,
  accepted,
  decided,    // By the leader.
  installed,  // `number` is the new map's count of live nodes.
  // Of the node.
  admitted,
  evicted,
  no_majority,  // It waits: only `number` of the last map's `detail` nodes are in reach.
  isolated,     // It has waited for the isolation timeout, and ends its incarnation.
  leaving,
  waits_for_node,  // `subject` is silent, and may not be left out. Only a leader says so.
  took_ranks,      // In a job with spares. `subject` is their home.
  moved,           // It gives up its ranks in a save, or retires while idle. `detail` is the Wish.
  slow_rank,       // `subject` is a rank here, for which the others wait `number`% of the time.
  hung_rank,       // `subject` has made no call for `number` ms while they waited. The node ends.
  behind,          // At a checkpoint, by `number` ms, or no longer. Only the lowest node says so.
  // Of a replay, whose number is `detail`. `number` is the world's open call.
  held,
  freed,
  cut_in_two,  // As `no_majority`, but it waits for a repair. See needed_nodes.hpp.
};

inline constexpr std::array<std::string_view, 31> kEventNames = {
    "started",         "resumed",   "matched",        "borrowed",   "delivered",
    "prepared",        "committed", "failed",         "link_up",    "link_down",
    "link_distrusted", "frozen",    "reported",       "proposed",   "accepted",
    "decided",         "installed", "admitted",       "evicted",    "no_majority",
    "isolated",        "leaving",   "waits_for_node", "took_ranks", "moved",
    "slow_rank",       "hung_rank", "behind",         "held",       "freed",
    "cut_in_two"};

constexpr std::uint64_t kBetweenSaves = 2;  // The `number` of a `moved` that waited for no save.

constexpr std::uint32_t kAtATimestep = 1;  // The `detail` of a `behind` that is of no checkpoint.

struct Event {
  EventKind kind{};
  Epoch epoch{};
  std::uint64_t subject = 0;
  std::uint64_t number = 0;
  std::uint32_t detail = 0;
};

class EventSink {
 public:
  virtual ~EventSink() = default;
  virtual void observe(const Event& event) = 0;
};

}  // namespace gridcast
