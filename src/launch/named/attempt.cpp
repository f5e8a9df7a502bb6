#include "launch/named/attempt.hpp"

#include <fmt/format.h>

#include "bootstrap/attempt_note.hpp"
#include "launch/named/end_letter.hpp"
#include "launch/named/founders.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

using bootstrap::AttemptNote;
using bootstrap::Mailbox;
using bootstrap::StopOrder;
using storage::RunState;
using Outcome = Gathering::Outcome;

// When to say what it waits for: after 4 s, and then every minute.
constexpr std::size_t kFirstReminderTick = 80;
constexpr std::size_t kReminderTicks = 1200;
constexpr std::size_t kLookTicks = 100;
constexpr Duration kUsualEnding = std::chrono::seconds(2);
// By then it would have heard of an attempt that runs.
constexpr std::size_t kTicksWithoutAttempt = 60;

}  // namespace

bool is_stop(const std::optional<StopOrder>& order) {
  return order && order->kind == StopOrder::Kind::stop;
}

NamedAttempt::NamedAttempt(const LauncherContext& launcher)
    : launcher_(launcher), named_(*launcher.job.named) {
  if (named_.order) launcher.mailbox.order_stop(*std::exchange(named_.order, std::nullopt));
  if (named_.stops_at_checkpoint || named_.has_had_stop_signal)
    launcher.mailbox.leave(Mailbox::kStopAtCheckpoint);
  if (!named_.verdicts.empty())
    launcher.mailbox.leave(Mailbox::kStopVerdict, absolute(named_.verdicts / "stop").string());
  note_wait("its disk has not answered yet");
  if (const auto finish = named_.unrecorded_finish)
    ending_.emplace(launcher_, disk_, finish->first, finish->second, RunState::finished, false);
}

AttemptState NamedAttempt::state() const {
  if (ending_) return AttemptState::ending;
  if (launcher_.own.stopped || !why_given_up_.empty() || named_.is_paused)
    return AttemptState::leaving;
  if (launcher_.own.began) return AttemptState::running;
  return launcher_.gossip.offer() ? AttemptState::claiming : AttemptState::seeking;
}

void NamedAttempt::pass_on_requests(bool has_only_heard_of_stop) const {
  spoilers_.conclude();
  AttemptNote{named_.command.name, "its attempt has ended"}.leave(launcher_.mailbox);
  const std::optional<StopOrder> order = launcher_.mailbox.stop_order();
  if (is_stop(order) && !ending_) named_.order = order;
  named_.stops_at_checkpoint =
      !has_only_heard_of_stop && launcher_.mailbox.read(Mailbox::kStopAtCheckpoint);
}

// An order would end an attempt's ranks unsaved. So a launcher that is of one, or may yet be, only
// passes the request on, once its own ranks have started.
void NamedAttempt::answer_stop_signal() {
  ticks_without_attempt_ = knows_an_attempt() ? 0 : ticks_without_attempt_ + 1;
  // `stop --at-checkpoint` is the same, unless an earlier attempt has had it, and so owes its save.
  if (!knows_an_attempt() && !named_.stops_at_checkpoint &&
      launcher_.mailbox.read(Mailbox::kStopAtCheckpoint)) {
    named_.has_had_stop_signal = true;
  }
  if (named_.has_had_stop_signal && !ending_ && ticks_without_attempt_ > kTicksWithoutAttempt)
    launcher_.mailbox.order_stop(named_.end_without_a_save());
}

void NamedAttempt::note_wait(const std::string& why) {
  if (why.empty()) return;
  if (std::exchange(waits_because_, why) != why)
    AttemptNote{named_.command.name, why}.leave(launcher_.mailbox);
  if (ticks_ % kReminderTicks == kFirstReminderTick) launcher_.tell("waiting, because " + why);
}

