#include "client/open_calls.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "client/meeting_rules.hpp"
#include "client/open_batches.hpp"
#include "engine/recovery_report.hpp"

namespace gridcast::client {

namespace {

MemberList changed(const std::vector<Rank>& members, const OutcomeData& change) {
  std::vector<Rank> stayed;
  std::ranges::set_difference(members, change.left, std::back_inserter(stayed));
  auto now = std::make_shared<std::vector<Rank>>();
  std::ranges::set_union(stayed, change.came, std::back_inserter(*now));
  return now;
}

void note_failed_batch(CommStatus& status, OutcomeData& report, const engine::Finished& finished) {
  status.last_failed_batch = report.sequence;
  if (!status.batch || status.batch->is_inner || status.batch->sequence != report.sequence) return;
  OpenBatch& batch = *status.batch;
  if (!batch.failure) {
    batch.failure = std::make_shared<engine::Finished>(finished);
    batch.failure_is_seen = std::make_shared<std::atomic<bool>>(false);
  }
  report.batchs_failure_is_seen = batch.failure_is_seen;
}

std::vector<Rank> absent_from(const OutcomeData& success) {
  std::vector<Rank> absent;
  if (std::ssize(*success.members) == success.identity->size) return absent;
  for (Rank rank = 0; rank < success.identity->size; ++rank) {
    if (!std::ranges::binary_search(*success.members, rank)) absent.push_back(rank);
  }
  return absent;
}

}  // namespace

PendingCall* OpenCalls::first_of(engine::CommunicatorId communicator) const {
  const auto first = calls_.lower_bound({communicator, 0, 0});
  return first != calls_.end() && std::get<0>(first->first) == communicator ? first->second
                                                                            : nullptr;
}

PendingCall* OpenCalls::oldest_of(engine::CommunicatorId communicator, Sequence sequence) const {
  const auto oldest = calls_.lower_bound({communicator, sequence, 0});
  return oldest != calls_.end() && oldest->first < Key(communicator, sequence + 1, 0)
             ? oldest->second
             : nullptr;
}

bool OpenCalls::all_are_on(engine::CommunicatorId communicator) const {
  return std::ranges::all_of(
      calls_, [&](const auto& open) { return std::get<0>(open.first) == communicator; });
}

bool OpenCalls::add(PendingCall& pending) {
  const CommIdentity& communicator = *pending.status->identity;
  if (standing_.ended) endings_.note(communicator.incarnation, Error::evicted);
  if (endings_.is_over(communicator.incarnation)) {
    fail_in_order(pending, endings_.of(communicator.incarnation));
    return false;
  }
  const std::optional<OpenBatch>& batch = pending.status->batch;
  if (batch && batch->failure && first_of(communicator.id) == nullptr) {
    conclude(pending, *batch->failure);
    return false;
  }
  if (calls_.try_emplace(pending.key, &pending).second) return true;
  // Another thread is opening this very subgroup.
  const engine::Failure spent = engine::name_is_spent(communicator.size);
  conclude(pending, {.error = spent.error, .culprits = spent.culprits, .reason = spent.reason});
  return false;
}

void OpenCalls::send(PendingCall& pending, engine::CollectiveArgs&& call) {
  if (!pending.outer) call.due_change.add(std::exchange(pending.status->due_change, {}));
  if (endpoint_.holds_meetings()) prepare_meetings(pending, call, endpoint_.count_upsets());
  if (call.refusal.empty())
    endpoint_.lend({pending.node_input(), pending.node_output(), pending.buffers.shared_copies(),
                    pending.buffers.owners()});
  if (!pending.may_be_request()) endpoint_.will_wait();
  endpoint_.post(std::move(call));
}

void OpenCalls::hold_end(PendingCall&& end, engine::CollectiveArgs&& call) {
  held_ends_.emplace_back(std::move(end), std::move(call));
}

bool OpenCalls::holds_end_on(const CommStatus& status) const {
  return std::ranges::any_of(held_ends_,
                             [&](const auto& held) { return held.first.status.get() == &status; });
}

void OpenCalls::send_ends() {
  for (auto& [end, call] : std::exchange(held_ends_, {})) {
    if (!standing_.is_current(*end.status->identity) || standing_.halted) continue;
    unawaited_.try_emplace({std::get<0>(end.key), std::get<1>(end.key)}, std::move(end));
    endpoint_.post(std::move(call));
  }
}

// A custom operation that still runs holds back the outcomes of its own communicator alone.
bool OpenCalls::must_wait(const engine::Finished& finished) const {
  const PendingCall* const call = oldest_of(finished.communicator, finished.sequence);
  if (call == nullptr || !call->outer) return false;
  const engine::CommunicatorId id = call->outer->status->identity->id;
  const Sequence batch = call->outer->sequence;
  return calls_.lower_bound({id, 0, 0}) != calls_.lower_bound({id, batch, 0}) ||
         unawaited_.lower_bound({id, 0}) != unawaited_.lower_bound({id, batch});
}

void OpenCalls::finish(engine::Finished&& finished) noexcept {
  if (must_wait(finished)) return waiting_.push_back(std::move(finished));
  deliver(std::move(finished));
  if (waiting_.empty()) return;
  for (engine::Finished& earlier : std::exchange(waiting_, {}))
    must_wait(earlier) ? waiting_.push_back(std::move(earlier)) : deliver(std::move(earlier));
}

void OpenCalls::deliver(engine::Finished&& finished) noexcept {
  const engine::CommunicatorId id = finished.communicator;
  if (PendingCall* const oldest = oldest_of(id, finished.sequence)) {
    forget(*oldest);
    conclude(*oldest, std::move(finished));
    conclude_calls_in_line(id);
  } else if (auto end = unawaited_.extract({id, finished.sequence})) {
    conclude(end.mapped(), std::move(finished));
    const OutcomeData& report = end.mapped().report;
    CommStatus& status = *end.mapped().status;
    if (report.unchecked) report.unchecked->dismiss();
    if (report.error == Error::membership_changed && !report.is_inner)
      status.change_is_due_at = status.next;
  }
}

// In a batch, that is left to its end.
void OpenCalls::keep_untold_change(const PendingCall& pending) {
  const OutcomeData& report = pending.report;
  if (pending.is_told || report.error != Error::membership_changed || report.is_provisional())
    return;
  CommStatus& status = *pending.status;
  status.due_change.add({engine::RankList(report.left), engine::RankList(report.came)});
  status.change_is_due_at = status.next;
}

void OpenCalls::fail_all(Error ending) noexcept {
  waiting_.clear();
  for (const auto& [number, pending] : std::exchange(calls_, {})) {
    conclude(*pending, {.error = pending->due.value_or(ending)});
  }
}

void OpenCalls::forget(const PendingCall& pending) { calls_.erase(pending.key); }

bool OpenCalls::all_outlive_exit() const {
  return std::ranges::all_of(calls_, [](const auto& open) { return open.second->outlives_exit; });
}

bool OpenCalls::any_has_custom_operation() const {
  return std::ranges::any_of(calls_, [](const auto& open) { return bool(open.second->combine); });
}

bool OpenCalls::any_confirms_a_save() const {
  return std::ranges::any_of(
      calls_, [](const auto& open) { return open.second->notes_success_in != nullptr; });
}

void OpenCalls::log_unchecked_failures() {
  for (const auto& known : std::exchange(unchecked_, {})) {
    if (const auto failure = known.lock()) failure->log_once();
  }
}

// The outcomes of earlier calls may still be on their way, or held back for a custom operation.
void OpenCalls::fail_in_order(PendingCall& pending, Error ending) {
  const CommIdentity& communicator = *pending.status->identity;
  const Key number = pending.key;
  const PendingCall* const first = first_of(std::get<0>(number));
  const bool is_behind =
      standing_.is_current(communicator) && first != nullptr && first->key < number;
  if (is_behind && calls_.try_emplace(number, &pending).second) {
    pending.due = ending;
  } else {
    conclude(pending, {.error = ending});
  }
}

// Those that waited only for the outcomes of earlier calls.
void OpenCalls::conclude_calls_in_line(engine::CommunicatorId communicator) noexcept {
  while (PendingCall* const pending = first_of(communicator)) {
    if (!pending->due) return;
    forget(*pending);
    conclude(*pending, {.error = *pending->due});
  }
}

void OpenCalls::conclude(PendingCall& pending, engine::Finished finished) noexcept {
  OutcomeData& report = pending.report;
  CommStatus& status = pending.numbered_by();
  // Calls that were open at a stop fail in several ways, as the ranks leave.
  if (finished.error != Error::none && endings_.end_of_job() == JobEnd::stopped)
    finished = {.error = Error::stopped};
  if (finished.error != Error::none && report.place) note_failed_batch(status, report, finished);
  report.error = finished.error;
  report.left = finished.left.expand();
  report.came = finished.came.expand();
  report.culprits = finished.culprits.expand();
  report.algorithm = std::move(finished.algorithm);
  report.reason = std::move(finished.reason);
  const bool has_inner_result = pending.outer && report.error == Error::none;
  report.members =
      has_inner_result ? members_inside(*pending.outer, *pending.status) : status.members;
  if (report.error == Error::membership_changed) {
    MemberList& after = status.members_after[report.sequence];
    if (!after) {
      after = status.members = changed(*status.members, report);
      endpoint_.note_change(report.left, report.came, status.identity->roster);
    }
    report.members = after;
  }
  if (report.error == Error::restore_needed) report.news = news_;
  if (needs_rejoin(report.error)) endings_.note(report.identity->incarnation, report.error);

  if (report.error == Error::none && endpoint_.holds_meetings()) allow_meetings(pending);
  if (report.error == Error::none && !report.is_provisional()) {
    ++status.successes;
    status.members_after.clear();
    if (status.change_is_due_at <= report.sequence) status.change_is_due_at.reset();
    if (pending.notes_success_in) *pending.notes_success_in = true;
    report.saved = pending.notes_success_in != nullptr;
    if (pending.ends_job) {
      endings_.note(report.identity->incarnation, *pending.ends_job);
      endpoint_.note_end_of_job(*pending.ends_job, absent_from(report));
    }
    pending.created = std::move(finished.created);
  }
  // After a halt, exit() may have destroyed the buffers. No success is concluded then.
  const bool may_write = report.error == Error::none || !standing_.halted;
  if (may_write && pending.buffers.names_result()) {
    const bool has_gaps = report.error == Error::none && report.collective == Collective::allgather;
    pending.buffers.settle_result(report.error == Error::none,
                                  has_gaps ? absent_from(report) : std::vector<Rank>(),
                                  report.identity->size);
  }
  if (may_write && pending.style != CallStyle::copying_request) buffers_.settle(pending);
  // A batch's failure is looked for at its end.
  if (report.error != Error::none && !report.is_provisional()) watch(report);
  auto outcome = std::make_shared<OutcomeData>(report);
  if (finished.error != Error::none) outcome->identity = status.identity;  // It names its ranks.
  pending.outcome = std::move(outcome);
}

void OpenCalls::watch(OutcomeData& failure) {
  Warn warn = endpoint_.unchecked_failure_log();
  if (!warn) return;
  failure.unchecked = std::make_shared<UncheckedFailure>(describe(failure), std::move(warn));
  if (unchecked_.size() == unchecked_.capacity()) {
    std::erase_if(unchecked_, [](const auto& known) { return known.expired(); });
  }
  unchecked_.push_back(failure.unchecked);
}

}  // namespace gridcast::client
