// The part of CommState that reports to a recovery, and carries out its decision.
#include <algorithm>

#include "engine/comm_state.hpp"
#include "engine/inner_calls.hpp"
#include "engine/mail.hpp"
#include "engine/problem.hpp"
#include "engine/takeover_news.hpp"

namespace gridcast::engine {
namespace {

std::optional<Failure> change_of_members(const RankMap& before, const Map& map,
                                         const std::vector<NodeId>& newcomers) {
  std::vector<Rank> left;
  std::vector<Rank> came;
  for (Rank rank = 0; rank < std::ssize(before.world_ranks); ++rank) {
    const NodeId holder = map.holders().holder(before.home_of(rank));
    const bool is_new = std::ranges::binary_search(newcomers, holder);
    if (before.map.live(before.node_of(rank)) && (is_new || !map.live(holder)))
      left.push_back(rank);
    if (is_new) came.push_back(rank);
  }
  if (left.empty() && came.empty()) return std::nullopt;
  return Failure{Error::membership_changed, RankList(left), RankList(came)};
}

Failure deadlock(const RankMap& rank_map, const CommProgress& verdict) {
  const std::vector<Rank> elsewhere = verdict.blocked_elsewhere.expand();
  std::vector<Rank> culprits;
  for (Rank rank = 0; rank < std::ssize(rank_map.world_ranks); ++rank) {
    if (std::ranges::binary_search(elsewhere, rank_map.world_ranks[rank])) culprits.push_back(rank);
  }
  return {.error = Error::mismatch,
          .culprits = RankList(culprits),
          .reason = "subgroups that differ in name or ranks wait for each other's callers"};
}

}  // namespace

CommProgress CommState::report(Time surveyed) {
  last_report_ = context_.now;
  const Attempt* const last = inquest_ ? nullptr : last_attempt();
  CommProgress progress{
      .next = next_,
      .successes = successes_,
      .some_begun = resumption_ || (attempt_ && attempt_->moves_data()),
      .all_prepared = inquest_ ? inquest_->findings().has_value()
                               : last != nullptr && last->commit().prepared(),
      .commits_an_error = inquest_ || (last != nullptr && last->error() != Error::none),
      .is_last = last != nullptr && !busy()};
  progress.is_prepared_to_end_job =
      last != nullptr && last->commit().prepared() && first_call().issue->ends_job;
  progress.is_heard =
      attempt_ ? is_heard(*first_call().issue) : resumption_ && resumption_->is_heard;
  progress.untold = RankList({untold_.begin(), untold_.end()});
  progress.some_came_back = is_pending_subgroup() && context_.came_back;
  if (context_.grid_is_shared) report_for_inner_calls(progress);
  progress.was_named = was_named_;
  if (late_caller_ && late_caller_->first == next_) progress.late_caller = late_caller_->second;
  progress.plans_differ = plans_differ();
  progress.waits_for_a_stopped_rank = waits_for_a_stopped_rank();
  if (batch_) progress.batch = batch_->report();
  const BatchPlace place = batch_ ? batch_->place() : 0;
  std::vector<Rank> between_calls;
  std::map<std::uint64_t, std::vector<Rank>> callers;
  for (const Caller& caller : callers_) {
    progress.some_have_not_called |= caller.queue.empty();
    if (caller.queue.empty()) {
      if (place > 0) between_calls.push_back(caller.rank);
      continue;
    }
    const Queued& first = caller.queue.front();
    const bool is_in_batch = first.call.place || place > 0;
    if (is_in_batch && !progress.batch) progress.batch.emplace();
    if (is_in_batch && !first.call.due_change.empty() && (inquest_ || tells_of_a_change(caller)))
      progress.refusals.add({RankList({caller.rank}), first.call.refusal, first.call.due_change});
    callers[is_in_batch ? kAnyCallOfBatch : progress.note_call(caller.rank, first.call)].push_back(
        caller.rank);
    progress.latest_caller =
        std::min(progress.latest_caller, {surveyed - first.issued, caller.rank});
    if (first.deadline <= context_.now && !is_held()) {
      const std::optional halfway(context_.now - first.issued - first.call.deadline.value() / 2);
      progress.missed_deadline = std::max(progress.missed_deadline, halfway);
      progress.overdue = std::max(progress.overdue, context_.now - first.deadline);
      if (is_in_batch) progress.batch->overdue = place;
    }
  }
  for (const auto& [call, ranks] : callers) progress.callers[call] = RankList(ranks);
  if (progress.batch) {
    progress.forms[kAnyCallOfBatch] = {.collective = Collective::batch, .is_in_batch = true};
    if (!between_calls.empty()) progress.batch->between_calls[place] = RankList(between_calls);
    // The first call is forgotten only once all members are known to have made it.
    if (place == 0 || batch_->passed(0) != nullptr) {
      CommProgress first = evidence_at(0);
      progress.batch->first_callers = std::move(first.callers);
      progress.batch->first_refusals = std::move(first.refusals);
      progress.forms.merge(first.forms);
    }
  }
  return progress;
}

void CommState::remember_late_caller(const CommProgress& subtree) {
  if (subtree.late_caller) late_caller_ = {subtree.next, *subtree.late_caller};
}

std::optional<SplitRecord> CommState::offspring() const {
  if (!attempt_ || !attempt_->commit().prepared() ||
      first_call().issue->collective != Collective::split) {
    return std::nullopt;
  }
  return record_of_split();
}

void CommState::settle(const CommProgress* verdict) {
  if (end_with_batch() || !verdict || stands_still()) return;
  if (verdict->next > next_ || verdict->all_prepared) {
    if (inquest_) return fail(inquest_->findings().value());
    context_.announce(EventKind::committed, id(), next_);
    succeed();
  } else if (batch_ && verdict->batch && batch_->lags_behind(*verdict->batch)) {
    hand_out_result();
  }
}

void CommState::move_to(const Map& map, const std::vector<NodeId>& newcomers,
                        const CommProgress* verdict, const Failure* spent) {
  if (ended_ || end_with_batch()) return;
  // The open number must stay so until all have caught up, or gone back.
  if (is_held() || awaits_going_back_) verdict = nullptr;
  if (verdict && verdict->next == next_ && verdict->some_begun) {
    if (!resumption_) resumption_ = {view_.rank_map};
    if (attempt_) resumption_->execution = std::move(*attempt_).suspend();
    resumption_->is_heard = verdict->is_heard;
    if (verdict->is_heard && !context_.keeps_listeners) resumption_.reset();
  }
  inquest_.reset();
  attempt_.reset();
  early_.clear();
  early_bytes_.give_back();

  std::optional<Failure> failure = change_of_members(*view_.rank_map, map, newcomers);
  said_inviting_ = false;
  if (is_pending_subgroup()) {
    was_named_ = was_named_ || verdict != nullptr;
    if (verdict && verdict->is_put_off() && !spent) {
      std::ranges::copy(verdict->untold.expand(), std::inserter(untold_, untold_.end()));
      verdict = nullptr;
    }
    failure = fate_of_subgroup(failure, map, verdict, spent);
  }
  if (!failure && verdict) failure = failure_in(*verdict, view_.rank_map->members);
  if (!failure && verdict)
    failure = failure_inside(*verdict, view_.rank_map->world_ranks, view_.rank_map->members);
  if (failure && failure->error == Error::deadline_missed)
    failure->reason = why_calls_wait(context_, map);
  if (!failure && verdict && verdict->is_deadlocked && is_pending_subgroup()) {
    failure = deadlock(*view_.rank_map, *verdict);
  }
  std::shared_ptr<RankMap> old_map = view_.rank_map;
  const bool stalls = view_.stalls_in == next_ || (verdict && verdict->waits_for_a_stopped_rank);
  if (map != old_map->map) view_ = view_on(map, id(), old_map->roster);
  if (stalls) view_.stalls_in = next_;
  if (verdict && !verdict->abandoners.ranks.empty())
    last_abandoned_ = std::max(last_abandoned_.value_or(0), verdict->next);
  if (failure && failure->error == Error::membership_changed) begin_life(next_ + 1, *failure);
  if (failure && !inside_) return fail(*failure);
  hand_out_failures();
  if (!verdict || verdict->next != next_ || !verdict->batch || verdict->batch->reached == 0) return;
  if (!batch_) batch_ = std::make_unique<BatchRun>(context_, view_, next_, *patterns_);
  batch_->move_to(std::move(old_map), *verdict->batch);
}

// It goes by the verdict and the map alone, which all members have. A subgroup that was opened
// after every node had reported is unknown to the others, and so waits for the next decision.
std::optional<Failure> CommState::fate_of_subgroup(const std::optional<Failure>& change,
                                                   const Map& map, const CommProgress* verdict,
                                                   const Failure* spent) {
  std::set<Rank> changed;
  const auto add = [&](const RankList& ranks) {
    std::ranges::copy(ranks.expand(), std::inserter(changed, changed.end()));
  };
  if (change) add(change->left), add(change->came);
  if (!verdict) {
    untold_.merge(changed);
    return std::nullopt;
  }
  const RankMap& rank_map = *view_.rank_map;
  const auto fits = [&](const RankList& ranks) {
    return ranks.within(static_cast<int>(rank_map.world_ranks.size()));
  };
  if (spent && spent->error != Error::none && fits(spent->left) && fits(spent->came) &&
      fits(spent->culprits))
    return *spent;
  add(verdict->untold);
  std::vector<Rank> left;
  std::vector<Rank> came;
  for (Rank rank = 0; rank < std::ssize(rank_map.world_ranks); ++rank) {
    const bool is_live = map.live(rank_map.node_of(rank));
    if (changed.contains(rank) || !is_live) left.push_back(rank);
    if (changed.contains(rank) && is_live) came.push_back(rank);
  }
  if (!left.empty()) return Failure{Error::membership_changed, RankList(left), RankList(came)};
  return spent ? std::optional(name_is_spent(rank_map.world_ranks.size())) : std::nullopt;
}

void CommState::begin_afresh_on(const Map& map) {
  end_work();
  early_.clear();
  early_bytes_.give_back();
  patterns_->on_change_of_members();
  last_changes_.clear();
  if (map != view_.rank_map->map) view_ = view_on(map, id(), view_.rank_map->roster);
}

void CommState::end_era(const Map& map) {
  if (ended_ || end_with_batch()) return;
  begin_afresh_on(map);
  ++context_.failures;
  context_.announce(EventKind::failed, id(), next_,
                    static_cast<std::uint32_t>(Error::restore_needed));
  begin_life(first_number_of(context_.era), {Error::restore_needed});
  ended_ = is_pending_subgroup() || id() == CommunicatorId::side;
  may_get_stale_calls_ = true;
  fail_all_and_go_on_at(first_number_of(context_.era), Error::restore_needed);
}

void CommState::fail_all_and_go_on_at(Sequence next, Error error) {
  next_ = next;
  has_begun_again_ = awaits_going_back_ = false;
  end_inner_calls({error});
  for (Caller& caller : callers_) {
    while (!caller.queue.empty()) finish(caller, {.error = error});
    caller.issued = next_;
    caller.is_redoing = false;
  }
  hand_out_failures();
}

// A number that had failed before its era ended keeps that failure, which others have been given.
Failure CommState::stale_failure(Sequence sequence) const {
  return failures_.has(sequence) ? failures_.at(sequence) : Failure{Error::restore_needed};
}

void CommState::begin_life(Life life, const Failure& why) {
  if (inside_ || is_pending_subgroup() || id() == CommunicatorId::side) return;
  std::vector<Slot> members;
  std::ranges::transform(callers_, std::back_inserter(members), &Caller::slot);
  context_.mail->begin_life({id(), life, why.error, why.left, why.came}, members);
}

void CommState::evict(Error why) {
  begin_life(kNoLife, {why});
  end_work();
  for (Caller& caller : callers_) {
    while (!caller.queue.empty()) finish(caller, {.error = why});
  }
}

}  // namespace gridcast::engine
