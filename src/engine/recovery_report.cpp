#include "engine/recovery_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "engine/inner_calls.hpp"
#include "engine/local_view.hpp"

namespace gridcast::engine {
namespace {

bool is_sound(const SplitRecord& split_record, int world_size) {
  return split_record.is_within(world_size);
}

bool is_sound(const Family& family, int world_size) {
  return family.split_record.is_within(world_size) && family.superseded.within(world_size);
}

// Of the call that makes a family, if that has yet to commit. It is the parent's split, or a
// subgroup's own first call.
const CommProgress* maker_of(const SplitRecord& split_record, const RecoveryReport& report) {
  const bool is_subgroup = split_record.is_subgroup();
  const auto maker =
      report.communicators.find(is_subgroup ? split_record.child(0) : split_record.parent());
  const bool is_open = maker != report.communicators.end() &&
                       maker->second.next == (is_subgroup ? 0 : split_record.sequence);
  return is_open ? &maker->second : nullptr;
}

bool is_sound(const std::optional<Failure>& failure, int world_size) {
  return !failure || (failure->error != Error::none && failure->left.empty() &&
                      failure->came.empty() && failure->culprits.within(world_size));
}

bool is_sound(const std::optional<InnerProgress>& inner, int world_size) {
  return !inner || (inner->roster.within(world_size) && inner->members.within(world_size) &&
                    is_sound(inner->failure, world_size));
}

bool is_sound(const CommProgress& progress, int world_size) {
  const auto fits = [&](const auto& entry) { return entry.second.within(world_size); };
  const auto are_sound = [&](const auto& callers, const Refusals& refusals) {
    return refusals.ranks.within(world_size) && refusals.reason.size() <= kLongestReason &&
           refusals.due_change.left.within(world_size) &&
           refusals.due_change.came.within(world_size) &&
           std::ranges::all_of(callers, [&](const auto& call) {
             return fits(call) && progress.forms.contains(call.first);
           });
  };
  const std::optional<BatchProgress>& batch = progress.batch;
  return is_sound(progress.inner, world_size) && is_sound(progress.inner_failure, world_size) &&
         progress.beyond.within(world_size) && are_sound(progress.callers, progress.abandoners) &&
         (!batch || (std::ranges::all_of(batch->between_calls, fits) &&
                     are_sound(batch->first_callers, batch->first_refusals))) &&
         are_sound(progress.callers, progress.refusals) && progress.untold.within(world_size) &&
         RankList({progress.late_caller.value_or(0)}).within(world_size) &&
         progress.blocked.within(world_size) && progress.blocked_elsewhere.within(world_size);
}

// A subgroup may yet open unless one of its members is blocked in another that never can. No rank
// gets an outcome between its node's report and the decision, so the reports are of one moment.
void find_deadlocks(RecoveryReport& verdict) {
  std::map<Rank, const CommProgress*> blocked_in;
  std::vector<CommProgress*> suspects;
  for (auto& [id, progress] : verdict.communicators) {
    for (const Rank rank : progress.blocked.expand()) blocked_in[rank] = &progress;
    // Its callers are then free to make the calls that others wait for.
    const bool ends_anyway = !progress.untold.empty() || progress.missed_deadline ||
                             verdict.spent_subgroups.contains(id);
    progress.is_deadlocked =
        !ends_anyway && !progress.is_put_off() && !progress.blocked_elsewhere.empty();
    if (progress.is_deadlocked) suspects.push_back(&progress);
  }
  const auto is_stuck = [&](Rank rank) {
    const auto other = blocked_in.find(rank);
    return other != blocked_in.end() && other->second->is_deadlocked;
  };
  do {
    for (CommProgress* progress : suspects) {
      progress->is_deadlocked = std::ranges::any_of(progress->blocked_elsewhere.expand(), is_stuck);
    }
  } while (std::erase_if(suspects, [](const auto* one) { return !one->is_deadlocked; }) > 0);
}

// A rank that is between two calls of a batch is late only if it has yet to make the overdue one.
void excuse_ranks_ahead(CommProgress& verdict, BatchProgress& batch) {
  for (const auto& [calls, ranks] : std::exchange(batch.between_calls, {})) {
    if (calls > batch.overdue.value_or(0))
      verdict.callers[kAnyCallOfBatch] = united(verdict.callers[kAnyCallOfBatch], ranks);
  }
}

// A call outside a batch differs from the batch's first, on which its ranks may disagree too.
void compare_first_calls(CommProgress& verdict, BatchProgress& batch) {
  const auto first_callers = std::exchange(batch.first_callers, {});
  const Refusals refusals = std::exchange(batch.first_refusals, {});
  if (verdict.callers.size() == verdict.callers.count(kAnyCallOfBatch)) return;
  verdict.callers.erase(kAnyCallOfBatch);
  for (const auto& [call, ranks] : first_callers)
    verdict.callers[call] = united(verdict.callers[call], ranks);
  verdict.refusals.add(refusals);
}

// Tells of the two most common calls. Of those that are equally common, the lower rank's is first.
Failure mismatch_in(const CommProgress& verdict, const RankList& members) {
  std::vector<std::tuple<std::ptrdiff_t, Rank, std::uint64_t>> order;
  for (const auto& [call, list] : verdict.callers) {
    const std::vector<Rank> ranks = list.expand();
    order.emplace_back(-std::ssize(ranks), ranks.empty() ? 0 : ranks.front(), call);
  }
  std::ranges::sort(order);
  const std::uint64_t first = std::get<2>(order[0]);
  const std::uint64_t second = std::get<2>(order[1]);
  return {.error = Error::mismatch,
          .culprits = without(members, verdict.callers.at(first)),
          .reason = describe_difference(verdict.forms.at(first), verdict.callers.at(first),
                                        verdict.forms.at(second), verdict.callers.at(second))};
}

}  // namespace

void DueChange::add(const DueChange& other) {
  if (other.empty()) return;
  left = united(left, other.left);
  came = united(came, other.came);
}

bool DueChange::is_told_by(const DueChange& told) const {
  return without(united(left, without(came, told.came)), told.left).empty();
}

void Refusals::add(const Refusals& others) {
  if (others.ranks.empty()) return;
  due_change.add(others.due_change);
  ranks = united(ranks, others.ranks);
  if (ranks.expand().front() == others.ranks.expand().front()) reason = others.reason;
}

void BatchProgress::add(const BatchProgress& other) {
  reached = std::max(reached, other.reached);
  fenced = std::max(fenced, other.fenced);
  heard = std::max(heard, other.heard);
  if (other.overdue) overdue = std::min(overdue.value_or(*other.overdue), *other.overdue);
  for (const auto& [calls, ranks] : other.between_calls)
    between_calls[calls] = united(between_calls[calls], ranks);
  for (const auto& [call, ranks] : other.first_callers)
    first_callers[call] = united(first_callers[call], ranks);
  first_refusals.add(other.first_refusals);
}

void CommProgress::add(CommProgress other) {
  CommProgress& all = *this;
  if (other.next != all.next) {
    if (other.next > all.next) all = std::move(other);
    all.some_lag = true;
    all.all_prepared = false;
    return;
  }
  all.some_lag = all.some_lag || other.some_lag;
  all.is_heard = all.is_heard || other.is_heard;
  all.some_begun = all.some_begun || other.some_begun;
  all.waits_for_a_stopped_rank = all.waits_for_a_stopped_rank || other.waits_for_a_stopped_rank;
  all.some_have_not_called = all.some_have_not_called || other.some_have_not_called;
  all.plans_differ = all.plans_differ || other.plans_differ;
  all.all_prepared = all.all_prepared && other.all_prepared;
  all.missed_deadline = std::max(all.missed_deadline, other.missed_deadline);
  all.overdue = std::max(all.overdue, other.overdue);
  all.latest_caller = std::min(all.latest_caller, other.latest_caller);
  all.late_caller = std::max(all.late_caller, other.late_caller);
  all.forms.merge(other.forms);
  all.refusals.add(other.refusals);
  all.unreceived += other.unreceived;
  all.untold = united(all.untold, other.untold);
  all.some_came_back = all.some_came_back || other.some_came_back;
  if (other.inner && (!all.inner || !all.inner->failure)) all.inner = std::move(other.inner);
  all.beyond = united(all.beyond, other.beyond);
  all.abandoners.add(other.abandoners);
  all.was_named = all.was_named || other.was_named;
  all.blocked = united(all.blocked, other.blocked);
  all.blocked_elsewhere = united(all.blocked_elsewhere, other.blocked_elsewhere);
  if (other.batch) (all.batch ? *all.batch : all.batch.emplace()).add(*other.batch);
  for (const auto& [call, ranks] : other.callers) {
    all.callers[call] = united(all.callers[call], ranks);
  }
}

std::uint64_t CommProgress::note_call(Rank rank, const CollectiveArgs& call) {
  const std::uint64_t key = fingerprint(call);
  forms[key] = CallSummary::of(call);
  unreceived += call.mail.balance;
  if (!call.refusal.empty()) refusals.add({RankList({rank}), call.refusal, call.due_change});
  return key;
}

bool CommProgress::may_hide_a_late_rank(Duration survey) const {
  if (!missed_deadline || all_prepared || some_lag || some_have_not_called || batch) return false;
  const Duration age = latest_caller.first;
  return !late_caller && age < overdue + survey;
}

// The survey came to the last caller's node no sooner than to this one, so this blames no rank that
// called in the deadline's first half. In a batch, it may only have been waiting for another.
void CommProgress::find_late_caller(Duration survey) {
  const auto [age, latest] = latest_caller;
  if (missed_deadline && !batch && age < *missed_deadline - survey) late_caller = latest;
}

RecoveryReport RecoveryReport::decode(const base::Bytes& bytes, int world_size) {
  RecoveryReport recovery = base::decode<RecoveryReport>(bytes).value_or(RecoveryReport{});
  const auto sound = [&](const auto& entry) { return is_sound(entry.second, world_size); };
  if (recovery.early_leavers.within(world_size) &&
      std::ranges::all_of(recovery.communicators, sound) &&
      std::ranges::all_of(recovery.split_records, sound) &&
      std::ranges::all_of(recovery.families, sound) &&
      std::ranges::all_of(recovery.pending_subgroups, sound)) {
    return recovery;
  }
  return {};
}

void ReplayProgress::add(const ReplayProgress& other) {
  number = std::max(number, other.number);
  is_declared = is_declared || other.is_declared;
  has_leaver = has_leaver || other.has_leaver;
  wish_to_go_back = std::max(wish_to_go_back, other.wish_to_go_back);
  checkpoint_age = std::max(checkpoint_age, other.checkpoint_age);
  last_save = std::max(last_save, other.last_save);
}

void RecoveryReport::add(RecoveryReport other) {
  replay.add(other.replay);
  std::tie(era, unheld_homes) =
      std::max(std::pair(era, unheld_homes), std::pair(other.era, other.unheld_homes));
  has_ended_job = has_ended_job || other.has_ended_job;
  if (other.heard_below)
    heard_below = std::min(heard_below.value_or(*other.heard_below), *other.heard_below);
  staller = std::max(staller, other.staller);
  early_leavers = united(early_leavers, other.early_leavers);
  grid_is_shared = grid_is_shared || other.grid_is_shared;
  split_records.merge(other.split_records);
  intersect(families, other.families);
  name_history.add(other.name_history);
  spent_subgroups.merge(other.spent_subgroups);
  communicators.merge(other.communicators);
  for (auto& [id, progress] : other.communicators) {
    communicators.at(id).add(std::move(progress));
  }
}

void RecoveryReport::conclude(bool admits_anyone, Duration survey) {
  if (const auto world = communicators.find(CommunicatorId::world); world != communicators.end()) {
    CommProgress& progress = world->second;
    // Listeners have no part in an inquest.
    if (progress.is_heard && !progress.commits_an_error && heard_below &&
        *heard_below <= progress.next)
      progress.all_prepared = false;
  }
  const auto is_unmade = [&](const SplitRecord& split_record) {
    const CommProgress* const maker = maker_of(split_record, *this);
    return maker != nullptr && !maker->all_prepared;
  };
  std::erase_if(families, [&](const auto& entry) { return is_unmade(entry.second.split_record); });
  std::erase_if(split_records, [&](const auto& entry) {
    if (!is_unmade(entry.second)) return false;
    if (entry.second.is_subgroup()) pending_subgroups.insert(entry);
    return true;
  });
  for (const auto& [id, split_record] : split_records) {
    // This verdict commits it, though its call root may have died before all nodes had heard.
    if (!maker_of(split_record, *this) || families.contains(id)) continue;
    const NameChange change = change_by(split_record, families, name_history);
    families.emplace(id, Family::of(split_record));
    stamp_name(families, name_history, split_record, change);
  }
  settle_names(families);
  find_deadlocks(*this);
  grid_is_shared = grid_is_shared || !split_records.empty() || !families.empty();
  for (auto& [id, progress] : communicators) {
    progress.all_reported_after_deadline = progress.overdue >= survey;
    if (progress.batch) {
      excuse_ranks_ahead(progress, *progress.batch);
      compare_first_calls(progress, *progress.batch);
    }
  }
  judge_inner_calls(*this);
  for (auto& [id, progress] : communicators) {
    progress.beyond = {};
    if (progress.shows_failure()) continue;
    progress.callers.clear();
    progress.forms.clear();
  }
  if (!admits_anyone) split_records.clear();
}

Failure name_is_spent(std::size_t size) {
  std::vector<Rank> all(size);
  std::iota(all.begin(), all.end(), 0);
  return {.error = Error::refused,
          .culprits = RankList(all),
          .reason = "this subgroup was opened before; give a new one another name"};
}

Failure closed_by_a_restore() {
  return {.error = Error::refused,
          .reason =
              "a restore has closed this communicator, since the teams of its name have changed "
              "since the checkpoint. After each restore, reopen() it, or else make it again"};
}

// A due change may sum up several, so only the members show which way a rank went last.
Failure failure_by(const Refusals& refusals, const RankList& members) {
  const DueChange& due = refusals.due_change;
  if (due.empty())
    return {.error = Error::refused, .culprits = refusals.ranks, .reason = refusals.reason};
  const RankList all = united(due.left, due.came);
  const RankList absent = without(all, members);
  return {Error::membership_changed, united(due.left, absent), without(all, absent)};
}

// A node that lags may have made its call already, so nobody is blamed until it has caught up.
std::optional<Failure> failure_in(const CommProgress& verdict, const RankList& members) {
  if (verdict.all_prepared || verdict.some_lag || verdict.callers.empty()) return std::nullopt;
  RankList late = members;
  for (const auto& [call, ranks] : verdict.callers) late = without(late, ranks);
  // This waits for every member's call too, so that all who were refused are named.
  if (late.empty() && !verdict.refusals.ranks.empty()) return failure_by(verdict.refusals, members);
  if (!verdict.refusals.due_change.empty()) return failure_by(verdict.refusals, members);
  if (late.empty() && verdict.callers.size() > 1) return mismatch_in(verdict, members);
  if (late.empty() && verdict.unreceived != 0) {
    return Failure{.error = Error::refused,
                   .reason = fmt::format("no message may cross a save or finish(), but {} sent "
                                         "before it had not been received",
                                         verdict.unreceived)};
  }
  if (late.empty() && verdict.plans_differ) {
    return Failure{.error = Error::mismatch,
                   .reason = "the nodes made different plans for the same call, which is a bug"};
  }
  if (!verdict.missed_deadline) return std::nullopt;
  // Reports from before the deadline cannot show who was late. The next recovery will. A rank that
  // is alone need not wait for that.
  if (!verdict.all_reported_after_deadline && members.expand().size() > 1) return std::nullopt;
  // A rank can be late and still call before the recovery reaches it.
  if (late.empty() && !verdict.batch && verdict.late_caller)
    late = RankList({*verdict.late_caller});
  return Failure{.error = Error::deadline_missed, .culprits = late};
}

}  // namespace gridcast::engine
