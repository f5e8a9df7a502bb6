// One rank's conversation with its node: joining, issuing calls, ending an incarnation and leaving.
// It holds the one lock that guards its parts, each of which has a job and a file of its own.
#pragma once

#include <mutex>
#include <thread>

#include "client/comm_handle.hpp"
#include "client/late_failures.hpp"
#include "client/names.hpp"
#include "client/notice_reader.hpp"
#include "client/numbering.hpp"
#include "client/open_calls.hpp"
#include "client/process_mutex.hpp"
#include "client/request_waits.hpp"
#include "client/state.hpp"
#include "grid/movers.hpp"
#include "os/library_thread.hpp"

namespace gridcast::client {

class RankMail;
struct CheckedCall;
struct PendingMessage;

class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(std::unique_ptr<Endpoint> endpoint, std::unique_ptr<CheckpointLayer> checkpoints)
      : checkpoints_(std::move(checkpoints)), endpoint_(std::move(endpoint)) {}
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() {
    leave();
    endpoint_->set_attendant({});
    replay_.drop_steps();
    checkpoints_->drop_mending();
  }

  // Whether this is a forked child's copy, or exit() has interrupted this thread in here. It is
  // then never destroyed. What would reach the node does nothing if destructors call it, and
  // otherwise throws. Only a call after such an exit() has an outcome instead, which is `evicted`.
  bool out_of_reach() const { return mutex_.refused(); }

  // The deleter for a session's shared pointers. A driver that can see how the process ends may
  // take the session over instead, to leave later or not at all (runtime/departure.hpp).
  static void release(Session* session);
  using Heir = std::function<void(std::unique_ptr<Session>)>;
  void when_released(Heir heir) { heir_ = std::move(heir); }
  void never_leave() { never_leaves_ = true; }

  // Waits for the other ranks to leave too. With a call still open, it does nothing.
  void leave() noexcept;
  void leave_now();  // The program has asked. With a call still open, it throws.
  // During exit(). If it halts the node, then neither the node nor this session touches any call's
  // buffers again, and all outcomes are `evicted`.
  void halt_if_a_call_is_open();

  // These two return the world, or throw JoinError.
  std::shared_ptr<CommHandle> admission();
  std::shared_ptr<CommHandle> rejoin(const CommIdentity& from);
  bool rejoined();

  // Returns `use(names)`, made under the session's lock. Throws if the session is out of reach.
  template <class Use>
  auto with_names(Use use) {
    const Lock lock(mutex_);
    return use(names_);
  }
  CommStatus snapshot(const CommStatus& status);

  bool follows_input_copies() const { return endpoint_->follows_input_copies(); }
  bool can_copy_buffers() const { return endpoint_->can_copy_buffers(); }
  // Of a call that this thread begins now. False if it may not copy them.
  bool buffers_may_be_destroyed(std::size_t bytes) const;
  // Whether any other thread may run the program's code during a blocking call of this one.
  bool has_other_threads() const;
  ScratchBuffer take_spare(std::size_t largest = SIZE_MAX);
  ScratchBuffer share(std::size_t size, ScratchBuffer spare);  // See Endpoint.
  // These four are in session_buffers.cpp. The last gives null if the bytes overlap none.
  std::shared_ptr<LibraryBuffer> allocate(std::size_t size);
  std::shared_ptr<ResultView> open_result(std::uint64_t key, std::size_t size);
  void require_written(const ResultView& result);  // Throws if a request has yet to write it.
  std::shared_ptr<LibraryBuffer> library_buffer_under(std::span<const std::byte> bytes);
  // Settles a blocking call without the node, if it can. Otherwise it gives null and does nothing.
  std::shared_ptr<const OutcomeData> meet(const CommHandle& handle, const Call& call,
                                          Pieces pieces = Pieces::no);
  std::shared_ptr<const OutcomeData> meet_to_end_batch(const CommHandle& handle);  // Likewise.
  void issue(PendingCall& pending, engine::CollectiveArgs&& call);
  // With no timeout, it always returns a report.
  enum class Asker : bool { request, library };  // Only the first closes a request.
  std::shared_ptr<const OutcomeData> await(PendingCall& pending, std::optional<Duration> timeout,
                                           Asker asker = Asker::request);
  void begin_batch(const std::shared_ptr<CommStatus>& status);
  void claim_for_batch(CommStatus& by, const CommStatus& other);
  void drop_batch(const std::shared_ptr<CommStatus>& status,
                  engine::DueChange cause = {}) noexcept;  // Abandons it.
  // Throws std::invalid_argument if this rank has one open, on any communicator.
  void require_no_batch(std::string_view what);
  void require_no_request(std::string_view what);  // Likewise.
  // For a thread that waits for this first call of a subgroup, and will do nothing else. Tells the
  // node if no other can make a call meanwhile, and returns whether that is so.
  bool note_if_blocked(const PendingCall& pending);
  // Both return once the node has let go of the call's buffers, and end the incarnation if there is
  // no outcome yet. The second is for a request that is destroyed, and logs that as a mistake.
  void abandon(PendingCall& pending);
  void discard(PendingCall& pending) noexcept;
  // Whether a death or the like has decided the request, so that discard() ends no incarnation.
  bool is_of_ended_life(PendingCall& request);
  // Ends the incarnation to which the communicator belongs, unless that is over.
  void retire(const CommIdentity& communicator);
  engine::NodeCounters counters();
  void post_bulletin(std::string_view text);

