// What a host does in each tick while it has a place.
#include <fmt/format.h>

#include "launch/host/host.hpp"
#include "launch/host/meant_run.hpp"
#include "launch/host/remembered_run.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;
using bootstrap::StopOrder;
using storage::RunState;
using Outcome = StartVerdict::Outcome;

// For the others to hear how this machine's share ended. By then they would take it for lost.
constexpr Duration kLongestFarewell = 15s;
// For one that was interrupted, or started nothing.
constexpr Duration kHurriedFarewell = 2s;
// When to say what it waits for.
constexpr std::size_t kFirstReminderTick = ticks_in(4s);
constexpr std::size_t kReminderTicks = ticks_in(1min);
constexpr Duration kUsualEnding = 2s;
// For word from other machines that the job has had its first map after all.
constexpr std::size_t kDeserterTicks = ticks_in(1500ms);
// A rank that died inside join() may have voted first, so that map may still be on its way.
constexpr std::size_t kDeadJoinerTicks = ticks_in(10s);

}  // namespace

void HostMachine::tick_in_place() {
  GossipLog& gossip = place().gossip;
  gossip.set_time(facts_.now);
  if (named_ != nullptr && gossip.heard_end()) named_->heard_end = gossip.heard_end();
  if (state_ != HostState::closing) {
    if (standby_ && is_look() && !place().facts.is_interrupted && !keep_place()) return;
    if (named_ != nullptr && is_mpi())
      launch_->mpi.tend_lease(state_ != HostState::ending && !is_recording_end());
    place().own.began ? supervise() : gather();
  }
  note_absent();
  gossip.tick(facts_.now);
  if (state_ == HostState::closing && (gossip.finished() || is_farewell_over())) enter_closed();
}

bool HostMachine::reports() const {
  const HeldPlace& held = place();
  // A signal to every task leaves the report with the first, and so does giving up.
  const bool leaves_too = held.facts.is_interrupted || !launch_->ending.never_came.empty();
  const auto before = [&](const LauncherStatus& it, std::size_t machine) {
    return machine < held.layout.self && it.beat > 0 &&
           (!held.gossip.lost(machine) || (it.left && leaves_too));
  };
  return !held.layout.tasks || held.machines_that(before).empty();
}

void HostMachine::take_orders() {
  if (state_ == HostState::closing) return;
  LauncherStatus& own = place().own;
  if (!own.stopped) own.order = facts_.order;
  if (own.order && is_mpi()) own.order = MpiAttempt::meant_by(*own.order);
  for (const LauncherStatus& other : place().statuses()) {
    const std::optional<StopOrder>& order = other.order;
    if (order && (!own.order || order->precedes(*own.order))) own.order = order;
  }
  if (own.order == MpiAttempt::stop_by_signal() && facts_.unsaved_end)
    own.order = MpiAttempt::unsaved_stop(*facts_.unsaved_end);
  launch_->ending.order = own.order;
  own.cut_short = own.cut_short || (own.order && !own.idle);
  if (own.order || (own.began && place().any(&LauncherStatus::stopped))) stop();
}

void HostMachine::stop() {
  if (std::exchange(place().own.stopped, true)) return;
  if (state_ >= HostState::seeking && state_ <= HostState::running) enter_leaving();
  place().actions.stop_ranks();
}

bool HostMachine::keep_place() {
  const LauncherStatus& own = place().own;
  const std::string why = standby_->keep_place(place().gossip.run(), own.finishing || own.stopped);
  if (!why.empty()) enter_displaced(why);
  if (const auto order = standby_->order_of_a_standby(); order && !own.stopped && why.empty())
    place().actions.order_stop(*order);
  return why.empty();
}

void HostMachine::gather() {
  if (place().facts.is_interrupted) return enter_closing(false);
  if (place().facts.awaits_input && !place().own.stopped) return;
  const auto [outcome, why] = named_ != nullptr ? gather_attempt() : launch_->gathering.tick();
  if (outcome == Outcome::waiting) return;
  if (outcome == Outcome::begun)
    return is_mpi() && state_ != HostState::preparing ? enter_preparing() : enter_running();
  (outcome == Outcome::refused ? launch_->refusal : launch_->ending.never_came) = why;
  enter_closing(false);
}

StartVerdict HostMachine::gather_attempt() {
  const HeldPlace& held = place();
  AttemptGathering& gathering = launch_->attempt->gathering;
  watch_attempt();
  StartVerdict verdict;
  if (state_ == HostState::seeking) {
    verdict = gathering.seek();
    if (const auto found = gathering.take_ending())
      enter_ending(found->run, found->attempt, found->state, found->is_recorded);
    if (held.gossip.offer()) enter(HostState::claiming);
  } else if (state_ == HostState::claiming) {
    verdict = gathering.claim();
    if (verdict.outcome == Outcome::given_up)
      launch_->ending.gave_up = std::exchange(verdict.why, "");
  } else if (state_ == HostState::preparing) {
    verdict = launch_->mpi.prepare(fenced_);
  } else if (!is_recording_end() && !is_another_confirming_end()) {
    verdict.outcome = Outcome::given_up;
  }
  const bool knows_an_attempt = held.gossip.offer() || held.gossip.newest_offer() != nullptr;
  if (knows_an_attempt) named_->lost_disks = false;
  if (must_end_unsaved(knows_an_attempt) && state_ != HostState::ending)
    held.actions.order_stop(named_->end_without_a_save());
  held.gossip.stand(held.own);
  if (verdict.outcome == Outcome::waiting) note_wait(verdict.why);
  return verdict;
}

