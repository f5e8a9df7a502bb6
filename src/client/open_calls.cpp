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

}  // namespace

bool OpenCalls::add(PendingCall& pending) {
  const CommIdentity& communicator = *pending.status->identity;
  if (standing_.ended) endings_.note(communicator.incarnation, Error::evicted);
  if (endings_.is_over(communicator.incarnation)) {
    fail_in_order(pending, endings_.of(communicator.incarnation));
    return false;
  }
  if (calls_.try_emplace({communicator.id, pending.report.sequence}, &pending).second) return true;
  // Another thread is opening this very subgroup.
  const engine::Failure spent = engine::name_is_spent(communicator.size);
  conclude(pending, {.error = spent.error, .culprits = spent.culprits, .reason = spent.reason});
  return false;
}

void OpenCalls::finish(engine::Finished finished) noexcept {
  const auto call = calls_.extract({finished.communicator, finished.sequence});
  if (!call) return;
  conclude(*call.mapped(), std::move(finished));
  conclude_calls_in_line(call.key().first);
}

void OpenCalls::fail_all() noexcept {
  for (const auto& [number, pending] : std::exchange(calls_, {})) {
    conclude(*pending, {.error = pending->due.value_or(Error::evicted)});
  }
}

void OpenCalls::forget(const PendingCall& pending) {
  calls_.erase({pending.report.identity->id, pending.report.sequence});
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
  const std::pair number(communicator.id, pending.report.sequence);
  const auto first = calls_.lower_bound({communicator.id, 0});
  const bool is_behind =
      standing_.is_current(communicator) && first != calls_.end() && first->first < number;
  if (is_behind && calls_.try_emplace(number, &pending).second) {
    pending.due = ending;
  } else {
    conclude(pending, {.error = ending});
  }
}

// Those that waited only for the outcomes of earlier calls.
void OpenCalls::conclude_calls_in_line(engine::CommunicatorId communicator) noexcept {
  for (auto next = calls_.lower_bound({communicator, 0});
       next != calls_.end() && next->first.first == communicator; next = calls_.erase(next)) {
    PendingCall& pending = *next->second;
    if (!pending.due) return;
    conclude(pending, {.error = *pending.due});
  }
}

void OpenCalls::conclude(PendingCall& pending, engine::Finished finished) noexcept {
  OutcomeData& report = pending.report;
  CommStatus& status = *pending.status;
  report.error = finished.error;
  report.left = finished.left.expand();
  report.came = finished.came.expand();
  report.culprits = finished.culprits.expand();
  report.algorithm = std::move(finished.algorithm);
  report.reason = std::move(finished.reason);
  if (report.error == Error::membership_changed) {
    status.members = changed(*status.members, report);
  }
  report.members = status.members;
  if (needs_rejoin(report.error)) endings_.note(report.identity->incarnation, report.error);

  if (report.error == Error::none) {
    ++status.successes;
    if (pending.notes_success_in) *pending.notes_success_in = true;
    pending.created = std::move(finished.created);
  }
  // After a halt, exit() may have destroyed the buffers. No success is concluded then.
  const bool may_write = report.error == Error::none || !standing_.halted;
  if (may_write && pending.style != CallStyle::copying_request) buffers_.settle(pending);
  if (report.error != Error::none) watch(report);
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
