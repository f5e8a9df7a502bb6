// The host's states, and what it does in those in which it has no place.
#include "launch/host/host.hpp"

#include <fmt/format.h>

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;
using bootstrap::StopOrder;

constexpr int kFailed = 1;  // These two are exit codes.
constexpr int kRefused = 2;
// By then it would have heard of an attempt that runs.
constexpr std::size_t kTicksWithoutAttempt = ticks_in(3s);
constexpr std::size_t kTicksToSettle = ticks_in(kLooksToSettle * kBetweenLooks);
constexpr std::size_t kTicksToRecord = ticks_in(3s);

// The other hosts give this one's place away only once it has been silent for a while.
Duration pause_after_a_lack(const JobSpec& job) { return job.cluster.standby.empty() ? 1s : 15s; }

}  // namespace

HostMachine::HostMachine(const JobSpec& job, const HostFacts& facts, HostActions& actions,
                         std::optional<Duration> disk_timeout, bool is_impatient)
    : job_(job),
      facts_(facts),
      actions_(actions),
      is_impatient_(is_impatient || job.cluster.patience_given),
      disk_(job.named, disk_timeout, std::bind_front(&HostActions::use_disk, &actions)) {
  if (named_ != nullptr) named_->last_change = facts.now;
  enter_joining();
}

void HostMachine::tick() {
  ++ticks_;
  if (state_ >= HostState::gathering && state_ <= HostState::closing) return tick_in_place();
  if (state_ == HostState::waiting && is_look()) return wait_for_place();
  if (state_ == HostState::unavailable) return sit_out();
  if (state_ == HostState::telling) return tell();
}

void HostMachine::enter(HostState state) {
  state_ = state;
  entered_at_ = ticks_;
}

// With no standbys, a host always has its own place.
void HostMachine::enter_joining() {
  job_.cluster.standby.empty() ? enter_opening() : enter(HostState::joining);
}

void HostMachine::join_pool(Pool pool) {
  standby_.emplace(job_, std::move(pool), facts_, actions_, disk_);
  enter_waiting();
}

void HostMachine::enter_waiting() {
  if (!standby_) return enter_opening();
  enter(HostState::waiting);
  knew_attempt_at_ = ticks_;
  standby_->begin_waiting();
}

void HostMachine::enter_unavailable(const std::string& why) {
  standby_.reset();
  if (is_impatient_ && unavailable_for_ >= job_.cluster.patience) {
    actions_.say("no attempt could begin within --patience: " + why);
    return enter_exited(StopOrder::kUnavailable);
  }
  enter(HostState::unavailable);
  actions_.show_lack(why);
  if (unavailable_for_ % 1min == 0s) actions_.say("waiting, because " + why);
  unavailable_for_ += pause_after_a_lack(job_);
}

void HostMachine::enter_opening() { enter(HostState::opening); }

JobSpec HostMachine::job_in_place() const {
  return standby_ ? standby_->job_in(standby_->own().place.value()) : job_;
}

void HostMachine::take_place(const LauncherView& launcher, const PlaceFacts& facts,
                             PlaceActions& actions) {
  launch_.emplace(HeldPlace{launcher, facts, actions, facts_.now, disk_, standby()});
  launcher.own.life = launcher.gossip.life();
  knew_attempt_at_ = ticks_;
  if (named_ == nullptr) return enter(HostState::gathering);
  launch_->attempt.emplace(place());
  if (named_->order) actions.order_stop(*std::exchange(named_->order, std::nullopt));
  if (named_->stops_at_checkpoint || has_had_stop_signal_) actions.ask_to_stop_at_checkpoint();
  note_wait("its disk has not answered yet");
  const auto finish = named_->unrecorded_finish;
  finish ? enter_ending(finish->first, finish->second, storage::RunState::finished, false)
         : enter_seeking();
}

void HostMachine::enter_seeking() {
  launch_->attempt->end.reset();
  place().own.named.is_ending = place().own.named.has_ended = false;
  place().own.stopped || named_->is_paused ? enter_leaving() : enter(HostState::seeking);
}

void HostMachine::enter_preparing() {
  enter(HostState::preparing);
  launch_->mpi.seat_ranks();
  if (launch_->mpi.prepare(fenced_).outcome == StartVerdict::Outcome::begun) enter_running();
}

