// A communicator of exactly one node's ranks settles its short blocking calls in a meeting: each
// rank puts its input into shared memory, reads all the others', and works the result out for
// itself. The node, which would take ten times as long, only hears later how many have succeeded
// (engine::Met). Of a batch's calls it hears nothing, and it counts places without them.
//
// Each rank has a place, whose mark is written once for each call, by a compare-and-swap:
//
//   arrived   by the rank, after its input and its call's fingerprint
//   refused   by any other rank, that will wait for it no longer, or by itself
//
// The meeting holds if all marks say `arrived`. Otherwise, or if the fingerprints differ, every
// rank gives the call to the node as usual. So deadlines, mismatches and all other failures are the
// node's.
//
// Where the inputs are long or many, each rank then works out one slice of a reduction, and shows
// it to the rest. Nobody depends on that: whoever misses a slice works it out for itself.
//
// Longer blocks, of a few megabytes in all, go in *pieces*: one meeting for the same part of each.
// The first is an ordinary one. The rest have marks of their own, which count on from call to call.
// The call has succeeded if the last holds. If any does not, the node makes all of it again.
//
// Ranks that share cores sleep until the last arrives, and meet only for what needs no slices.
//
// Invariants, which tests/model/meetings.pml checks:
//
// 1. A meeting holds for all ranks or for none. A rank gives up only once it has seen a mark that
//    can never say `arrived`, and one that does not come at all leaves its own mark so.
// 2. Places have two sides, and the ranks change sides after each meeting that holds. So an input
//    or a slice is written over only once all have arrived at a later meeting, and are done with
//    it.
//
// A node's ranks live and die together, so no other node need agree.
#pragma once

#include <algorithm>
#include <bit>

#include "client/endpoint.hpp"
#include "os/cores.hpp"
#include "runtime/node_board.hpp"

namespace gridcast::runtime {

// It lies in shared memory, and starts out as zeros.
struct MeetingRoom {
  static constexpr std::size_t kTables = 8;  // Further communicators go to the node.

  struct Place;
  class Side;

  static std::size_t bytes_for(engine::Slot ranks);  // With the tables, which follow it.

  alignas(kApart) std::atomic<std::uint64_t> upsets;      // See client/meeting_rules.hpp.
  std::array<std::atomic<std::uint64_t>, kTables> users;  // 0, or a series of calls, for good.
  bool ranks_share_cores;
  alignas(kApart) std::array<os::Bell, kTables> bells;  // Only for such ranks.
};

// Its bytes follow it, so that a short input comes in one cache line with its mark.
struct MeetingRoom::Place {
  std::atomic<std::uint64_t> mark;
  std::uint64_t fingerprint;

  std::byte* bytes() { return reinterpret_cast<std::byte*>(this + 1); }
};

// One side of a table: a place for each rank's input, one for its slice, and a mark for later
// pieces.
class MeetingRoom::Side {
 public:
  // Beyond about so much in all, the node's chain of ranks is as fast (see stage_sheet.hpp).
  static std::size_t longest_input(std::size_t ranks) {
    constexpr std::size_t kMostInAll = 1 << 20;
    constexpr std::size_t kLeast = 2 << 10;
    return std::clamp(std::bit_floor(kMostInAll / (ranks + 2)), kLeast, client::kLongestMeeting);
  }
  // A whole number of any type's elements.
  static std::size_t slice_of(std::size_t bytes, std::size_t ranks) {
    return (bytes + ranks * kApart - 1) / (ranks * kApart) * kApart;
  }
  static std::size_t bytes_for(std::size_t ranks) {
    return ranks * (longest_input(ranks) + slice_of(longest_input(ranks), ranks) + 3 * kApart);
  }

  Side(MeetingRoom& room, std::size_t number, std::size_t ranks)
      : start_(reinterpret_cast<std::byte*>(&room + 1) + number * bytes_for(ranks)),
        ranks_(ranks),
        bytes_of_rank_(bytes_for(ranks) / ranks),
        slice_at_(longest_input(ranks) + kApart) {}

  using Marks = Place& (Side::*)(std::size_t rank) const;

  std::size_t ranks() const { return ranks_; }
  Place& input(std::size_t rank) const { return at(rank * bytes_of_rank_); }
  Place& later_piece(std::size_t rank) const { return at((rank + 1) * bytes_of_rank_ - kApart); }
  Place& slice(std::size_t rank) const { return at(rank * bytes_of_rank_ + slice_at_); }

 private:
  Place& at(std::size_t offset) const { return *reinterpret_cast<Place*>(start_ + offset); }

  std::byte* start_;
  std::size_t ranks_;
  std::size_t bytes_of_rank_;
  std::size_t slice_at_;
};

// One rank's part. It is guarded by the session's lock.
class Meetings {
 public:
  explicit Meetings(std::shared_ptr<MeetingRoom> room) : room_(std::move(room)) {}

  // See client::Endpoint. A signal handler that throws out of it ends the rank, which could
  // otherwise miss a call that the others count.
  bool meet(const client::Meeting& meeting) noexcept;
  std::uint64_t count_upsets() const { return room_->upsets; }
  // What the node must be told before any other command.
  bool has_news() const { return untold_ > 0; }
  std::vector<engine::Met> take_news();
  // So that the node's counts do not fall far behind.
  bool should_tell() const { return untold_ >= kMostUntold; }

 private:
  static constexpr std::size_t kMostUntold = 4096;

  struct Table {
    bool second_side = false;
    int failures = 0;                // In a row.
    std::uint64_t later_pieces = 0;  // That have been tried.
    std::optional<engine::Met> news;
  };

  std::optional<std::size_t> table_for(const client::Meeting& meeting);
  MeetingRoom::Side side_of(std::size_t table, std::size_t ranks) const;
  // For a rank that has arrived. Returns whether all have, and then changes sides.
  bool holds(std::size_t table, const MeetingRoom::Side& side, MeetingRoom::Side::Marks marks,
             std::uint64_t arrived);
  bool meet_for_later_pieces(const client::Meeting& meeting, std::size_t table, std::size_t width);

  std::shared_ptr<MeetingRoom> room_;
  std::array<Table, MeetingRoom::kTables> tables_;
  std::size_t untold_ = 0;
  os::Spinner spinner_;
};

}  // namespace gridcast::runtime