  // See session_messages.cpp. await(), abandon() and discard() take a message's request too.
  void begin_message(PendingMessage& message, std::string_view refusal);
  bool cancel(PendingCall& pending);
  // MessageQueue::take().
  bool take_ended_messages(std::vector<void*>& labels, std::span<const Communicator* const> watched,
                           Duration timeout);
  void require_no_message(const CommStatus& status);  // Throws std::invalid_argument.

  // The rest are for the layer above.
  CheckpointLayer& checkpoints() { return *checkpoints_; }
  void under_lock(std::invocable auto&& work) {
    const Lock lock(mutex_);
    work();
  }
  void hand_over(Wish why);                            // See NodeRequest.
  std::shared_ptr<const engine::NewEra> latest_era();  // Null if the job keeps no checkpoints.
  void require_unheld(std::span<const std::byte> bytes);
  void count_as_request(PendingCall& step);  // The program is to be given its Request.
  bool has_stopped();
  // Returns whether the restore outlasts deaths. It does only on the present incarnation's world.
  bool begin_restore(const CommIdentity& communicator, bool holds_checkpoint);
  // Calls `write_state`, and only then lets other calls through. Returns false instead if exit()
  // may have destroyed the state.
  bool finish_restore(CommStatus& world, const std::function<void()>& write_state);
  void forget_failures();  // Those of calls that the program did not make.
  // Whether this thread makes the calls of a rank that has offered to leave. It has no state.
  bool serves_newcomers() const { return serving_thread_.load() == std::this_thread::get_id(); }
  // Whether this thread's next call on it would be an inner call of another communicator's batch.
  bool is_inside_other_batch(const CommStatus& status);

  // While one lasts, only the program's threads use the checkpoints. See session_mending.cpp.
  class ProgramsTurn {
   public:
    explicit ProgramsTurn(Session& session);
    ProgramsTurn(const ProgramsTurn&) = delete;
    ~ProgramsTurn();

   private:
    Session& session_;
    bool is_taken_ = false;
  };

  // These are in session_replay.cpp. The first two are ReplayLayer::spoil(). If the world is held,
  // both ask to go back, and the second waits for that.
  void spoil_record(std::string_view cause);
  void forgo_replay(std::string_view cause);
  void change_record(const std::function<void()>& change);  // Under the lock. It may spoil that.
  // Makes the replay's steps until it is over, or `until` holds, which is asked under the lock.
  // Returns false if the replay has failed.
  bool serve_replay(const std::function<bool()>& until);
  bool is_in_replay();
  void note_base(Sequence base);  // Of a new record. What came after that call still spoils it.
  engine::Moment moment();
  void tell_operator(engine::Command&& news);  // Under the lock.
  void tell_keepers(engine::DigestKeepers keepers);
  // Lets the rank's open batch go on. If it has an objection, all go back instead.
  void end_redo(const CommStatus& side, std::string_view objection);
  // As finish_restore(), for a newcomer that goes on alone from the call `base`.
  bool take_over(Sequence base, engine::Moment moment, const std::function<void()>& write_state);

 private:
  using Lock = ProcessMutex::Lock;
  // The node answers a decided call at once, unless it is stopped. By then the job has given it up.
  static constexpr Duration kWaitForTheNode = std::chrono::seconds(3);