void HostMachine::enter_running() {
  enter(HostState::running);
  place().own.began = true;
  place().gossip.stand(place().own);  // It may die before its next tick, and its ranks with it.
  if (standby_) standby_->note_begun(place().gossip.run());
  place().actions.start_ranks();
}

void HostMachine::enter_leaving() { enter(HostState::leaving); }

void HostMachine::enter_ending(std::uint64_t run, storage::AttemptId attempt,
                               storage::RunState state, bool is_recorded) {
  enter(HostState::ending);
  launch_->attempt->end.emplace(place(), run, attempt, state, is_recorded);
}

// If it has not seen the end, the run goes on without it. Founders that have met it give up.
void HostMachine::enter_closing(bool saw_the_end) {
  const HeldPlace& held = place();
  LauncherStatus& own = held.own;
  if (saw_the_end) {
    Ending& ending = launch_->ending;
    ending.lost = held.machines_that([](const LauncherStatus& it, auto) { return !it.idle; });
    // An order that found every machine idle ended nothing, and some may never hear of it.
    const bool is_over = ending.lost.empty() && !(named_ && named_->unrecorded_finish);
    if (is_stop(ending.order) && is_over && !held.any(&LauncherStatus::cut_short))
      ending.order.reset();
    for (std::uint32_t machine = 0; machine < held.statuses().size(); ++machine) {
      if (!held.statuses()[machine].idle) own.ended_without.push_back(machine);
    }
    own.saw_the_end = launch_->saw_the_end = true;
    held.gossip.stand(own);
  } else {
    LauncherStatus last = held.statuses()[held.layout.self];
    last.life = own.life;
    last.left = true;
    last.order = own.order;
    launch_->left_untold = !last.order;
    held.gossip.stand(last);
  }
  enter(HostState::closing);
  closing_since_ = facts_.now;
  held.gossip.finish();
}

void HostMachine::enter_closed() {
  enter(HostState::closed);
  const HeldPlace& held = place();
  // Then the others have ended with 1, or will.
  if (held.own.saw_the_end && launch_->ending.lost.empty() && held.gossip.was_given_up()) {
    launch_->ending.lost = {held.layout.machines[held.layout.self].name +
                            " (this one, which was frozen)"};
  }
  if (named_ == nullptr) return;
  // The others' last words may tell that most disks have the finish after all.
  if (named_->unrecorded_finish && launch_->attempt->end) launch_->attempt->end->note_if_recorded();
  launch_->attempt->spoilers.conclude();
  disk_at_close_ = held.own.named.disk;
  held.actions.show({named_->command.name, "its attempt has ended"});
  // The next launcher gets what this one was asked too late. A stop at a checkpoint is kept so only
  // where it was asked for. The others go by NamedRun::record_at_request.
  if (is_stop(facts_.order) && !launch_->attempt->end) named_->order = facts_.order;
  named_->stops_at_checkpoint = !launch_->has_only_heard_of_stop && facts_.stops_at_checkpoint;
  if (!standby_ && !held.layout.tasks && (held.own.began || named_->records_the_end))
    named_->letter = end_letter();
}

// The others hear of it first, since a rank that waits for a hung disk may never finish dying.
void HostMachine::enter_displaced(const std::string& why) {
  enter(HostState::displaced);
  standby_->begin_waiting();
  place().actions.kill_ranks();
  actions_.say(why);
}

void HostMachine::conclude(int code) {
  const bool saw_the_end = launch_ && launch_->saw_the_end;
  launch_.reset();
  if (state_ != HostState::displaced) unavailable_for_ = {};
  if (!standby_) disk_.forget();
  if (code == kTryAgain) return enter_waiting();
  if (!standby_) return enter_exited(code);
  if (saw_the_end || (named_ && named_->state != storage::RunState::open))
    return enter_telling({code});
  if (code != kFailed) return enter_exited(code);
  standby_->note_failure({code, "they have given up"});
  enter_telling({.code = code, .is_the_runs = false});
}

void HostMachine::fail(const std::string& why, bool may_pass) {
  launch_.reset();
  if (may_pass && named_ != nullptr) {
    disk_.forget();
    return enter_unavailable(why);
  }
  if (standby_ && standby_->has_place()) {
    const bool lacks_record = named_ && named_->was_refused_for_no_record;
    standby_->note_failure(lacks_record ? StopOrder::for_now(kRefused, why)
                                        : StopOrder{kRefused, why});
  }
  enter_telling({kRefused, why, false});
}

