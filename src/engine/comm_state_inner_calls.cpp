// The part of CommState that ties inner calls to their batch (inner_calls.hpp).
#include <algorithm>

#include "base/invariant.hpp"
#include "engine/comm_state.hpp"
#include "engine/inner_calls.hpp"

namespace gridcast::engine {

CommState::CommState(const CommState& called, CommState& outer, const OuterBatch& batch)
    : context_(called.context_),
      keeper_(called.keeper_),
      view_(called.view_),
      next_(0),
      successes_(0),
      owes_closing_(false),
      inside_({.batch = batch, .outer = &outer, .path = called.path()}) {
  view_.id = batch.id_of_calls();
  view_.stalls_in.reset();
  for (const Caller& caller : called.callers_)
    callers_.push_back({.slot = caller.slot, .rank = caller.rank});
  std::shared_ptr<KnownPatterns>& patterns = outer.inner_patterns_[batch.inner];
  if (!patterns) patterns = std::make_shared<KnownPatterns>();
  patterns_ = patterns;
  outer.inner_.push_back(this);
}

std::optional<Failure> CommState::failure_of_batch(Sequence sequence) const {
  if (sequence >= next_) return std::nullopt;
  if (failures_.has(sequence)) return failures_.at(sequence);
  return batch_has_ended();
}

bool CommState::may_await_a_member() const {
  const Attempt* const attempt = last_attempt();
  return is_in_turn() && !idle() && (attempt == nullptr || !attempt->commit().matched());
}

bool CommState::has_inner_calls() const {
  return std::ranges::any_of(inner_, [this](const CommState* inner) {
    return inner->inside_.value().batch.sequence == next_ && !inner->idle();
  });
}

void CommState::end_inner_calls(const Failure& failure) {
  if (failure.error != Error::none) {
    for (const auto& [communicator, patterns] : inner_patterns_) patterns->on_change_of_members();
  }
  std::erase_if(inner_, [&](CommState* inner) {
    Inside& inside = inner->inside_.value();
    if (inside.batch.sequence >= next_) return false;
    GRIDCAST_ASSERT(failure.error != Error::none || inner->idle());
    inside.outer = nullptr;
    inside.failure = failure;
    if (!inner->attempt_ && !inner->batch_) inner->end_with_batch();
    keeper_.activate(*inner);
    return true;
  });
}

bool CommState::end_with_batch() {
  if (!inside_ || inside_->outer != nullptr) return false;
  end_work();
  for (Caller& caller : callers_) {
    while (!caller.queue.empty()) hand_out(caller, inside_->failure.value());
  }
  return ended_ = true;
}

// A rank's last call of a number is followed by no inner call of that number.
void CommState::report_for_inner_calls(CommProgress& progress) const {
  std::set<Rank> beyond;
  for (const Caller& caller : callers_) {
    if (caller.issued > next_) beyond.insert(view_.rank_map->world_ranks[caller.rank]);
    const auto refused = std::ranges::find_if(caller.queue, [this](const Queued& queued) {
      return queued.call.sequence == next_ && abandons(queued.call);
    });
    if (refused == caller.queue.end()) continue;
    progress.abandoners.add(
        {RankList({caller.rank}), refused->call.refusal, refused->call.due_change});
  }
  progress.beyond = RankList({beyond.begin(), beyond.end()});
  if (!inside_) return;
  progress.inner = {inside_->batch, inside_->path, view_.rank_map->roster, view_.rank_map->members,
                    inside_->failure};
}

// Only a recovery can tell a rank that has skipped an inner call from one that is slow. It stops
// every communicator, so it comes soon only if some rank is known to have abandoned the batch.
Time CommState::when_to_look_for_skippers(const Queued& waiting) const {
  using namespace std::chrono_literals;
  const CommState* const outer = inside_ ? inside_->outer : this;
  const bool is_abandoned =
      abandons(waiting.call) || last_abandoned_ >= next_ || outer->last_abandoned_ >= outer->next_;
  if (!context_.grid_is_shared || (!is_abandoned && !inside_)) return kNever;
  if (inside_ && !may_await_a_member()) return kNever;
  const Time since = std::max(
      {waiting.issued, callers_.front().last_answered, outer->callers_.front().last_answered});
  const Time looked = std::max(since, last_report_);
  const Duration waited = looked - since;
  return looked + (is_abandoned ? std::clamp<Duration>(waited, 300ms, 10s)
                                : std::clamp<Duration>(waited, 3s, 60s));
}

}  // namespace gridcast::engine