void NamedAttempt::note_start() const {
  const AttemptOffer& offer = launcher_.gossip.offer().value();
  const std::vector<bool> founders(offer.founders.begin(), offer.founders.end());
  const AttemptNote note{.name = named_.command.name,
                         .run = offer.run,
                         .number = offer.attempt.number,
                         .nonce = offer.attempt.nonce,
                         .lost_disks = offer.lost_disks,
                         .absent = nodes_outside(founders, launcher_.job, launcher_.layout)};
  bool is_noted = note.leave(launcher_.mailbox);
  const bool is_founder = !launcher_.gossip.came_back();
  for (const Rank process : launcher_.layout.ranks) {
    if (is_founder && !AttemptNote::leave_founders_place(launcher_.mailbox, process))
      is_noted = false;
  }
  if (!is_noted)
    throw os::Unavailable("cannot write in " + launcher_.mailbox.place_of("").string());
  note_seats(launcher_, offer.seats);
  for (const LauncherStatus& status : launcher_.statuses()) {
    if (status.named.disk.listing.newest_record > named_.record_at_request)
      named_.record_at_request.reset();
    if (status.named.disk.brief.run == offer.run && status.named.disk.brief.checkpoint)
      named_.has_checkpoint = true;
  }
  named_.has_seen_it_run = true;
  named_.last_run = offer.run;
  named_.last_attempt = offer.attempt;
  named_.newest_attempt_followed = offer.attempt.number;
  named_.last_change = Time::clock::now();
  const auto absent = launcher_.machines_that([&](const auto&, auto at) { return !founders[at]; });
  const std::string which = fmt::format("attempt {} of run {}", note.number, note.name);
  launcher_.tell(!is_founder      ? "this machine joins " + which
                 : absent.empty() ? which + " begins"
                                  : which + " begins without " + first_few(absent));
}

void NamedAttempt::end_run(RunState state) {
  if (ending_) return;
  const AttemptOffer offer = launcher_.gossip.offer().value_or(AttemptOffer());
  ending_.emplace(launcher_, disk_, offer.run, offer.attempt, state, false);
}

// Machines that never heard of the finish may have begun the next attempt, which then settles it.
bool NamedAttempt::is_overtaken(std::uint64_t run, const storage::AttemptId& attempt) const {
  const auto heard = launcher_.gossip.newest_offer();
  return (heard && heard->offer.run == run && heard->offer.attempt > attempt) ||
         std::ranges::any_of(launcher_.statuses(),
                             [&](const LauncherStatus& status) {
                               const storage::Listing& listing = status.named.disk.listing;
                               return listing.run == run && listing.newest_claim > attempt;
                             }) ||
         disk_.view().report.listing.newest_claim > attempt;
}

void NamedAttempt::record_finish() {
  const auto [run, attempt] = named_.unrecorded_finish.value();
  LauncherStatus& own = launcher_.own;
  const bool is_in_attempt = launcher_.gossip.offer().has_value();
  const bool has_heard_end = ends_run_on(disk_.view().report, named_.heard_end);
  if (!is_in_attempt && (is_overtaken(run, attempt) || has_heard_end)) {
    named_.unrecorded_finish.reset();
    own.named.is_ending = own.named.has_ended = false;
    return ending_.reset();
  }
  // A machine that comes back is of no attempt, and only a launcher that is of none can hear it.
  const auto away = launcher_.machines_that([this](const auto&, std::size_t at) {
    return at != launcher_.layout.self && !is_in_reach(launcher_.gossip, at);
  });
  RunEnding& ending = ending_.value();
  ending.tick(own.stopped || !why_given_up_.empty() || (is_in_attempt && !away.empty()));
  if (!named_.unrecorded_finish || ending.elapsed() < kUsualEnding) return;

  std::string why = "all ranks have finished, but too few disks have recorded that";
  if (!disk_.view().failure.empty()) why += ": " + disk_.view().failure;
  if (!away.empty()) why += ". These machines are away: " + first_few(away);
  if (ending.elapsed() == kUsualEnding) ticks_ = kFirstReminderTick;
  note_wait(why);
  if (launcher_.is_impatient() && ending.elapsed() >= launcher_.job.cluster.patience)
    launcher_.mailbox.order_stop(StopOrder::for_now(StopOrder::kUnavailable, why));
}