void HostMachine::watch_attempt() {
  const HeldPlace& held = place();
  Attempt& attempt = *launch_->attempt;
  ++attempt.ticks;
  attempt.pause.listen();
  note_remembered_run(held);
  hear_progress(held);
  if (state_ == HostState::seeking) find_pause(held);
  if (named_->is_paused && state_ < HostState::leaving) enter_leaving();
  if (is_stop(held.own.order)) end_run(RunState::stopped);
  if (named_->unrecorded_finish) {
    record_finish();
  } else if (state_ == HostState::ending) {
    attempt.end->tick(true);
  }
  if (!held.gossip.offer()) return;
  attempt.spoilers.tick();
  std::string& why_given_up = launch_->ending.gave_up;
  if (why_given_up.empty() && !held.own.stopped) why_given_up = attempt.watch.tick();
  if (!why_given_up.empty() && state_ < HostState::leaving) enter_leaving();
  const bool admits = state_ == HostState::running && held.own.joined &&
                      !attempt.watch.is_doubtful() && !held.any(&LauncherStatus::finishing);
  held.gossip.amend_offer(admits, named_->state);
}

void HostMachine::end_run(RunState state) {
  if (state_ == HostState::ending) return;
  const AttemptOffer offer = place().gossip.offer().value_or(AttemptOffer());
  enter_ending(offer.run, offer.attempt, state, false);
}

void HostMachine::record_finish() {
  const HeldPlace& held = place();
  RunEnding& end = launch_->attempt->end.value();
  const bool is_in_attempt = held.gossip.offer().has_value();
  if (!is_in_attempt &&
      (end.is_overtaken() || ends_run_on(disk_.view().report, named_->heard_end))) {
    named_->unrecorded_finish.reset();
    return enter_seeking();
  }
  // A machine that comes back is of no attempt, and only a launcher that is of none can hear it.
  const auto away = held.machines_that([&](const auto&, std::size_t at) {
    return at != held.layout.self && !held.gossip.is_in_reach(at);
  });
  end.tick(held.own.stopped || !launch_->ending.gave_up.empty() ||
           (is_in_attempt && !away.empty()));
  if (!named_->unrecorded_finish || end.elapsed() < kUsualEnding) return;

  std::string why = "all ranks have finished, but too few disks have recorded that";
  if (!disk_.view().failure.empty()) why += ": " + disk_.view().failure;
  if (!away.empty()) why += ". These machines are away: " + first_few(away);
  if (end.elapsed() == kUsualEnding) launch_->attempt->ticks = kFirstReminderTick;
  note_wait(why);
  if (held.is_impatient() && end.elapsed() >= job_.cluster.patience)
    held.actions.order_stop(StopOrder::for_now(StopOrder::kUnavailable, why));
}

// While it is, the launcher must not end by itself.
bool HostMachine::is_recording_end() const {
  const std::optional<Attempt>& attempt = launch_->attempt;
  return attempt && (attempt->end ? !attempt->end->is_over() : attempt->pause.is_recording());
}

// The next is then not held up for a silent machine, whose results nobody needs.
bool HostMachine::has_failed_attempt() const {
  return (named_ != nullptr || is_mpi()) && place().own.order &&
         place().own.order->ends_only_an_attempt();
}

void HostMachine::supervise() {
  const HeldPlace& held = place();
  const PlaceFacts& facts = held.facts;
  LauncherStatus& own = held.own;
  pass_on_stop_at_checkpoint();
  if (named_ != nullptr && !facts.is_interrupted) {
    named_->owes_a_save = has_had_stop_signal_;
    if (facts.has_finished) end_run(RunState::finished);
    // One that has slept through the stop gives no order, which would spread to any new `resume`.
    if (!own.stopped && find_pause(held) && launch_->ending.gave_up.empty())
      launch_->ending.gave_up = "it has missed a stop at a checkpoint";
    if (state_ != HostState::ending) launch_->attempt->pause.tick();
    if (state_ != HostState::ending && !is_recording_end()) launch_->attempt->watch.look_at_disk();
    watch_attempt();
  }
  if (is_mpi() && !facts.is_interrupted && state_ != HostState::ending)
    launch_->mpi.supervise(named_ != nullptr ? launch_->attempt->watch.dead()
                                             : std::vector<NodeId>());
  const bool has_given_up = !launch_->ending.gave_up.empty();
  if (has_given_up) held.actions.kill_ranks();
  watch_joining();
  own.idle = facts.is_idle;
  own.finishing = facts.is_finishing;
  if (facts.is_interrupted || (has_given_up && !is_recording_end()))
    return own.idle ? enter_closing(false) : void();
  held.gossip.stand(own);
  if (is_recording_end() || held.gossip.is_thawing()) return;
  for (std::size_t at = 0; at < held.statuses().size(); ++at) {
    const bool counts = has_failed_attempt() ? held.gossip.is_in_reach(at) : !held.gossip.lost(at);
    if (counts && !held.statuses()[at].idle) return;
  }
  if (!is_another_confirming_end()) enter_closing(true);
}

