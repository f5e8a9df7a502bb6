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

std::optional<OuterBatch> owner_of(const Failure& failure) {
  return failure.error == Error::membership_changed ? std::nullopt : failure.outer_batch;
}

}  // namespace

bool SkippedCalls::passes_over(const CollectiveArgs& call, const Failure& failure) {
  const std::optional<OuterBatch> owner = owner_of(failure);
  return owner && follows_failure_of(call, *owner);
}

void SkippedCalls::on_failure(const CollectiveArgs& call, const Failure& failure) {
  if (call.outer_batch && call.is_last_of_its_number() && !owner_of(failure))
    owed_.push_back({*call.outer_batch, call.sequence, failure});
}

std::optional<SkippedCalls::Owed> SkippedCalls::take_owed(const CollectiveArgs& call) {
  if (owed_.empty() || call.outer_batch) return std::nullopt;
  // No rank skips a call in a batch that succeeds.
  std::erase_if(owed_, [&](const Owed& it) { return !follows_failure_of(call, it.batch); });
  if (owed_.empty()) return std::nullopt;
  Owed first = owed_.front();
  if (call.is_last_of_its_number()) owed_.erase(owed_.begin());
  return first;
}

}  // namespace gridcast::engine
