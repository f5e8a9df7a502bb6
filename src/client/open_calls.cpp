#include "client/open_calls.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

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
  if (!status.batch || status.batch->sequence != report.sequence) return;
  OpenBatch& batch = *status.batch;
  if (!batch.failure) {
    batch.failure = std::make_shared<engine::Finished>(finished);
    batch.failure_is_seen = std::make_shared<std::atomic<bool>>(false);
  }
  report.batchs_failure_is_seen = batch.failure_is_seen;
}

}  // namespace

OpenCalls::Key OpenCalls::key_of(const PendingCall& pending) {
  const OutcomeData& report = pending.report;
  return {report.identity->id, report.sequence, report.place.value_or(0)};
}

PendingCall* OpenCalls::first_of(engine::CommunicatorId communicator) const {
  const auto first = calls_.lower_bound({communicator, 0, 0});
  return first != calls_.end() && std::get<0>(first->first) == communicator ? first->second
                                                                            : nullptr;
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
  if (calls_.try_emplace(key_of(pending), &pending).second) return true;
  // Another thread is opening this very subgroup.
  const engine::Failure spent = engine::name_is_spent(communicator.size);
  conclude(pending, {.error = spent.error, .culprits = spent.culprits, .reason = spent.reason});
  return false;
}

void OpenCalls::send(PendingCall& pending, engine::CollectiveArgs&& call) {
  pending.upsets_before = upsets_.count();
  if (!call.place && call.subgroup.empty()) call.upsets = upsets_.for_call_on(*pending.status);
  call.due_change.add(std::exchange(pending.status->due_change, {}));
  if (call.refusal.empty())
    endpoint_.lend({pending.node_input(), pending.node_output(), pending.buffers.shared_copies()});
  endpoint_.post(std::move(call));
}

void OpenCalls::on_admission(const engine::Admitted& welcome) {
  upsets_ = {};
  if (!welcome.job_was_running) return;
  const std::size_t all = welcome.communicators.front().roster.expand().size();
  for (const engine::Opened& opened : welcome.communicators) {
    if (opened.next > 0)
      upsets_.note({opened.id, opened.next - 1}, opened.roster.expand().size() == all);
  }
}

void OpenCalls::note_upset(const OutcomeData& batch) {
  const CommIdentity& communicator = *batch.identity;
  if (standing_.is_current(communicator))
    upsets_.note({communicator.id, batch.number()}, communicator.size == communicator.homes.size());
}

void OpenCalls::add_unawaited(std::shared_ptr<CommStatus> status,
                              const engine::CollectiveArgs& end) {
  PendingCall& pending = unawaited_[{end.communicator, end.sequence}];
  pending.report = {status->identity, end.collective, end.sequence};
  pending.report.shift = status->shift;
  pending.status = std::move(status);
  if (may_move(end)) pending.dropped_in_doubt_by = std::this_thread::get_id();
  note_upset(pending.report);
}

bool OpenCalls::has_upset_in_doubt(const CommStatus& inner) const {
  return std::ranges::any_of(unawaited_, [&](const auto& entry) {
    const PendingCall& end = entry.second;
    const CommIdentity& outer = *end.report.identity;
    return end.dropped_in_doubt_by == std::this_thread::get_id() && end.status.get() != &inner &&
           standing_.is_current(outer) && covers(outer, *inner.identity);
  });
}

