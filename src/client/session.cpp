#include "client/session.hpp"

#include <fmt/format.h>

#include <exception>
#include <utility>

#include "client/rank_mail.hpp"
#include "os/idle_team.hpp"
#include "os/library_thread.hpp"

namespace gridcast::client {

using engine::NodeRequest;

void Session::release(Session* session) {
  if (session->out_of_reach()) return;
  std::unique_ptr<Session> last(session);
  if (const Heir heir = std::move(last->heir_)) heir(std::move(last));
}

void Session::leave() noexcept {
  try {
    if (never_leaves_ || standing_.halted || out_of_reach() || endpoint_->abandoned()) return;
    const ProgramsTurn turn(*this);
    Lock lock(mutex_);
    // A join() that throws is a death. Its node may not even have begun to take requests.
    if (!has_joined_) return;
    // exit() destroys no local variable, so a failure that one holds is logged now.
    calls_.log_unchecked_failures();
    if (calls_.all_are_on(engine::CommunicatorId::side)) forgo_replay(lock, "a rank left the job");
    const bool is_end_of_job = endings_.end_of_job().has_value();
    if (((!calls_.empty() || !mail_->is_idle()) && !is_end_of_job) || has_left_) return;
    calls_.send_held_ends();
    fail_open_batches();
    standing_.leaving = true;
    const bool is_outsider = !is_end_of_job && endings_.is_over(standing_.incarnation);
    endpoint_->note_leaving(is_outsider);
    if (has_only_succeeded_ && numbering_.batches().all().empty() && !is_end_of_job &&
        !is_outsider && !standing_.ended && world_) {
      offer_to_leave(lock);
    }
    if (!standing_.ended) endpoint_->post(NodeRequest::leave);
    reader_.wait_until(lock, std::nullopt, [] { return false; });
    // At exit, the statics that the node uses are destroyed next.
    endpoint_->hang_up();
    has_left_ = true;
  } catch (...) {  // NOLINT(bugprone-empty-catch): only an abandoned endpoint throws.
  }
}

// As if it had abandoned them, so that ranks which wait in inner calls hear of it too.
void Session::fail_open_batches() {
  if (numbering_.batches().all().empty()) return;
  endpoint_->warn("this rank leaves with a batch open, which fails: its results do not count");
  for (const auto& status : numbering_.batches().all()) {
    const OpenBatch& batch = status->batch.value();
    if (batch.is_inner || standing_.leaving || !standing_.is_current(*status->identity)) continue;
    endpoint_->post(engine::CollectiveArgs{.communicator = status->identity->id,
                                           .sequence = batch.sequence,
                                           .collective = Collective::batch,
                                           .refusal = "the rank left with the batch open",
                                           .era = batch.outermost->era,
                                           .place = batch.calls});
  }
}

void Session::leave_now() {
  const ProgramsTurn turn(*this);
  if (const Lock lock(mutex_); !calls_.empty() || !mail_->is_idle()) {
    throw std::invalid_argument("a rank cannot leave with a call open: wait for that first");
  }
  require_no_batch("a rank cannot leave");
  leave();
}

// A call counts as open for as long as this session may yet write to its output.
void Session::halt_if_a_call_is_open() {
  if (mutex_.inherited()) return;
  if (ProcessMutex::interrupted()) return halt();
  const Lock lock(mutex_);
  if (serving_thread_.load() != std::thread::id()) return;  // Its buffers are the library's own.
  if (endings_.end_of_job() && has_left_) {
    standing_.halted = true;  // The node has ended, so this is no death.
  } else if (!calls_.all_outlive_exit() || !mail_->is_idle() || buffers_.has_output_to_write()) {
    halt();
  }
}

void Session::halt() {
  standing_.halted = true;
  endpoint_->halt();
}

void Session::on_notice(engine::Notice&& notice) noexcept {
  if (const auto* const delivered = std::get_if<engine::Delivered>(&notice))
    note_delivery(delivered->envelope);
  if (mail_->hear(notice)) return;
  if (auto* finished = std::get_if<engine::Finished>(&notice)) {
    note_for_replay(*finished);
    if (!standing_.halted) calls_.finish(std::move(*finished));
  } else if (auto* admitted = std::get_if<engine::Admitted>(&notice)) {
    world_ = names_.admit(*admitted);
    admitted_ = std::move(*admitted);
    numbering_.forget_eras();
    has_only_succeeded_ = false;
  } else if (auto* era = std::get_if<engine::NewEra>(&notice)) {
    latest_era_ = std::make_shared<engine::NewEra>(std::move(*era));
    numbering_.note_era(latest_era_->number);
    mending_.is_due = latest_era_->mends;
    names_.expect_restores();
    replay_.on_new_era();
    if (hold_.news && world_) skip_to_open_call();
    end_hold();
  } else if (auto* takeover = std::get_if<engine::TakeoverNews>(&notice)) {
    on_takeover(std::move(*takeover));
  } else if (std::holds_alternative<engine::HoldEnded>(notice)) {
    end_hold();
  } else if (auto* damage = std::get_if<engine::GridDamage>(&notice)) {
    checkpoints_->note_map_of_save(std::move(*damage));
  } else if (auto* to_store = std::get_if<engine::NamesToStore>(&notice)) {
    checkpoints_->note_names(std::move(to_store->names));
  } else if (const auto* closing = std::get_if<engine::Closing>(&notice)) {
    if (const auto closed = names_.on_closing(closing->communicator)) mail_->close(closed);
  } else if (auto* restored = std::get_if<engine::NamesRestored>(&notice)) {
    names_.on_restored(std::move(*restored));
  } else if (std::holds_alternative<engine::LeaderIsSilent>(notice)) {
    give_up_on_leader();
  } else {
    const auto* const refused = std::get_if<engine::Refused>(&notice);
    const bool has_moved = refused != nullptr && refused->has_moved;
    if (refused != nullptr) refusal_ = refused->reason;
    if (has_moved) endings_.note(standing_.incarnation, Error::moved);
    standing_.ended = true;
    end_hold();
    calls_.fail_all(has_moved ? Error::moved : Error::evicted);
  }
  mail_->keep_up();
  call_attendant();
}

// As abandon() does, but without a wait. If the leader wakes, the node can rejoin.
void Session::give_up_on_leader() {
  const bool is_over = endings_.is_over(standing_.incarnation);
  const bool is_idle = calls_.empty() && mail_->is_idle();
  if (is_idle || standing_.halted || is_over || !endpoint_->take_calls_back()) return;
  endpoint_->post(NodeRequest::retire);
  endings_.note(standing_.incarnation, Error::evicted);
  end_hold();
  endpoint_->warn("calls now fail, since this node's leader has not run for `isolation-timeout`");
}

std::shared_ptr<CommHandle> Session::admission() {
  Lock lock(mutex_);
  std::shared_ptr<CommHandle> world = admission(lock);
  if (latest_era_) endpoint_->set_attendant([this] { return attend(); });
  has_joined_ = true;
  call_attendant();
  return world;
}

std::shared_ptr<CommHandle> Session::admission(Lock& lock) {
  if (!reader_.wait_until(lock, std::nullopt, [&] { return admitted_.has_value(); })) {
    throw JoinError("cannot join the job: " + (refusal_.empty() ? "the node has left" : refusal_));
  }
  std::shared_ptr<CommHandle> handle = world_handle_.lock();
  if (!handle) world_handle_ = handle = std::make_shared<CommHandle>(shared_from_this(), world_);
  return handle;
}

// Of several threads that come here after one eviction, the first asks the node. The others find
// that the next incarnation has begun, and share its admission.
std::shared_ptr<CommHandle> Session::rejoin(const CommIdentity& from) {
  Lock lock(mutex_);
  if (!endings_.is_over(from.incarnation) && !standing_.ended) {
    throw std::invalid_argument(
        "rejoin() is for a rank whose call has returned `evicted` or `isolated`");
  }
  const auto is_over = [&] { return endings_.is_over(standing_.incarnation); };
  // An old call's number could be taken for a new one's, so all must have been answered.
  reader_.wait_until(lock, std::nullopt, [&] { return !is_over() || calls_.empty(); });
  if (is_over() || standing_.ended) {
    standing_.incarnation = endings_.count();
    admitted_.reset();
    names_.forget();
    world_.reset();
    world_handle_.reset();
    if (!standing_.ended) endpoint_->post(NodeRequest::rejoin);
  }
  return admission(lock);
}

bool Session::rejoined() {
  std::optional<Lock> lock;
  if (!out_of_reach()) lock.emplace(mutex_);
  return admitted_ && admitted_->job_was_running;
}

CommStatus Session::snapshot(const CommStatus& status) {
  if (out_of_reach()) return status;
  const Lock lock(mutex_);
  CommStatus copy = status;
  copy.next = numbering_.next_number(status, &status == world_.get());
  if (const auto outer = numbering_.batches().around(status))
    copy.members = members_inside(*outer, status);
  return copy;
}

bool Session::buffers_may_be_destroyed(std::size_t bytes) const {
  constexpr std::size_t kCheaperToCopy = std::size_t{256} << 10;
  const auto is_alone = [&] {
    if (std::this_thread::get_id() != joining_thread_) return false;
    // The quick count takes a link thread that is just starting for one of the program's.
    return threads_.count() <= 1 || (bytes > kCheaperToCopy && !has_other_threads());
  };
  return can_copy_buffers() && !out_of_reach() && (!endpoint_->guards_exits() || !is_alone()) &&
         endpoint_->may_lend_buffers();
}

bool Session::has_other_threads() const {
  if (!endpoint_->may_have_threads() || out_of_reach()) return false;
  return std::this_thread::get_id() != joining_thread_ ||
         (!os::other_threads_are_an_idle_team() && os::count_program_threads_exactly() > 1);
}

ScratchBuffer Session::take_spare(std::size_t largest) {
  if (ProcessMutex::interrupted()) return {};
  const Lock lock(mutex_);
  return buffers_.take_spare(largest);
}

ScratchBuffer Session::share(std::size_t size, ScratchBuffer spare) {
  return out_of_reach() ? std::move(spare) : endpoint_->share(size, std::move(spare));
}

// A call that can only fail, and the restore after it, do not show that a rank does without what it
// has dropped. The failure may have unwound that.
bool Session::goes_on_by(const PendingCall& pending) const {
  const bool only_restores = pending.part_of == Collective::restore && !pending.notes_success_in &&
                             names_.moment().save != 0;
  return !only_restores && !numbering_.needs_restore() && !standing_.leaving;
}

// For a numbered call that is a step of the layer above.
void Session::mark_as_step(PendingCall& pending, engine::CollectiveArgs& call) {
  call.part_of = pending.part_of;
  call.confirms_checkpoint = pending.notes_success_in != nullptr;
  call.ends_job = pending.ends_job.has_value();
  call.goes_back_to = pending.goes_back_to;
  call.stored_names = std::move(pending.stored_names);
  names_.date(call);
  if (!call.confirms_checkpoint) return;
  *pending.notes_save_in = call.moment.save;
  if (!standing_.leaving) has_only_succeeded_ = true;
}

void Session::issue(PendingCall& pending, engine::CollectiveArgs&& call) {
  call.is_request = pending.may_be_request() && endpoint_->times_waits();
  pending.report = {pending.status->identity, pending.part_of.value_or(call.collective), 0,
                    call.root};
  if (ProcessMutex::interrupted()) return;
  const bool is_programs = !serves_newcomers() && !pending.is_on_side();
  Lock lock(mutex_);
  // Other threads run on during exit(), but the node takes no call after the rank's last.
  reader_.wait_until(lock, std::nullopt, [&] { return !standing_.leaving || !is_programs; });
  if (is_programs && !pending.buffers.empty() && !endpoint_->may_lend_buffers()) {
    if (!standing_.ended) halt();
    pending.buffers = {};  // exit() may have destroyed them, so they are not zeroed either.
  }
  if (!pending.is_on_side()) {  // Those say nothing of what the program does.
    calls_.send_held_ends();
    late_failures_.note_call();
    const bool splits = call.collective == Collective::split;
    names_.on_call(*pending.status, splits || !call.subgroup.empty());
    if (goes_on_by(pending)) names_.give_up_dropped();
  }
  buffers_.hold(pending, call);
  set_open(pending, pending.style != CallStyle::blocking);
  pass_to_replay(lock, pending, call);
  const bool is_restoring = pending.part_of == Collective::restore && pending.status == world_;
  numbering_.number(pending, call, is_restoring);
  if (pending.part_of) mail_->mark_step(pending, call, open_messages_ > 0);
  pending.part_of ? mark_as_step(pending, call) : names_.date(call);
  if (!calls_.add(pending) || standing_.halted) return;
  calls_.send(pending, std::move(call));
}

std::shared_ptr<const OutcomeData> Session::await(PendingCall& pending,
                                                  std::optional<Duration> timeout, Asker asker) {
  if (is_message(pending.report.collective)) return await_message(pending, timeout);
  if (ProcessMutex::interrupted()) return evicted_outcome(pending.report);
  Lock lock(mutex_);
  if (!pending.outcome) calls_.send_held_ends();
  if (!pending.outcome && !standing_.halted && goes_on_by(pending)) names_.give_up_dropped();
  {
    const Awaiting awaiting{++standing_.awaited_calls};
    const bool is_timed = !pending.outcome && pending.may_be_request() && endpoint_->times_waits();
    if (is_timed && !standing_.ended) request_waits_.begin(*endpoint_, timeout);
    if (pending.status == world_) {
      await_on_world(lock, pending, timeout);
    } else {
      reader_.wait_until(lock, timeout, [&] { return pending.outcome != nullptr; });
    }
    if (is_timed && !standing_.ended) request_waits_.end(*endpoint_, timeout);
  }
  // The node may have sent the outcome and begun a later call, whose bytes the caller could see.
  const bool has_successor =
      pending.status->next > pending.report.sequence + 1 || pending.report.place;
  if (!pending.outcome && has_successor) reader_.hear_outcomes_so_far(lock);
  buffers_.hand_back(pending);
  if (pending.outcome && !pending.is_told && !pending.is_on_side())
    late_failures_.note_told(pending, numbering_.needs_restore());
  pending.is_told = pending.outcome != nullptr;
  RankMail::note_if_told(pending);
  if (pending.is_told && asker == Asker::request) set_open(pending, false);
  return pending.outcome;
}

void Session::begin_batch(const std::shared_ptr<CommStatus>& status) {
  if (ProcessMutex::interrupted()) return;
  Lock lock(mutex_);
  status->require_open();
  calls_.send_held_ends();
  if (status != world_) forgo_replay(lock, kMadeOtherCall);
  if (status->batch)
    throw std::invalid_argument(status->identity->name + " has a batch open already");
  numbering_.begin_batch(status);
}

void Session::claim_for_batch(CommStatus& by, const CommStatus& other) {
  if (ProcessMutex::interrupted()) return;
  const Lock lock(mutex_);
  numbering_.batches().claim(by, other);
}

// Like discard(), it must not wait. But the node holds nothing of the program's for a batch's end,
// so the incarnation can go on.
//
// Whatever has abandoned the batch may go on to end the process, and the others must then hear of a
// death and not of a refusal. So the end waits until the rank shows that it goes on, by a call, a
// wait or by leaving.
void Session::drop_batch(const std::shared_ptr<CommStatus>& status,
                         engine::DueChange cause) noexcept {
  if (out_of_reach() || endpoint_->abandoned()) return;
  const Lock lock(mutex_);
  if (!status->batch) return;
  engine::CollectiveArgs end{
      .collective = Collective::batch,
      .refusal = std::string(kBatchWasAbandoned),
      .is_unawaited = !status->batch->failure || !*status->batch->failure_is_seen};
  const bool is_no_refusal = status->batch->failure || !cause.empty();
  end.due_change = std::move(cause);
  end.was_overlooked = end.is_unawaited && status->batch->failure;
  if (!end.is_unawaited && !status->batch->is_inner) status->told = status->batch->sequence + 1;
  PendingCall pending{.status = status, .report = {status->identity, Collective::batch}};
  numbering_.number(pending, end, /*is_step_of_restore=*/false);
  if (!standing_.is_current(*status->identity) || standing_.halted || standing_.leaving) return;
  if (forgo_replay_of_dropped_batch()) return;
  calls_.hold_end(std::move(pending), std::move(end));
  if (is_no_refusal || standing_.awaited_calls > 0) calls_.send_held_ends();
}

void Session::require_no_batch(std::string_view what) {
  const Lock lock(mutex_);
  if (!numbering_.batches().all().empty())
    throw std::invalid_argument(fmt::format("{} inside a batch: end that first", what));
}

bool Session::is_inside_other_batch(const CommStatus& status) {
  if (out_of_reach()) return false;
  const Lock lock(mutex_);
  const std::shared_ptr<Outermost> outer = numbering_.batches().around(status);
  return outer && outer->status.get() != &status;
}

void Session::set_open(PendingCall& request, bool is_open) {
  if (std::exchange(request.is_open_request, is_open) == is_open) return;
  if (is_open) request.opened_in = numbering_.restored();
  if (request.opened_in != numbering_.restored()) return;
  open_requests_ += is_open ? 1 : -1;
  if (is_message(request.report.collective)) open_messages_ += is_open ? 1 : -1;
}

void Session::count_as_request(PendingCall& step) {
  if (!out_of_reach()) under_lock([&] { set_open(step, true); });
}

void Session::require_no_request(std::string_view what) {
  const Lock lock(mutex_);
  if (open_requests_ > 0)
    throw std::invalid_argument(
        fmt::format("{} while a request is open: wait for that first", what));
}

// A custom operation is the program's code on a thread of the library's.
bool Session::note_if_blocked(const PendingCall& pending) {
  if (ProcessMutex::interrupted()) return true;
  const auto has_other_threads = [&] {
    return os::count_program_threads() > 1 &&
           (std::this_thread::get_id() != joining_thread_ || !os::other_threads_are_an_idle_team());
  };
  const auto has_operation = [&] {
    const Lock lock(mutex_);
    return calls_.any_has_custom_operation();
  };
  // In this order, since an operation may start a thread.
  if (endpoint_->may_have_threads() && (has_operation() || has_other_threads())) return false;
  const Lock lock(mutex_);
  const CommIdentity& subgroup = *pending.report.identity;
  if (standing_.is_current(subgroup) && !standing_.halted)
    endpoint_->post(engine::Blocked{subgroup.id});
  return true;
}

void Session::abandon(PendingCall& pending) {
  if (is_message(pending.report.collective)) return drop_message(pending, /*is_destroyed=*/false);
  if (ProcessMutex::interrupted()) return;
  Lock lock(mutex_);
  retire_if_open(lock, pending);
  buffers_.hand_back(pending);
  set_open(pending, false);
}

// Waiting for the outcome instead could hang the job, since the others may be waiting for this rank
// in a call that it will now never make.
void Session::discard(PendingCall& pending) noexcept {
  if (is_message(pending.report.collective)) return drop_message(pending, /*is_destroyed=*/true);
  if (out_of_reach()) return;
  Lock lock(mutex_);
  set_open(pending, false);
  try {
    const auto log_mistake = [&](std::string_view consequence) {
      const CommIdentity& communicator = *pending.report.identity;
      endpoint_->warn(fmt::format(
          "rank {} destroyed the open request of collective {} ({}) of {}, which {}: wait for a "
          "request first, or abandon() it",
          communicator.world_rank(communicator.rank), pending.report.sequence,
          name(pending.report.collective), communicator.name, consequence));
    };
    const bool is_unwritten = pending.has_output_to_write();
    const bool is_of_ended_era = pending.era < numbering_.news().era;
    buffers_.release(pending);
    if (standing_.halted) {
      halt();  // An interrupted thread may have only just begun it.
    } else if (!endpoint_->abandoned() && retire_if_open(lock, pending)) {
      log_mistake("ends its node's incarnation");
    } else if (is_unwritten && !is_of_ended_era) {
      log_mistake("leaves its output unwritten");
    }
    // The rank's next call tells of that too, unless it has restored.
    if (is_of_ended_era && !pending.is_told && pending.report.unchecked)
      pending.report.unchecked->dismiss();
    OpenCalls::keep_untold_change(pending);
  } catch (...) {
    if (!endpoint_->abandoned()) std::terminate();  // The node may still have the buffers.
  }
  if (!pending.outcome) calls_.forget(pending);
}

// Its era or its batch is over. So its outcome is decided, and needs no other rank.
bool Session::is_decided(const PendingCall& pending) const {
  return (latest_era_ && pending.era < latest_era_->number) ||
         pending.report.sequence == pending.numbered_by().last_failed_batch;
}

// Returns whether the call was open. One without an outcome is of the present incarnation, since
// rejoin() waits for all. So a late abandon() cannot end the next.
bool Session::retire_if_open(Lock& lock, PendingCall& pending) {
  if (!pending.outcome) reader_.hear_outcomes_so_far(lock);
  if (is_decided(pending))
    reader_.wait_until(lock, kWaitForTheNode, [&] { return pending.outcome != nullptr; });
  if (pending.outcome) return false;
  retire(lock, *pending.status->identity);
  reader_.wait_until(lock, std::nullopt, [&] { return pending.outcome != nullptr; });
  // This failure is the one that the program asked for.
  const OutcomeData& report = pending.report;
  if (report.error == Error::evicted && report.unchecked) report.unchecked->dismiss();
  return true;
}

void Session::retire(Lock& lock, const CommIdentity& communicator) {
  if (!standing_.is_current(communicator)) return;
  endpoint_->post(NodeRequest::retire);
  const std::uint64_t question = reader_.ask_for_counts();
  const auto is_answered = [&] { return reader_.is_answered(question); };
  // A node that runs answers sooner, which saves copying the buffers.
  constexpr Duration kPatience = std::chrono::milliseconds(100);
  if (!reader_.wait_until(lock, kPatience, is_answered) && !endpoint_->take_calls_back()) {
    reader_.wait_until(lock, std::nullopt, is_answered);
  }
  // Every call may have finished first, and then no outcome has told of the ending.
  endings_.note(communicator.incarnation, Error::evicted);
  mail_->keep_up();
  reader_.wake_waiters();
}

void Session::retire(const CommIdentity& communicator) {
  Lock lock(mutex_);
  retire(lock, communicator);
}

void Session::post_bulletin(std::string_view text) {
  if (text.size() > engine::BulletinPost::kLongest) {
    throw std::invalid_argument("a bulletin has at most 128 bytes");
  }
  const Lock lock(mutex_);
  hold_.bulletin = text;
  if (!replay_.is_behind()) post_held_bulletin();
}

void Session::post_held_bulletin() {
  std::optional<std::string> text = std::exchange(hold_.bulletin, std::nullopt);
  if (text && !standing_.ended && !standing_.halted && !standing_.leaving)
    endpoint_->post(engine::BulletinPost{std::move(*text)});
}

std::shared_ptr<const engine::NewEra> Session::latest_era() {
  const Lock lock(mutex_);
  return latest_era_;
}

void Session::require_unheld(std::span<const std::byte> bytes) {
  const Lock lock(mutex_);
  buffers_.require_unheld(bytes);
  buffers_.require_writable(bytes);
}

void Session::hand_over(Wish why) {
  const Lock lock(mutex_);
  if (!standing_.ended && !standing_.halted && !standing_.leaving)
    endpoint_->post(why == Wish::retire ? NodeRequest::hand_over_and_retire
                                        : NodeRequest::hand_over);
}

bool Session::has_stopped() {
  std::optional<Lock> lock;
  if (!out_of_reach()) lock.emplace(mutex_);
  return endings_.end_of_job() == JobEnd::stopped;
}

bool Session::begin_restore(const CommIdentity& communicator, bool holds_checkpoint) {
  if (ProcessMutex::interrupted()) return false;
  Lock lock(mutex_);
  if (!latest_era_ || !world_ || world_->identity.get() != &communicator ||
      numbering_.batches().around(*world_))
    return false;
  answer_late_failure(lock);
  // The state may be the output of a request, which gives way once the node has let go of it.
  reader_.wait_until(lock, kWaitForTheNode,
                     [&] { return !buffers_.awaits_outcome_of_ended_era(); });
  finish_mending(lock, /*may_begin=*/true);
  return numbering_.begin_restore(latest_era_->number, holds_checkpoint);
}

void Session::answer_late_failure(Lock& lock) {
  if (!late_failures_.must_ask() || standing_.halted || standing_.leaving) return;
  if (!numbering_.needs_restore() && !standing_.ended) {
    endpoint_->post(engine::GoBack{
        latest_era_->number, "a request that a death had failed was waited for after the restore"});
  }
  reader_.wait_until(lock, std::nullopt, [this] {
    return numbering_.needs_restore() || endings_.is_over(standing_.incarnation);
  });
  numbering_.news().tell();
}

bool Session::finish_restore(CommStatus& world, const std::function<void()>& write_state) {
  const Lock lock(mutex_);
  if (serves_newcomers()) {
    numbering_.finish_restore(world);
    return true;
  }
  if (!standing_.ended && !endpoint_->may_lend_buffers()) halt();
  if (standing_.halted) return false;
  write_state();
  mail_->note_restore();
  const engine::Era before = numbering_.restored();
  if (&world == world_.get()) numbering_.finish_restore(world);
  if (numbering_.restored() != before) open_requests_ = open_messages_ = 0;
  has_only_succeeded_ = true;
  return true;
}

engine::NodeCounters Session::counters() {
  Lock lock(mutex_);
  reader_.catch_up(lock);
  return reader_.latest_counts();
}

}  // namespace gridcast::client