  bool holds_meetings_on(const CommHandle& handle) const;
  bool is_free_to_meet(const CommStatus& status) const;
  std::shared_ptr<const OutcomeData> meet(CommStatus& status, CheckedCall& call,
                                          Pieces pieces = Pieces::no,
                                          CallBuffers* stand_ins = nullptr);
  void mark_as_step(PendingCall& pending, engine::CollectiveArgs& call);
  void set_open(PendingCall& request, bool is_open);
  bool goes_on_by(const PendingCall& pending) const;
  bool is_decided(const PendingCall& pending) const;
  bool retire_if_open(Lock& lock, PendingCall& pending);
  void retire(Lock& lock, const CommIdentity& communicator);
  void answer_late_failure(Lock& lock);
  void fail_open_batches();
  void offer_to_leave(Lock& lock);
  void halt();
  void on_notice(engine::Notice&& notice) noexcept;
  void give_up_on_leader();
  std::shared_ptr<CommHandle> admission(Lock& lock);
  std::shared_ptr<RankMail> make_mail();
  void drop_messages_of(engine::CommunicatorId given_up);
  void close_message(PendingMessage& message, bool writes);
  std::shared_ptr<const OutcomeData> await_message(PendingCall& pending,
                                                   std::optional<Duration> timeout);
  void wait_for_message(Lock& lock, PendingMessage& message, std::optional<Duration> timeout);
  void drop_message(PendingCall& pending, bool is_destroyed) noexcept;

  bool is_mending_due() const;
  bool has_mending_work(bool may_begin) const;
  void advance_mending(Lock& lock) noexcept;
  void finish_mending(Lock& lock, bool may_begin);
  bool needs_attendant() const;
  void call_attendant();
  bool attend() noexcept;

  void on_takeover(engine::TakeoverNews&& news);
  void end_hold();
  void skip_to_open_call();
  bool forgo_replay_of_dropped_batch();
  void post_held_bulletin();
  void note_message(Sequence after);
  void note_delivery(const engine::Envelope& envelope);
  void go_back_if_spoilt();
  void await_going_back(Lock& lock);
  void forgo_replay(Lock& lock, std::string_view cause);
  void pass_to_replay(Lock& lock, PendingCall& pending, engine::CollectiveArgs& call);
  void note_for_replay(engine::Finished& finished);
  bool has_replay_work(bool may_begin) const;
  std::unique_ptr<CommHandle> side_handle(const engine::NewEra& places);
  void advance_replay(Lock& lock) noexcept;
  void wait_and_replay(Lock& lock, std::optional<Duration> timeout,
                       const std::function<bool()>& done);
  void await_on_world(Lock& lock, PendingCall& pending, std::optional<Duration> timeout);

  std::unique_ptr<CheckpointLayer> checkpoints_;  // It outlives the node, which may use its memory.
  std::unique_ptr<Endpoint> endpoint_;
  ReplayLayer& replay_ = checkpoints_->replay_layer();
  Hold hold_;
  Mending mending_;
  Sequence last_message_ = 0;  // It came after every save with a lower number than this.
  RequestWaits request_waits_;
  const std::thread::id joining_thread_ = std::this_thread::get_id();
  const os::ThreadCounter threads_;
  ProcessMutex mutex_;

  Standing standing_;
  Endings endings_;
  Numbering numbering_;
  LateFailures late_failures_;
  std::atomic<std::thread::id> serving_thread_;
  NoticeReader reader_{*endpoint_, standing_,
                       [this](engine::Notice&& notice) { on_notice(std::move(notice)); }};
  Names names_{*endpoint_, standing_, std::bind_front(&Session::drop_messages_of, this)};
  HeldBuffers buffers_{*endpoint_, standing_, numbering_.news()};
  OpenCalls calls_{*endpoint_, standing_, endings_, buffers_, numbering_.news()};
  const std::shared_ptr<RankMail> mail_ = make_mail();

  int open_requests_ = 0;  // Of those that have begun since the last era's restore.
  int open_messages_ = 0;  // Among those.
  Heir heir_;
  bool never_leaves_ = false;

  // Of this incarnation. Its numbers must outlive its handles, since rejoin() may give it again.
  std::shared_ptr<CommStatus> world_;
  std::weak_ptr<CommHandle> world_handle_;
  bool has_joined_ = false;
  bool has_left_ = false;
  bool has_only_succeeded_ = false;  // Since a checkpoint. See session_leaving.cpp.
  std::string refusal_;
  std::optional<engine::Admitted> admitted_;
  std::shared_ptr<const engine::NewEra> latest_era_;
};

}  // namespace gridcast::client
