// Which of two processes of one node gets a link, as when a hung one wakes after it was replaced.
//
// A new call replaces a side's line, since a neighbour that has restarted or lost its connection
// must be back at once. Two processes that both call would take the line from each other for ever,
// and the nodes behind them would be left out. So the incarnation that is in the map keeps it.
//
// Messages: each hello says whether its sender is a member. A call says under which map, if any,
// its caller is one. A refusal names the latest map that is known to have left an incarnation out.
//
// Invariants:
//
// 1. Only another process is refused, and only while the line's own has said within the suspicion
//    timeout that it is a member. One that has ended, was evicted or is silent keeps nobody out.
// 2. A member of the callee's map, or of a later one, is never refused.
// 3. No vote depends on this. It decides who is heard, and the agreement is safe whoever that is.
#pragma once

#include <array>
#include <atomic>

#include "grid/shape.hpp"

namespace gridcast::bootstrap {

class LinkClaims {
 public:
  explicit LinkClaims(Duration suspicion) : suspicion_(suspicion) {}

  // From the thread that drives the node.
  void note_map(Epoch epoch) { epoch_ = epoch; }
  void note_membership(bool is_member) { is_member_ = is_member; }
  void note_left_out(Direction side, Epoch by) { sides_[index(side)].left_out_by = by; }
  void note_hello(Direction side, bool is_member, Time now) {
    sides_[index(side)].claimed_until = is_member ? now + suspicion_ : Time();
  }

  // From the thread that makes and takes calls.
  Epoch member_of() const { return is_member_ ? epoch_.load() : Epoch{}; }
  Epoch left_out_by(Direction side) const { return sides_[index(side)].left_out_by; }
  // For a side that has a line.
  bool keeps_out(Direction side, std::uint64_t process, Epoch member_of, Time now) const {
    const Side& claim = sides_[index(side)];
    const bool is_in_map = member_of != Epoch{} && member_of >= epoch_;
    return process != claim.process && now < claim.claimed_until.load() && !is_in_map;
  }
  void note_line(Direction side, std::uint64_t process) {
    Side& claim = sides_[index(side)];
    if (claim.process != process) claim.claimed_until = Time();
    claim.process = process;
  }

 private:
  struct Side {
    std::uint64_t process = 0;  // See Credentials.
    std::atomic<Time> claimed_until{};
    std::atomic<Epoch> left_out_by{};
  };

  Duration suspicion_;
  std::atomic<Epoch> epoch_{};
  std::atomic<bool> is_member_ = false;
  std::array<Side, kDirections.size()> sides_;
};

}  // namespace gridcast::bootstrap
