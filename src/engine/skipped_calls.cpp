#include "engine/skipped_calls.hpp"

#include <algorithm>

namespace gridcast::engine {
namespace {

bool follows_failure_of(const CollectiveArgs& call, const OuterBatch& batch) {
  return call.outer_batch != batch &&
         std::ranges::any_of(call.upsets, [&](const OuterBatch& upset) {
           return upset.communicator == batch.communicator && upset.sequence >= batch.sequence;
         });
}

bool is_any_calls(const Failure& failure) {
  return failure.error == Error::membership_changed || failure.outer_batches.empty();
}

std::optional<CommunicatorId> outer_of(const CollectiveArgs& call) {
  return call.outer_batch ? std::optional(call.outer_batch->communicator) : std::nullopt;
}

}  // namespace

bool SkippedCalls::passes_over(const CollectiveArgs& call, const Failure& failure) {
  const auto is_past = [&](const OuterBatch& it) { return follows_failure_of(call, it); };
  return !is_any_calls(failure) && std::ranges::any_of(failure.outer_batches, is_past);
}

void SkippedCalls::on_failure(const CollectiveArgs& call, Sequence sequence,
                              const Failure& failure) {
  if (!is_any_calls(failure) || !call.is_last_of_its_number()) return;
  if (call.outer_batch) owed_.push_back({*call.outer_batch, sequence, failure});
  if (call.upsets.empty()) return;
  if (taken_.empty() || taken_.back().last + 1 != sequence || taken_.back().in != outer_of(call))
    taken_.push_back({.first = sequence, .in = outer_of(call)});
  taken_.back().last = sequence;
}

void SkippedCalls::on_success() {
  owed_.clear();
  taken_.clear();
}

// Within one communicator's batches, barriers bring the ranks back in step.
bool SkippedCalls::owes(const CollectiveArgs& call) const {
  return outer_of(call) != owed_.front().batch.communicator;
}

std::optional<SkippedCalls::Owed> SkippedCalls::take_owed(const CollectiveArgs& call) {
  // No rank skips a call in a batch that succeeds.
  while (holds_back(call) && !follows_failure_of(call, owed_.front().batch))
    owed_.erase(owed_.begin());
  if (!holds_back(call) || !owed_.front().is_due) return std::nullopt;
  Owed first = owed_.front();
  if (call.is_last_of_its_number()) owed_.erase(owed_.begin());
  return first;
}

void SkippedCalls::report(CommProgress& progress, bool is_held_too_long) const {
  for (const TakenFailures& run : taken_) progress.note_taken(run);
  if (is_held_too_long) progress.note_taken({owed_.front().sequence, owed_.front().sequence});
}

void SkippedCalls::on_verdict(const CommProgress& verdict) {
  for (Owed& owed : owed_) {
    owed.is_due = owed.is_due || std::ranges::any_of(verdict.taken, [&](const TakenFailures& run) {
                    return run.first <= owed.sequence && owed.sequence <= run.last &&
                           run.in != owed.batch.communicator;
                  });
  }
  std::erase_if(owed_, [&](const Owed& owed) {
    return !owed.is_due && !verdict.some_lag && owed.sequence + verdict.most_untaken < verdict.next;
  });
}

}  // namespace gridcast::engine
