// Decides that one sequence number has succeeded, on all of a communicator's members. It moves no
// data, and knows of the data only what it is told: the plan's hashes, and that all has arrived.
//
// Four waves do that:
//
//   called      up the call tree, with each subtree's fingerprint and the hashes of its plan
//   matched     back down, if all agree
//   prepared    up the commit tree, from nodes that are matched and hold their output
//   committed   back down
//
// One kind of call adds another:
//
//   counted     Ahead of `called`, in a save that a message may cross. If the counts do not cancel
//               out, the calls count as differing.
//
// A few nodes that are all close together use two Rounds instead (rounds.hpp): one of calls, after
// which each knows that they match, and one of being prepared. A call that has not matched within
// 20 ms, or is seen to differ, goes up the call tree as well. That is where a mismatch is found,
// since the call of another member may be of a kind that has no rounds.
//
// Invariants:
//
// 1. A node is prepared only if all members made the same call and the same plan, and it holds its
//    whole output. In a gather or a reduce, only the root has any. If a recovery finds the root
//    dead and all others prepared, the call succeeds, as if the root had died a moment after it.
// 2. A node commits only if every member is prepared. So a recovery that finds a survivor
//    unprepared knows that nobody has returned a success (see recovery_report.hpp).
// 3. A commit never fails a call. The call root only finds that calls differ, and an inquest then
//    fails them alike everywhere (see inquest.hpp).
// 4. A node sends each upward message once. A downward one may come several times, by shortcuts.
// 5. Nothing here outlives its map. Under the next, all waves run afresh over the new trees.
//
// Members with different plans could put bytes in wrong places. Only a bug, or builds that round
// differently, can cause that. The hashes are a safeguard: such a call fails as a mismatch.
#pragma once

#include "engine/buffers.hpp"
#include "engine/rounds.hpp"

namespace gridcast::engine {

bool calls_differ(std::span<const LocalCall> calls);  // Of one node's ranks.

class Commit {
 public:
  // Hears of each once, just before the node's children in the tree do.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_matched() = 0;
    virtual void on_committed() = 0;
  };

  Commit(const Waves& waves, Listener& listener, std::span<const LocalCall> calls);

  // Before any packet and any advance. Whether it does follows from the call and the map alone.
  void use_rounds_if_any(const CollectiveArgs& call);
  // This comes before any packet and any advance, if the call moves data. Hashes add up.
  void on_planned(PlanHashes hashes);
  // A listener's `prepared` tells its parent how much it can keep, so that a save comes in time.
  void tell_room_for_record(std::size_t bytes);

  void on_packet(const fabric::Packet& packet);
  // The wave up the call tree. It is sent ahead of the data, which would delay it.
  void advance_call();
  Time wake_at() const { return uses_call_tree_ || rounds_agree_ ? kNever : turns_to_tree_at_; }
  // This node holds its whole output, and has sent all that it owes.
  void on_delivered();
  // All the other waves.
  void advance() {
    if (!matched_ || delivered_) advance_outcome();
  }

  // The call root of a call that makes communicators is not prepared until all nodes have heard of
  // them (see register.hpp). Nor is any node for a `leave`, while it lists the communicator, or
  // for the end of a save or a restore, while its own news is still spreading.
  bool awaits_register() const { return needs_register_ && matched_ && delivered_; }
  void on_registered() { needs_register_ = false; }

  // Among this node's ranks, and the subtrees that have called.
  bool calls_differ() const { return differ_; }
  // Only the call root finds one of these two, once every member has called.
  bool all_agree() const { return waves_.at_call_root() && knows_that_all_agree(); }
  bool mismatched() const { return differ_ && waves_.at_call_root() && all_called(); }
  // Only the node that compared them knows.
  bool plans_differ() const { return plans_differ_; }
  bool matched() const { return matched_; }
  bool delivered() const { return delivered_; }
  bool prepared() const { return prepared_; }
  bool committed() const { return committed_; }
  // The call root's when it matched the calls. By then it had heard of every member's last split.
  std::uint32_t generation() const { return generation_; }

 private:
  const plan::Branch& call_tree() const { return waves_.view.calls; }
  bool all_called() const { return children_called_ == call_tree().children.size(); }
  bool knows_that_all_agree() const {
    return uses_rounds_ ? rounds_agree_ : waves_.at_call_root() && all_called() && !differ_;
  }
  void advance_rounds_of_calls();
  void on_called_in_round(const fabric::Packet& packet);
  void advance_outcome();
  void on_called(const fabric::Packet& packet);
  void on_plans_differ(std::string_view who);
  void on_matched(std::uint32_t generation);
  void on_committed();

  const Waves& waves_;
  Listener& listener_;

  std::uint32_t plan_hash_ = 0;
  std::uint32_t channels_hash_ = 0;
  std::uint32_t channels_hash_below_ = 0;  // Of the subtrees that have called.
  std::uint32_t unreceived_ = 0;           // Messages, by the counts of those and of this node.
  std::uint32_t generation_ = 0;
  std::uint32_t children_called_ = 0;
  std::uint32_t children_prepared_ = 0;
  std::uint32_t room_for_record_ = 0;  // In megabytes.

  Rounds rounds_of_calls_{Opcode::called_in_round};
  Rounds rounds_of_prepared_{Opcode::prepared_in_round};
  Time turns_to_tree_at_ = kNever;
  bool uses_rounds_ = false;
  bool uses_call_tree_ = true;
  bool rounds_differ_ = false;
  bool rounds_agree_ = false;

  bool needs_register_;
  bool differ_;
  bool plans_differ_ = false;

  bool said_called_ = false;
  bool matched_ = false;
  bool delivered_ = false;
  bool prepared_ = false;
  bool said_prepared_ = false;
  bool committed_ = false;
};

}  // namespace gridcast::engine