void OpenCalls::finish(engine::Finished&& finished) noexcept {
  const engine::CommunicatorId id = finished.communicator;
  const auto oldest = calls_.lower_bound({id, finished.sequence, 0});
  if (oldest != calls_.end() && oldest->first < Key(id, finished.sequence + 1, 0)) {
    PendingCall& pending = *calls_.extract(oldest).mapped();
    conclude(pending, std::move(finished));
    conclude_calls_in_line(id);
  } else if (auto end = unawaited_.extract({id, finished.sequence})) {
    conclude(end.mapped(), std::move(finished));
    const OutcomeData& report = end.mapped().report;
    CommStatus& status = *end.mapped().status;
    if (report.unchecked) report.unchecked->dismiss();
    if (end.mapped().dropped_in_doubt_by) {
      note_upset(report);
      status.last_upset = report.number();
      if (status.batch) status.batch->last_upset = status.last_upset;
    }
    if (report.error == Error::membership_changed) status.change_is_due_at = status.next;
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
  for (const auto& [number, pending] : std::exchange(calls_, {})) {
    conclude(*pending, {.error = pending->due.value_or(ending)});
  }
}

void OpenCalls::forget(const PendingCall& pending) { calls_.erase(key_of(pending)); }

bool OpenCalls::all_outlive_exit() const {
  return std::ranges::all_of(calls_, [](const auto& open) { return open.second->outlives_exit; });
}

bool OpenCalls::any_has_custom_operation() const {
  return std::ranges::any_of(calls_, [](const auto& open) { return bool(open.second->combine); });
}

void OpenCalls::log_unchecked_failures() {
  for (const auto& known : std::exchange(unchecked_, {})) {
    if (const auto failure = known.lock()) failure->log_once();
  }
}

// The outcomes of earlier calls may still be on their way, or held back for a custom operation.
void OpenCalls::fail_in_order(PendingCall& pending, Error ending) {
  const CommIdentity& communicator = *pending.status->identity;
  const Key number = key_of(pending);
  const PendingCall* const first = first_of(communicator.id);
  const bool is_behind =
      standing_.is_current(communicator) && first != nullptr && key_of(*first) < number;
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
  CommStatus& status = *pending.status;
  // Calls that were open at a stop fail in several ways, as the ranks leave.
  if (finished.error != Error::none && endings_.end_of_job() == JobEnd::stopped)
    finished = {.error = Error::stopped};
  if (finished.shift) {
    // Request::sequence() reads it without the lock.
    if (report.shift != finished.shift->of_this) report.shift = finished.shift->of_this;
    status.shift = finished.shift->of_later;
  }
  if (finished.error != Error::none && report.place) {
    note_failed_batch(status, report, finished);
    note_upset(report);
  }
  if (finished.error != Error::none && (report.place || !finished.came.empty()))
    status.last_upset = std::max(status.last_upset.value_or(0), report.number());
  report.error = finished.error;
  report.left = finished.left.expand();
  report.came = finished.came.expand();
  report.culprits = finished.culprits.expand();
  report.algorithm = std::move(finished.algorithm);
  report.reason = std::move(finished.reason);
  report.members = status.members;
  if (report.error == Error::membership_changed) {
    MemberList& after = status.members_after[report.number()];
    if (!after) {
      after = status.members = changed(*status.members, report);
      endpoint_.note_change(report.left, report.came, report.identity->roster);
    }
    report.members = after;
  }
  if (report.error == Error::restore_needed) report.news = news_;
  if (needs_rejoin(report.error)) endings_.note(report.identity->incarnation, report.error);

  if (report.error == Error::none && !report.is_provisional()) {
    ++status.successes;
    status.members_after.clear();
    status.upsets_passed = pending.upsets_before;
    if (report.sequence >= status.first_barrier) status.in_step_since = status.realigned_for;
    if (status.change_is_due_at <= report.sequence) status.change_is_due_at.reset();
    if (pending.notes_success_in) *pending.notes_success_in = true;
    if (pending.ends_job) {
      endings_.note(report.identity->incarnation, *pending.ends_job);
      endpoint_.note_end_of_job(*pending.ends_job);
    }
    pending.created = std::move(finished.created);
  }
  // After a halt, exit() may have destroyed the buffers. No success is concluded then.
  const bool may_write = report.error == Error::none || !standing_.halted;
  if (may_write && pending.style != CallStyle::copying_request) buffers_.settle(pending);
  // A batch's failure is looked for at its end.
  if (report.error != Error::none && !report.is_provisional() && !pending.is_hidden) watch(report);
  pending.outcome = std::make_shared<OutcomeData>(report);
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