// Its disk is about to confirm the end, and then it needs no letter.
bool HostMachine::is_another_confirming_end() const {
  const HeldPlace& held = place();
  const auto is_confirming = [&](const LauncherStatus& it, std::size_t at) {
    return it.named.has_ended && !it.named.knows_the_end &&
           it.named.disk.state() == named_->state && !it.saw_the_end && !it.left &&
           held.gossip.is_in_reach(at);
  };
  return held.own.named.knows_the_end && !held.machines_that(is_confirming).empty();
}

void HostMachine::pass_on_stop_at_checkpoint() {
  const HeldPlace& held = place();
  held.own.stops_at_checkpoint = held.own.stops_at_checkpoint || facts_.stops_at_checkpoint;
  if (held.own.stops_at_checkpoint) return;
  if (held.any(&LauncherStatus::stops_at_checkpoint) || (named_ && named_->record_at_request) ||
      (standby_ && standby_->a_standby_stops_at_checkpoint())) {
    launch_->has_only_heard_of_stop = true;
    held.actions.ask_to_stop_at_checkpoint();
  }
}

// The first map needs every node, so those that wait for it would wait out `start-timeout`.
void HostMachine::watch_joining() {
  const HeldPlace& held = place();
  LauncherStatus& own = held.own;
  // Each repeats it, so that it is not forgotten with the machine that said it first.
  own.joined = own.joined || held.any(&LauncherStatus::joined);
  if (own.stopped || own.joined) return;
  own.joined = held.facts.has_joined;
  own.joining = held.facts.is_joining;
  const auto& deserter = held.facts.deserter;
  std::size_t& ticks = launch_->ticks_with_deserter;
  ticks = deserter && held.any(&LauncherStatus::joining) ? ticks + 1 : 0;
  if (own.joined || ticks == 0 ||
      ticks != (deserter->was_joining ? kDeadJoinerTicks : kDeserterTicks))
    return;
  held.actions.order_stop(
      {std::max(deserter->status, 1),
       deserter->story + " before it joined, and the others cannot start without it"});
}

void HostMachine::note_wait(const std::string& why) {
  Attempt& attempt = *launch_->attempt;
  if (why.empty()) return;
  if (std::exchange(attempt.waits_because, why) != why)
    place().actions.show({named_->command.name, why});
  if (attempt.ticks % kReminderTicks == kFirstReminderTick) place().tell("waiting, because " + why);
}

// Should this launcher be ended now, only those that have answered are known to have its order.
void HostMachine::note_absent() {
  const HeldPlace& held = place();
  const bool has_order = launch_->ending.order.has_value();
  const bool may_end_early =
      has_order && (held.own.began ? state_ != HostState::closing : named_ != nullptr);
  const bool may_be_untold = may_end_early || (has_order && held.facts.is_interrupted);
  std::vector<std::string> absent = held.machines_that([&](const LauncherStatus& it, auto at) {
    const bool is_untold =
        launch_->left_untold || (may_be_untold && !it.stopped && at != held.layout.self);
    return !it.idle && !it.left && (it.beat == 0 || held.gossip.lost(at) || is_untold);
  });
  if (standby_ && has_order) {
    std::erase_if(absent, [&](const std::string& host) { return standby_->knows_the_end(host); });
    std::ranges::copy(standby_->silent_with_ranks(true), std::back_inserter(absent));
  }
  held.actions.show_absent(absent);
}

bool HostMachine::is_farewell_over() const {
  const bool is_hurried = place().facts.is_interrupted || !launch_->ending.gave_up.empty() ||
                          has_failed_attempt() || place().gossip.run() == RunId::none;
  return facts_.now > closing_since_ + (is_hurried ? kHurriedFarewell : kLongestFarewell);
}

// A machine that shares this one's folder reads the end there.
std::optional<EndLetter> HostMachine::end_letter() const {
  const HeldPlace& held = place();
  const DiskReport& disk = held.own.named.disk;
  std::map<std::string, std::uint16_t> ports;
  for (std::size_t at = 0; at < held.layout.machines.size(); ++at) {
    const AttemptStatus& other = held.statuses()[at].named;
    const Machine& machine = held.layout.machines[at];
    if (at == held.layout.self) continue;
    if (other.disk.listing.disk == disk.listing.disk) return std::nullopt;
    const bool is_pause = named_->state == RunState::open;
    if (is_pause ? disk.paused.contains(named_->lives_heard[at]) : !other.knows_the_end)
      ports[machine.host] = machine.address.port;
  }
  return named_->letter_to(std::move(ports), held.facts.secret, disk);
}

}  // namespace gridcast::launch
