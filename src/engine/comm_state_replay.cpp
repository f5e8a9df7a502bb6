// The part of CommState that stands still for a replay (replay.hpp), and begins a batch again.
//
// Survivors have had results in an open batch that were made of the dead rank's inputs, of which no
// keeper has a digest yet. So the batch begins again after its last fence, with the newcomer in it.
// Each rank *redoes* the calls from there that it has had results of, and compares those
// (checkpoint/batch_redo.hpp). Only then may its own open call begin.
//
// Invariants, which tests/model/replayed_batch.pml checks:
//
// 1. No fence or end after a call commits until every rank that had that call's result has found it
//    to be the same again. So no batch that succeeds mixes two lives.
// 2. A batch that has begun again succeeds, or all go back. Its failure might be the newcomer's
//    doing, and is then not the program's to see.
#include <fmt/format.h>

#include "engine/comm_state.hpp"

namespace gridcast::engine {

// A newcomer knows no pattern, and would take a census alone.
void CommState::hold(const Map& map) {
  if (ended_ || end_with_batch()) return;
  begin_afresh_on(map);
  for (const auto& [communicator, patterns] : inner_patterns_) patterns->on_change_of_members();
  if (id() == CommunicatorId::side)
    fail_all_and_go_on_at(first_side_number_of(context_.replay), Error::membership_changed);
}

void CommState::withdraw(Slot slot) {
  Caller* const caller = caller_in(slot);
  if (caller == nullptr || caller->has_given_up) return;
  caller->issued = caller->first_number();
  while (!caller->queue.empty()) finish(*caller, {.error = Error::restore_needed});
}

Time CommState::deadline_of(const CollectiveArgs& call, Time issued) const {
  return call.deadline ? std::max(issued, context_.deadlines_begin) + *call.deadline : kNever;
}

void CommState::begin_deadlines_anew() {
  for (Caller& caller : callers_) {
    for (Queued& queued : caller.queue) {
      queued.issued = context_.now;
      queued.deadline = caller.is_redoing ? kNever : deadline_of(queued.call, context_.now);
      queued.expired_in_queue = false;
    }
  }
}

void CommState::begin_batch_again(const CommProgress& verdict) {
  if (verdict.next != next_ || !verdict.batch) return;
  has_begun_again_ = true;
  batch_ = std::make_unique<BatchRun>(context_, view_, next_, *patterns_, verdict.batch->fenced);
  for (Caller& caller : callers_) {
    caller.is_redoing = true;
    if (!caller.queue.empty() && caller.queue.front().call.is_redo)
      finish(caller, {.error = Error::membership_changed});
  }
}

// A rank has only one open at a time.
void CommState::redo(Slot slot, CollectiveArgs&& call) {
  const Sequence number_on_side = std::exchange(call.sequence, next_);
  caller_in(slot)->queue.emplace_front(std::move(call), kNever, context_.now).number_on_side =
      number_on_side;
}

void CommState::end_redo(Slot slot) {
  if (std::exchange(caller_in(slot)->is_redoing, false)) begin_deadlines_anew();
}

void CommState::go_back_for(const Failure& failure) {
  awaits_going_back_ = true;
  context_.wish_to_go_back =
      fmt::format("batch {} failed with {} once it had begun again", next_, name(failure.error));
}

}  // namespace gridcast::engine
