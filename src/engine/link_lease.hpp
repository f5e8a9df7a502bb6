// The right of one sequence number to send through other nodes' routers, and so over their links.
// A rank with another call would run another plan over the same links, so it must be granted.
//
// Its messages follow the call tree:
//
//   clear_links     down: let no other communicator's data leave your port
//   links_cleared   up, once the last such data has left the whole subtree's links
//   go              down: the links are ours
//
// There are three ways to `go`, all of which begin once every member has made the same call:
//
// - While the world is the only communicator, the call root says it at once. A router then passes
//   only the data of the call that its own node has begun. So each link serves one plan, and data
//   may even set out before `go`. Until then a node sends only a few megabytes on routes that have
//   not delivered, which bounds what a late node's router must hold.
// - If other communicators share the grid, the call root waits for its turn (see lender.hpp), and
//   then has every member, and every idle spare, clear its links. It borrows no others, so the
//   other nodes may go on sending.
// - A custom operation may take any time, and other communicators must not wait for that. So on a
//   shared grid its `go` says to borrow nothing. The same routes are then relayed. So they are
//   once a rank that must move its own bytes is stopped: its node asks for a new map to that end.
//
// Invariants:
//
// 1. No link carries the data of two plans that borrow it, or of one and of another communicator.
// 2. The holder depends on no program's next move, since all its members have called. So it always
//    gives back: at the commit, or with the map.
#pragma once

#include "engine/waves.hpp"

namespace gridcast::engine {

class LinkLease {
 public:
  // It counts as held until want() is called, since most plans need none.
  LinkLease(const Waves& waves, bool may_stall) : waves_(waves), may_stall_(may_stall) {}

  void want() { state_ = State::wanted; }
  bool is_held() const { return state_ == State::held; }
  // Only while it is not held. `all_agree` is true on the call root, once all have made one call.
  void advance(bool all_agree);
  void give_back();

  void on_clear_links();
  void on_links_cleared() { ++children_cleared_; }
  void on_go(bool by_relays);

  // True once, after `go`.
  bool take_go() { return std::exchange(has_news_, false); }
  bool is_by_relays() const { return by_relays_; }

 private:
  enum class State : std::uint8_t { wanted, queued, clearing, cleared, held };

  const Waves& waves_;
  std::uint32_t children_cleared_ = 0;
  State state_ = State::held;
  bool may_stall_;
  bool has_news_ = false;
  bool by_relays_ = false;
};

}  // namespace gridcast::engine
