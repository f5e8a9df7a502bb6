// A rank's calls that have no outcome yet. It is guarded by the session's lock.
//
// Invariant: each call gets one outcome, and a communicator's calls get theirs in issue order, even
// those that the node never sees. An inner call gets its own after all the calls before its batch,
// which may tell of the members that it has.
#pragma once

#include <deque>
#include <map>

#include "client/endings.hpp"
#include "client/held_buffers.hpp"

namespace gridcast::client {

class OpenCalls {
 public:
  OpenCalls(Endpoint& endpoint, const Standing& standing, Endings& endings, HeldBuffers& buffers,
            const EraNews& news)
      : endpoint_(endpoint),
        standing_(standing),
        endings_(endings),
        buffers_(buffers),
        news_(news) {}

  // For a call that has its number. Returns false if it fails without the node.
  bool add(PendingCall& pending);
  void send(PendingCall& pending, engine::CollectiveArgs&& call);  // One that add() has taken.
  // The end of a batch that was abandoned. Its outcome may still tell of a change of members.
  // It goes to the node with send_held_ends(), which must come before any later call or wait.
  void hold_end(PendingCall&& end, engine::CollectiveArgs&& call);
  void send_held_ends() {
    if (!held_ends_.empty()) send_ends();
  }
  bool holds_end_on(const CommStatus& status) const;
  void finish(engine::Finished&& finished) noexcept;
  static void keep_untold_change(const PendingCall& pending);  // It is destroyed. See DueChange.
  void fail_all(Error ending) noexcept;                        // The node has ended.
  void forget(const PendingCall& pending);  // It is destroyed with no outcome, as the rank dies.

  // The call to which the next outcome of that number belongs, or null.
  PendingCall* oldest_of(engine::CommunicatorId communicator, Sequence sequence) const;
  bool empty() const { return calls_.empty(); }
  bool all_are_on(engine::CommunicatorId communicator) const;
  bool has_unawaited() const { return !unawaited_.empty() || !held_ends_.empty(); }
  bool all_outlive_exit() const;
  bool any_has_custom_operation() const;
  bool any_confirms_a_save() const;
  // Those of earlier calls that the program still holds, and has not looked at.
  void log_unchecked_failures();
  void watch(OutcomeData& failure);  // Makes it one of those.

 private:
  using Key = decltype(PendingCall::key);

  PendingCall* first_of(engine::CommunicatorId communicator) const;
  void send_ends();
  bool must_wait(const engine::Finished& finished) const;
  void deliver(engine::Finished&& finished) noexcept;
  void fail_in_order(PendingCall& pending, Error ending);
  void conclude_calls_in_line(engine::CommunicatorId communicator) noexcept;
  // An outcome cannot be had twice, so if memory runs out here the rank dies.
  void conclude(PendingCall& pending, engine::Finished finished) noexcept;

  Endpoint& endpoint_;
  const Standing& standing_;
  Endings& endings_;
  HeldBuffers& buffers_;
  const EraNews& news_;
  std::map<Key, PendingCall*> calls_;
  std::map<std::pair<engine::CommunicatorId, Sequence>, PendingCall> unawaited_;
  std::vector<std::pair<PendingCall, engine::CollectiveArgs>> held_ends_;
  std::deque<engine::Finished> waiting_;  // Of inner calls, in the order of their coming.
  std::vector<std::weak_ptr<UncheckedFailure>> unchecked_;
};

}  // namespace gridcast::client
