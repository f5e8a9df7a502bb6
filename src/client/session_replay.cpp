// A session's part in a replay (checkpoint/replay.hpp).
//
// A survivor's program knows nothing of a takeover, so the replay's steps are made from within its
// waits and tests for calls of the world. No step blocks: each wait goes on with them as far as
// their outcomes allow.
//
// Invariants:
//
// 1. A replay's steps begin only while a thread waits for a call that has no outcome. So the rank
//    has acted on every earlier outcome, and no step of a save is using the draft.
// 2. A rank whose record is spoilt asks to go back as soon as it knows that the world is held. It
//    then posts no call until the era has ended, so nothing of a newcomer's reaches a survivor.
#include "client/rank_mail.hpp"
#include "client/session.hpp"

namespace gridcast::client {

void Session::on_takeover(engine::TakeoverNews&& news) {
  news.places.replay = news.replay;
  latest_era_ = std::make_shared<engine::NewEra>(news.places);
  hold_.news = std::make_shared<engine::TakeoverNews>(std::move(news));
  hold_.next = Hold::Next::steps;
  mending_.is_due = false;
  mail_->note_takeover(*hold_.news);
  hold_.is_newcomer = hold_.is_newcomer || !admitted_;
  replay_.on_takeover(/*is_newcomer=*/!admitted_);
  go_back_if_spoilt();
}

void Session::end_hold() {
  post_held_bulletin();
  hold_.news.reset();
  hold_.has_asked_to_go_back = hold_.is_newcomer = false;
}

void Session::tell_operator(engine::Command&& news) {
  if (!standing_.ended && !standing_.halted && !standing_.leaving) endpoint_->post(std::move(news));
}

// A newcomer's calls now fail, which must not be under numbers that have succeeded.
void Session::skip_to_open_call() {
  world_->successes = hold_.news->successes;
  world_->next = std::max(world_->next, hold_.news->next);
  std::optional<OpenBatch>& batch = world_->batch;
  if (batch && !batch->is_inner && batch->sequence < hold_.news->next)
    batch->sequence = batch->outermost->sequence = world_->next++;
}

// Returns whether its end must be kept from the node, since a newcomer's may bear a number that is
// over. The era then ends anyway.
bool Session::forgo_replay_of_dropped_batch() {
  replay_.spoil("a batch was abandoned");
  go_back_if_spoilt();
  return hold_.news && replay_.is_behind();
}

void Session::go_back_if_spoilt() {
  if (const engine::ReplayOutlook* const outlook = replay_.take_new_outlook())
    tell_operator(*outlook);
  if (!hold_.news || replay_.why_spoilt().empty() || standing_.ended || standing_.halted ||
      std::exchange(hold_.has_asked_to_go_back, true))
    return;
  endpoint_->post(engine::GoBack{hold_.news->places.number,
                                 replay_.why_spoilt().substr(0, engine::kLongestReason)});
}

void Session::note_for_replay(engine::Finished& finished) {
  PendingCall* const pending = calls_.oldest_of(finished.communicator, finished.sequence);
  const bool is_of_replay = finished.communicator == engine::CommunicatorId::side ||
                            (pending != nullptr && pending->report.was_withdrawn && hold_.news);
  if (finished.error != Error::none && !standing_.leaving && !is_of_replay)
    has_only_succeeded_ = false;
  if (needs_rejoin(finished.error) || finished.error == Error::moved) end_hold();
  if (pending == nullptr || standing_.halted) return;
  if (pending->frees_world && finished.error == Error::none) {
    ++hold_.replays_ended;
    end_hold();
  }
  if (hold_.is_ahead && pending->status == world_ && finished.error == Error::none &&
      pending->style == CallStyle::blocking && !pending->report.is_provisional()) {
    hold_.is_ahead = false;
    tell_operator(engine::Ahead{});
  }
  if (pending->status == world_ || finished.communicator == engine::CommunicatorId::side)
    replay_.on_finished(*pending, finished);
  // Its own number has succeeded, so it takes one that fails on all. See skip_to_open_call().
  if (pending->is_recall && finished.error == Error::restore_needed && !hold_.news) {
    CommStatus& world = *pending->status;
    pending->report.sequence = !pending->report.is_provisional() ? world.next++
                               : world.batch                     ? world.batch->sequence
                                                                 : world.next;
  }
  go_back_if_spoilt();
}

void Session::pass_to_replay(Lock& lock, PendingCall& pending, engine::CollectiveArgs& call) {
  if (pending.status->identity->id == engine::CommunicatorId::side) {
    call.replay = pending.status->replay;
    call.frees_world = pending.frees_world;
    pending.is_outside_batches = pending.outlives_exit = true;
    return;
  }
  if (standing_.halted || standing_.ended) return;  // Its buffers may be gone.
  if (pending.status != world_) return forgo_replay(lock, kMadeOtherCall);
  const std::shared_ptr<Outermost> batch = numbering_.batches().around(*world_);
  if (!batch || batch->status == world_) replay_.on_call(pending, call);
  pending.is_recall = call.is_recall;
  await_going_back(lock);
}

void Session::forgo_replay(Lock& lock, std::string_view cause) {
  replay_.spoil(cause);
  await_going_back(lock);
}

void Session::forgo_replay(std::string_view cause) {
  if (out_of_reach()) return;
  Lock lock(mutex_);
  forgo_replay(lock, cause);
}

void Session::await_going_back(Lock& lock) {
  go_back_if_spoilt();
  if (hold_.has_asked_to_go_back || (!hold_.news && hold_.step != nullptr))
    wait_and_replay(lock, std::nullopt, [this] { return !hold_.news; });
}

void Session::spoil_record(std::string_view cause) {
  change_record([this, &cause] { replay_.spoil(cause); });
}

void Session::change_record(const std::function<void()>& change) {
  if (out_of_reach()) return;
  const Lock lock(mutex_);
  change();
  go_back_if_spoilt();
}

bool Session::has_replay_work(bool may_begin) const {
  if (hold_.is_advancing || standing_.halted || mending_.step != nullptr) return false;
  if (hold_.step != nullptr) return hold_.step->outcome != nullptr;
  if (!may_begin || !hold_.news || hold_.has_asked_to_go_back) return false;
  return hold_.next == Hold::Next::steps ||
         (hold_.next == Hold::Next::caught_up && !replay_.is_behind());
}

std::unique_ptr<CommHandle> Session::side_handle(const engine::NewEra& places) {
  CommIdentity identity = *world_->identity;
  identity.id = engine::CommunicatorId::side;
  auto status = std::make_shared<CommStatus>(
      CommStatus{.identity = std::make_shared<CommIdentity>(std::move(identity)),
                 .members = world_->members,
                 .next = engine::first_side_number_of(places.replay),
                 .era = places.number,
                 .replay = places.replay});
  // It does not own this session, which owns it.
  return std::make_unique<CommHandle>(std::shared_ptr<Session>(std::shared_ptr<Session>(), this),
                                      std::move(status));
}

// The others wait for these steps, so a rank that lacks the memory for them dies.
void Session::advance_replay(Lock& lock) noexcept {
  const bool goes_on = std::exchange(hold_.step, nullptr) != nullptr;
  const std::shared_ptr<const engine::TakeoverNews> news = hold_.news;
  std::unique_ptr<CommHandle> side;
  if (!goes_on && hold_.next == Hold::Next::steps) side = side_handle(news->places);
  if (!goes_on) hold_.next = side ? Hold::Next::caught_up : Hold::Next::nothing;
  if (!goes_on && !side && !hold_.is_newcomer && (open_requests_ > 0 || world_->batch)) {
    hold_.is_ahead = true;
    tell_operator(engine::Ahead{true});
  }
  hold_.is_advancing = true;
  lock.unlock();
  PendingCall* const step = goes_on ? replay_.go_on()
                            : side  ? replay_.begin_steps(std::move(side), news)
                                    : replay_.say_caught_up();
  lock.lock();
  hold_.is_advancing = false;
  hold_.step = step;
  call_attendant();
}

// The step of a replay that is over has its outcome at once. It is waited for even if `done`, since
// it may hold the draft.
void Session::wait_and_replay(Lock& lock, std::optional<Duration> timeout,
                              const std::function<bool()>& done) {
  const Time began = timeout > Duration() ? std::chrono::steady_clock::now() : Time();
  const Awaiting waiting{++hold_.waiting_threads};
  const auto has_work = [&] { return has_replay_work(!done() || hold_.waiting_threads > 1); };
  const auto may_return = [&] { return done() && (hold_.news || hold_.step == nullptr); };
  for (std::optional<Duration> left = timeout;;) {
    reader_.wait_until(lock, left, [&] { return may_return() || has_work(); });
    if (!has_work()) return;
    advance_replay(lock);
    if (left > Duration())
      left = std::max(Duration(), *timeout - (std::chrono::steady_clock::now() - began));
  }
}

void Session::await_on_world(Lock& lock, PendingCall& pending, std::optional<Duration> timeout) {
  const auto is_done = [&pending] { return pending.outcome != nullptr; };
  if (!pending.yields_to_replay) {
    const bool waits = !is_done() && timeout != Duration();
    if (waits) replay_.on_wait(true);
    wait_and_replay(lock, timeout, std::cref(is_done));
    if (waits) replay_.on_wait(false);
    return;
  }
  const auto is_held = [this] { return hold_.news && !hold_.has_asked_to_go_back; };
  if (!reader_.wait_until(lock, timeout, [&] { return is_done() || is_held(); }) || is_done() ||
      standing_.halted)
    return;
  pending.report.was_withdrawn = true;
  endpoint_->post(engine::Withdraw{});
  reader_.wait_until(lock, std::nullopt, is_done);
  if (hold_.news) pending.status->next = pending.report.sequence;
}

bool Session::serve_replay(const std::function<bool()>& until) {
  if (out_of_reach()) return false;
  Lock lock(mutex_);
  const engine::Era era = latest_era_->number;
  // The decision that frees the world may also end the era, or hold it again. Others have gone on.
  const auto is_freed = [this, before = hold_.replays_ended] {
    return hold_.replays_ended > before;
  };
  wait_and_replay(lock, std::nullopt, [&] { return !hold_.news || is_freed() || until(); });
  if (is_freed()) return true;
  return latest_era_->number == era && !hold_.has_asked_to_go_back && !standing_.ended &&
         !standing_.halted && !endings_.is_over(standing_.incarnation);
}

bool Session::is_in_replay() {
  const Lock lock(mutex_);
  return hold_.news || hold_.step != nullptr || hold_.is_advancing;
}

// A rank that has come out of the save sooner may have sent this one a message already.
void Session::note_base(Sequence base) {
  change_record([&] {
    mail_->note_base();
    if (last_message_ > base) replay_.spoil(kUsedMessage);
    if (!calls_.all_are_on(engine::CommunicatorId::world)) replay_.spoil(kMadeOtherCall);
  });
}

void Session::note_message(Sequence after) {
  last_message_ = std::max(last_message_, after);
  replay_.spoil(kUsedMessage);
  go_back_if_spoilt();
}

// The dead rank may have sent one that is yet to be received, and its newcomer would send it again.
// Credit for earlier ones may come after a save.
void Session::note_delivery(const engine::Envelope& envelope) {
  using Kind = engine::Envelope::Kind;
  if (envelope.kind == Kind::whole || envelope.kind == Kind::offer) note_message(envelope.saves);
}

engine::Moment Session::moment() {
  const Lock lock(mutex_);
  return names_.moment();
}

void Session::tell_keepers(engine::DigestKeepers keepers) {
  const Lock lock(mutex_);
  if (!standing_.ended && !standing_.halted && !standing_.leaving)
    endpoint_->post(std::move(keepers));
}

void Session::end_redo(const CommStatus& side, std::string_view objection) {
  const Lock lock(mutex_);
  if (standing_.ended || standing_.halted || standing_.leaving) return;
  if (objection.empty()) return endpoint_->post(engine::Redone{side.era, side.replay});
  endpoint_->post(
      engine::GoBack{side.era, std::string(objection.substr(0, engine::kLongestReason))});
}

bool Session::take_over(Sequence base, engine::Moment moment,
                        const std::function<void()>& write_state) {
  std::shared_ptr<const engine::TakeoverNews> news;
  {
    Lock lock(mutex_);
    tell_operator(engine::RestoreNames{});
    reader_.catch_up(lock);
    news = hold_.news;
    if (!news) return false;
    numbering_.begin_restore(news->places.number, /*holds_checkpoint=*/false);
  }
  if (!finish_restore(*world_, write_state)) return false;
  const Lock lock(mutex_);
  names_.take_over(moment);
  mail_->take_over(base);
  world_->era = news->places.number;
  world_->next = base;
  world_->successes = news->successes - (news->next - base);
  return true;
}

}  // namespace gridcast::client