void NamedAttempt::watch() {
  const LauncherStatus& own = launcher_.own;
  if (launcher_.gossip.heard_end()) named_.heard_end = launcher_.gossip.heard_end();
  pause_.listen();
  if (is_stop(own.order)) end_run(RunState::stopped);
  if (named_.unrecorded_finish) {
    record_finish();
  } else if (ending_) {
    ending_->tick(true);
  }
  std::optional<AttemptOffer> offer = launcher_.gossip.offer();
  if (!offer) return;
  spoilers_.tick();
  if (why_given_up_.empty() && !own.stopped) why_given_up_ = watch_.tick();
  offer->admits = state() == AttemptState::running && own.joined && !watch_.is_doubtful() &&
                  !launcher_.any(&LauncherStatus::finishing);
  offer->state = named_.state;
  launcher_.gossip.make_offer(*offer);
}

Gathering::Verdict NamedAttempt::gather() {
  ++ticks_;
  watch();
  if (state() == AttemptState::seeking) find_pause(launcher_, disk_);
  Gathering::Verdict verdict;
  if (state() == AttemptState::ending || state() == AttemptState::leaving) {
    if (!is_recording_end(false)) verdict.outcome = Outcome::given_up;
  } else if (state() == AttemptState::claiming) {
    verdict = gathering_.claim();
    if (verdict.outcome == Outcome::given_up) why_given_up_ = std::exchange(verdict.why, "");
  } else {
    verdict = gathering_.seek();
    if (const auto found = gathering_.take_ending())
      ending_.emplace(launcher_, disk_, found->run, found->attempt, found->state,
                      found->is_recorded);
  }
  if (knows_an_attempt()) named_.lost_disks = false;
  answer_stop_signal();
  launcher_.gossip.stand(launcher_.own);
  if (verdict.outcome == Outcome::waiting) note_wait(verdict.why);
  if (verdict.outcome == Outcome::begun) note_start();
  return verdict;
}

// Others may share the folder. What ranks write there is not reported, since each change of a
// status goes to every machine.
void NamedAttempt::look_at_disk() {
  if (!disk_.is_idle()) return;
  const storage::AttemptId& attempt = launcher_.gossip.offer().value().attempt;
  const DiskReport& report = disk_.view().report;
  if (report.listing.newest_claim > attempt) launcher_.own.named.disk = report;
  if (report.listing.newest_run_record == stamp_of(attempt, RunState::stopped))
    launcher_.mailbox.order_stop(StopOrder::stop("its folder says that it was stopped for good"));
  if (has_read_since_request_ && !named_.record_at_request)
    named_.record_at_request = report.listing.newest_record;
  const bool is_news =
      launcher_.own.stops_at_checkpoint && !std::exchange(has_read_since_request_, true);
  if (is_news || ticks_ % kLookTicks == 0) return disk_.read();
  // The folder was replaced, and ranks have claimed the new one. They write all but the run's
  // record.
  const std::uint64_t run = launcher_.gossip.offer().value().run;
  if (report.listing.run == run && report.listing.newest_claim == attempt &&
      report.listing.newest_run_record < stamp_of(attempt, RunState::open) &&
      disk_.view().failure.empty()) {
    disk_.record(run, attempt, RunState::open);
  }
}

void NamedAttempt::supervise(bool has_finished) {
  ++ticks_;
  named_.owes_a_save = named_.has_had_stop_signal;
  if (has_finished) end_run(RunState::finished);
  // This machine may have slept through the stop. Its ranks then get the time that the others had.
  if (!launcher_.own.stopped && find_pause(launcher_, disk_))
    launcher_.mailbox.order_stop(StopOrder::at_checkpoint());
  if (!ending_) pause_.tick();
  if (!ending_ && !pause_.is_recording()) look_at_disk();
  watch();
}

}  // namespace gridcast::launch