void HostMachine::enter_telling(const Parting& parting) {
  if (!parting.news.empty()) actions_.say(parting.news);
  if (!standby_ || (!parting.is_the_runs && !standby_->own().failure))
    return enter_exited(parting.code);
  enter(HostState::telling);
  exit_code_ = parting.code;
  telling_ = parting.is_the_runs ? Telling::recording : Telling::failure;
  const DiskReport own = standby_->own().disk.report;
  disk_.forget();
  const std::optional<DiskReport>& other = parting.record;
  if (other) named_->state = other->state();
  if (other &&
      (own.listing.newest_run_record != other->listing.newest_run_record || own.is_provisional)) {
    disk_.start(
        {DiskTask::Kind::record_end,
         {other->listing.run, other->listing.newest_run_record, named_->command, other->machines}});
  }
  tell();
}

void HostMachine::enter_exited(int code) {
  enter(HostState::exited);
  exit_code_ = code;
}

void HostMachine::tell() {
  const auto go_on_to = [this](Telling step) {
    telling_ = step;
    entered_at_ = ticks_;
  };
  if (telling_ == Telling::recording && (disk_.is_idle() || ticks_ > entered_at_ + kTicksToRecord))
    go_on_to(Telling::probing);
  if (telling_ == Telling::probing && disk_.probe(false).fitness != Fitness::unknown)
    go_on_to(Telling::end);
  const bool is_late = ticks_ > entered_at_ + kTicksToSettle;
  if (telling_ == Telling::failure && is_late) return enter_exited(exit_code_);
  if (telling_ != Telling::end) return;
  // What it has just said must have time to leave.
  const bool have_all_heard = standby_->tell_of_end(exit_code_) && ticks_ > entered_at_ + 2;
  if (!have_all_heard && !is_late) return;
  if (named_ != nullptr) {
    // Its disk may have been unmounted since it took the end.
    const DiskReport& now = standby_->own().disk.report;
    named_->letter = standby_->end_letter(now.command == 0 ? disk_at_close_ : now);
  }
  enter_exited(exit_code_);
}

void HostMachine::hear_stop_signal() {
  has_had_stop_signal_ = true;
  if (state_ >= HostState::gathering && state_ <= HostState::closing)
    place().actions.ask_to_stop_at_checkpoint();
}

// An order would end an attempt's ranks unsaved. So a host that knows of one only passes the
// request on. `stop --at-checkpoint` is like the signal, unless an earlier attempt has had it, and
// so owes its save.
bool HostMachine::must_end_unsaved(bool knows_an_attempt) {
  if (knows_an_attempt) knew_attempt_at_ = ticks_;
  if (!knows_an_attempt && facts_.stops_at_checkpoint && !named_->stops_at_checkpoint)
    has_had_stop_signal_ = true;
  return has_had_stop_signal_ &&
         (state_ == HostState::unavailable || ticks_ > knew_attempt_at_ + kTicksWithoutAttempt);
}

void HostMachine::wait_for_place() {
  std::optional<Parting> parting = standby_->follow_run();
  if (!parting && named_ != nullptr) {
    const bool has_attempt = standby_->places().largest_run() != RunId::none;
    if (has_attempt && standby_->own().stops_at_checkpoint) named_->stops_at_checkpoint = true;
    if (has_attempt) named_->owes_a_save = has_had_stop_signal_;
    if (must_end_unsaved(has_attempt) && !standby_->expects_launchers()) parting = end_unsaved();
  }
  if (!parting) parting = standby_->seek_place(has_had_stop_signal_);
  if (parting) return enter_telling(*parting);
  if (standby_->has_place()) enter_opening();
}

void HostMachine::sit_out() {
  if (named_->order || facts_.order) {
    return enter_telling(
        {StopOrder::kStopped,
         fmt::format("run {} was stopped here, but not for good", named_->command.name)});
  }
  if (must_end_unsaved(false)) return enter_telling(end_unsaved());
  if (ticks_ >= entered_at_ + ticks_in(pause_after_a_lack(job_))) enter_joining();
}

}  // namespace gridcast::launch
