#include "checkpoint/replay.hpp"

#include <fmt/format.h>

#include "checkpoint/replay_steps.hpp"
#include "engine/problem.hpp"

namespace gridcast::checkpoint {
namespace {

constexpr std::string_view kNoBase = "no begin_timestep() has saved since the last restore";

}  // namespace

void Replay::on_call(const PendingCall& pending, engine::CollectiveArgs& call) noexcept try {
  call.declares_replay = pending.declares_replay;
  const bool is_collective = !pending.part_of && call.collective != Collective::split;
  const Rank rank = pending.status->identity->rank;
  if (newcomer != Newcomer::no && newcomer != Newcomer::has_restored)
    return spoil(fmt::format("the newcomer of rank {} made a call before restore()", rank));
  if (!replayer || !replayer->has_calls_left()) {
    if (is_recording && is_collective && call.refusal.empty()) record_call(pending, call);
  } else if (!is_collective) {
    spoil(fmt::format("the newcomer of rank {} differs: the dead rank made no {} as collective {}",
                      rank, name(pending.report.collective), pending.status->next));
  } else if (why_spoilt().empty()) {
    replayer->recall(call, pending);
  }
} catch (const std::bad_alloc&) {
  record.give_memory_back();
}

// The call is marked even if this rank's record is spoilt, since that decides its plan.
void Replay::record_call(const PendingCall& pending, engine::CollectiveArgs& call) {
  const NextCall next(call, pending);
  call.recorded = {.base = base, .is_kept_by_ranks = next.is_kept_by_ranks};
  if (!why_spoilt().empty()) return;
  record.mark_with_digest(next, *call.recorded);
  if (next.shared_bytes > 0 && !next.is_kept_by_ranks && !engine::is_heard(call))
    return spoil(fmt::format("spares do not listen to a {}", name(call.collective)));
  record.open(next);
}

// begin_timestep() itself says what its successes mean for the record.
void Replay::on_finished(PendingCall& pending, engine::Finished& finished) noexcept try {
  const bool has_succeeded = finished.error == Error::none;
  if (has_succeeded && pending.is_recall && replayer) {
    replayer->complete(pending.node_output(), finished);
    return note_progress_of_newcomer();
  }
  if (pending.status->identity->id == engine::CommunicatorId::side) {
    if (finished.is_fence) record.note_redo_at_fence(finished);
    return;
  }
  if (!why_spoilt().empty() || pending.report.was_withdrawn) return;
  if (has_succeeded &&
      (pending.part_of == Collective::begin_timestep || record.note_success(finished, pending)))
    return;
  const std::string call =
      fmt::format("collective {} ({})", finished.sequence, name(pending.report.collective));
  spoil(has_succeeded       ? call + " cannot be replayed"
        : pending.is_recall ? fmt::format("{} could not be recalled: {}", call, finished.reason)
                            : fmt::format("{} failed with {}", call, name(finished.error)));
} catch (const std::bad_alloc&) {
  record.give_memory_back();
}

const engine::ReplayOutlook* Replay::take_new_outlook() {
  if (!has_begun_timesteps ||
      (outlook_ && outlook_->base == base && outlook_->obstacle == why_spoilt()))
    return nullptr;
  return &outlook_.emplace(engine::ReplayOutlook{why_spoilt(), base});
}

void Replay::note_progress_of_newcomer() {
  if (!replayer.value().is_done()) return;
  replayer.reset();
  newcomer = Newcomer::no;
}

void Replay::on_wait(bool has_begun) noexcept {
  if (!is_recording) return;
  const Time now = settings_.now();
  if (waits_since_) waited += now - *waits_since_;
  waits_since_ = has_begun ? std::optional(now) : std::nullopt;
}

void Replay::on_takeover(bool is_newcomer) noexcept {
  ++takeovers;
  if (!is_newcomer) return;
  newcomer = Newcomer::lacks_image;
  record.forget();
}

// A recall that is still open fails, so the replayer is needed no more.
void Replay::on_new_era() noexcept {
  newcomer = Newcomer::no;
  replayer.reset();
  takeovers = 0;
  spoil(kNoBase);
}

void Replay::note_restore() noexcept {
  record.forget();
  stop_recording(kNoBase);
  wants_base = true;
}

void Replay::stop_recording(std::string_view cause) noexcept {
  is_recording = false;
  spoil(cause);
}

void Replay::begin_record(Sequence call, Rank self, const std::vector<Rank>& kept) {
  record.begin(call, self, kept);
  base = call;
  is_recording = true;
  wants_base = false;
  waited = {};
  waits_since_.reset();
}

PendingCall* Replay::begin_steps(std::unique_ptr<CommHandle> side,
                                 std::shared_ptr<const engine::TakeoverNews> news) noexcept {
  drop_steps();
  side_ = std::move(side);
  steps_.emplace(ReplaySteps::until_remade(*side_, std::move(news)));
  return go_on();
}

PendingCall* Replay::say_caught_up() noexcept {
  steps_.emplace(ReplaySteps::caught_up(*side_));
  return go_on();
}

// A step of a replay that a further takeover has ended fails with `membership_changed`.
PendingCall* Replay::go_on() noexcept try {
  const os::StandardArithmetic arithmetic;
  if (PendingCall* const step = steps_.value().resume()) return step;
  const Outcome outcome = steps_->wait();
  steps_.reset();
  dismiss(outcome);
  const Error error = error_of(outcome);
  const std::vector<Rank>& culprits = Access::report(outcome).culprits;
  if (finds_no_state(error)) {
    side_->session->spoil_record(fmt::format(
        "the checkpoint of rank {} was lost with it and with its keeper", culprits.front()));
  } else if (error == Error::refused) {
    const std::string& reason = Access::report(outcome).reason;
    side_->session->spoil_record(reason == "out of memory" ? client::kLackedMemory : reason);
  } else if (error != Error::none && error != Error::membership_changed &&
             error != Error::restore_needed) {
    side_->session->spoil_record("a step of the replay failed: " +
                                 client::describe(Access::report(outcome)));
  }
  return nullptr;
} catch (const std::bad_alloc&) {
  steps_.reset();
  side_->session->spoil_record(client::kLackedMemory);
  side_->session->end_redo(*side_->status, client::kLackedMemory);  // The world may be free.
  return nullptr;
}

void Replay::drop_steps() noexcept {
  steps_.reset();
  side_.reset();
}

}  // namespace gridcast::checkpoint
