// One node's share of a communicator: its ranks' queues of calls, and the fate of each number.
//
// A number is begun, as an Attempt or a BatchRun, once all of the node's ranks have issued it. It
// is decided by its commit (commit.hpp), by an inquest if the calls disagree (inquest.hpp), or by a
// recovery, in three steps:
//
//   report()    tells the leader how far this node is. The node then stands still.
//   settle()    commits the number, if some node saw it commit or every survivor is prepared.
//   move_to()   ends the attempt. It fails the number if the members have changed, or if the
//               verdict names a failure. Otherwise the number goes on in a new attempt.
//
// A batch's calls on other communicators each have a CommState of their own (inner_calls.hpp).
//
// Its own message follows the call tree, and belongs to no attempt:
//
//   inviting   one step: the sender waits for this subgroup (see subgroup_ledger.hpp)
//
// Invariants:
//
// 1. Every number below `next_` is decided, and only `next_` can have an attempt. So calls complete
//    in order, and no byte of a later one reaches a buffer first.
// 2. Members are at most one number apart, since none commits until all are prepared. Packets for
//    `next_` and the number after it are kept until it begins, and any others are stale.
// 3. A failure follows from a commit, or from the verdict and the map, so all have the same. It
//    keeps its number, and a rank that has not issued that number hears of it when it does.
// 4. The attempt and its data are gone before any rank is given the outcome, so nothing touches a
//    buffer afterwards.
#pragma once

#include <deque>

#include "engine/batch_run.hpp"
#include "engine/inquest.hpp"
#include "engine/missed_failures.hpp"

namespace gridcast::engine {

class CommState {
 public:
  // Whoever holds the groups.
  class Owner {
   public:
    virtual ~Owner() = default;
    // Opens this node's communicators of a new family, and says which is each slot's.
    virtual std::map<Slot, Opened> adopt(SplitRecord split_record, const Map& map) = 0;
    virtual void on_outcome(const CommState& comm, Collective collective, Error error) = 0;
    virtual void on_end_of_job() = 0;  // A call that `ends_job` has succeeded.
    virtual void free_world() = 0;     // So has one that `frees_world`.
    virtual Register& job_register() = 0;
    // The last step of a save or a restore has succeeded, and the ranks are about to hear that.
    virtual void on_checkpoint(const CollectiveArgs& step) = 0;
    virtual void activate(CommState& comm) = 0;
    // A pending subgroup has ended so.
    virtual void keep_failure(CommunicatorId id, const Failure& failure) = 0;
  };

  struct Start {
    CommunicatorId id{};
    RankList roster;
    std::shared_ptr<const SplitRecord> split_record;  // None for the world.
    Sequence next = 0;
    std::uint64_t successes = 0;
    bool is_newcomer = false;
  };

  CommState(NodeContext& context, Owner& keeper, const Start& start, const Map& map);
  // For the inner calls on `called` of a batch that is undecided.
  CommState(const CommState& called, CommState& outer, const OuterBatch& batch);

  CommunicatorId id() const { return view_.id; }
  std::optional<SplitRecord> split_record() const;
  const Map& map() const { return view_.rank_map->map; }
  const RankMap& rank_map() const { return *view_.rank_map; }
  const plan::Branch& call_tree() const { return view_.calls; }
  std::map<Slot, Opened> opened() const;

  // See inner_calls.hpp. The first three are asked of an inner one.
  const OuterBatch* outer_batch() const { return inside_ ? &inside_->batch : nullptr; }
  bool is_in_turn() const {
    return !inside_ ||
           (inside_->outer != nullptr && inside_->outer->is_at(inside_->batch.sequence));
  }
  bool end_with_batch();  // If that is over, which it returns. Its links must be free.
  bool is_at(Sequence sequence) const { return next_ == sequence; }
  std::optional<Failure> failure_of_batch(Sequence sequence) const;  // If it is decided.
  void forget_patterns_of(CommunicatorId inner) { inner_patterns_.erase(inner); }

  void issue(Slot slot, CollectiveArgs&& call);
  void note_met(Slot slot, Sequence next);  // See Met.
  // From now on the rank's calls are all `leave`, until one succeeds.
  bool awaits_restore() const { return may_get_stale_calls_; }  // Or any success after one.
  void give_up(Slot slot);
  void take_up_again(Slot slot);  // Only just before end_era(), which drops the open `leave`.
  // Likewise, for a rank that has come back and has no name by which to reopen this.
  void shut_out(Slot slot);
  bool is_given_up_by(Slot slot);
  Sequence issued_by(Slot slot);                    // The number of the rank's next call.
  bool has_call_from_number(Sequence first) const;  // Whether one that late is next in turn.
  Sequence prepared_save() const;                   // As in a Moment, or 0.
  std::string path() const;
  // The register no longer lists it.
  void on_closed();
  void on_packet(fabric::Packet&& packet);
  // Returns whether more could be done at once. Not to be called during a recovery.
  bool advance();

  bool busy() const;
  bool awaits_plan() const {
    return !inquest_ && !stands_still() &&
           (batch_ ? batch_->awaits_plan() : attempt_ && attempt_->awaits_plan());
  }
  Time wake_at() const {
    if (inquest_ || stands_still()) return kNever;
    return batch_ ? batch_->wake_at() : attempt_ ? attempt_->wake_at() : kNever;
  }
  // No rank here has a call of its own queued. So no deadline can pass, and advance() has nothing
  // more to do until a packet, a command or news of the register comes.
  bool is_at_rest() const;
  bool idle() const;  // Not even a `leave` is queued.
  bool has_batch() const { return batch_ != nullptr; }
  bool has_call_from(Slot slot) const;  // A `leave` is none.
  bool has_caller_in(Slot slot) { return caller_in(slot) != nullptr; }
  void list_open_calls(std::vector<HangWatch::OpenCall>& calls) const;  // One for each such rank.
  // When a deadline passes, or the present if calls disagree and no inquest can settle that.
  Time decision_due() const;
  bool has_ended() const { return ended_; }

  // See subgroup_ledger.hpp. The first is asked of the parent, and gives places in `world_ranks`.
  std::vector<Rank> untold_changes(Slot slot, const std::vector<Rank>& world_ranks) const;
  bool is_pending_subgroup() const;
  bool was_named() const { return was_named_; }
  bool awaits_first_call_of(Slot slot) const;
  void add_untold(const std::vector<Rank>& ranks) { untold_.insert(ranks.begin(), ranks.end()); }

  // A recovery: report, then settle under the old map, then move to the new one.
  CommProgress report(Time surveyed);
  // The survey that showed it may never end, and the next may be too slow to show it again.
  void remember_late_caller(const CommProgress& subtree);
  std::optional<SplitRecord> offspring() const;  // Of a split that is prepared.
  void settle(const CommProgress* verdict);
  void move_to(const Map& map, const std::vector<NodeId>& newcomers, const CommProgress* verdict,
               const Failure* spent);
  // In place of move_to(), for a decision that has begun an era (see era.hpp).
  void end_era(const Map& map);
  // Likewise, for one that holds the world (see replay.hpp). Only the side's calls fail.
  void hold(const Map& map);
  void withdraw(Slot slot);
  void begin_deadlines_anew();
  // These three are for the world's open batch. The first follows hold(), on a newcomer too.
  void begin_batch_again(const CommProgress& verdict);
  void redo(Slot slot, CollectiveArgs&& call);
  void end_redo(Slot slot);
  // What a call of an earlier era gets.
  Failure stale_failure(Sequence sequence) const;
  void evict(Error why);

  Status::Open status() const;
  void list_working_set(base::WorkingSet& set) const;

 private:
  struct Queued {
    Queued(CollectiveArgs&& call, Time deadline, Time issued)
        : call(std::move(call)), deadline(deadline), issued(issued) {}

    CollectiveArgs call;
    Time deadline;
    Time issued;
    // Its deadline passed while it stood behind an earlier call, where no recovery looks. It is
    // never begun, or it could succeed ahead of the recovery that it now asks for.
    bool expired_in_queue = false;
    Sequence number_on_side = 0;  // By which the rank knows a redo.
  };
  struct Caller {
    Slot slot = 0;
    Rank rank = 0;
    std::deque<Queued> queue;
    Sequence issued = 0;
    Time last_answered;
    bool has_given_up = false;
    bool owes_reason = false;                 // It was shut out, and the log has yet to say so.
    DueChange due_change;                     // Until a call is first in the queue, and takes it.
    bool overlooks_calls_in_batches = false;  // So only a batch's end can tell it.
    bool is_redoing = false;                  // So no other call of its may begin.

    Sequence first_number() const { return queue.empty() ? issued : queue.front().call.sequence; }
    void pass_due_change_on();
    bool has_own_call() const {
      return !queue.empty() && queue.front().call.collective != Collective::leave;
    }
  };

  struct Inside {
    OuterBatch batch;
    CommState* outer = nullptr;  // Null once the batch is decided.
    std::string path;
    std::optional<Failure> failure;  // Its own, and then the batch's.
  };

  static bool abandons(const CollectiveArgs& call) {
    return !call.refusal.empty() && (call.place || call.outer_batch);
  }
  bool stands_still() const {
    return awaits_going_back_ || (inside_ && (inside_->failure || !is_in_turn()));
  }
  bool is_held() const { return context_.holds_world && id() != CommunicatorId::side; }
  bool may_await_a_member() const;
  bool has_inner_calls() const;                  // Of `next_`, and without their results.
  void end_inner_calls(const Failure& failure);  // Of all numbers below `next_`.
  void report_for_inner_calls(CommProgress& progress) const;
  Time when_to_look_for_skippers(const Queued& waiting) const;

  LocalView view_on(const Map& map, CommunicatorId id, const RankList& roster) const;
  Caller* caller_in(Slot slot);
  LocalCall first_call() const;
  std::vector<LocalCall> first_calls() const;
  bool tells_of_a_change(const Caller& caller) const;
  bool may_begin();
  bool try_to_start();
  bool advance_batch();
  void hand_out_result();  // Of a call of the batch that is not its last.
  void on_packet_of_batch(fabric::Packet packet);
  CommProgress evidence_at(BatchPlace place) const;  // What this node's ranks called there.
  void open_inquest(BatchPlace place);
  void on_packet_of_inquest(fabric::Packet packet);
  bool advance_inquest();
  // The one whose commit is the number's, if it has begun.
  const Attempt* last_attempt() const;
  bool plans_differ() const;
  bool is_register_ready();
  bool waits_for_a_stopped_rank() const;
  void tell_neighbours_in_tree(Opcode opcode);
  SplitRecord dated(SplitRecord split_record) const;
  SplitRecord record_of_split() const;
  std::optional<Failure> fate_of_subgroup(const std::optional<Failure>& change, const Map& map,
                                          const CommProgress* verdict, const Failure* spent);
  void succeed();
  void fail(Failure failure);
  void go_back_for(const Failure& failure);
  void begin_life(Life life, const Failure& why);  // See envelope.hpp.
  Time deadline_of(const CollectiveArgs& call, Time issued) const;
  void end_work();
  void begin_afresh_on(const Map& map);
  void fail_all_and_go_on_at(Sequence next, Error error);
  void hand_out_failures();
  void hand_out(Caller& caller, const Failure& failure);
  void finish(Caller& caller, Finished&& outcome);

  NodeContext& context_;
  Owner& keeper_;
  std::shared_ptr<const SplitRecord> split_record_;
  LocalView view_;
  std::vector<Caller> callers_;  // In rank order.

  Sequence next_;
  std::uint64_t successes_;
  std::optional<Attempt> attempt_;
  std::unique_ptr<BatchRun> batch_;          // In place of the attempt. It lasts from map to map.
  std::unique_ptr<Inquest> inquest_;         // While there is one, those two stand still.
  std::optional<CommunicatorId> announced_;  // The family that this attempt makes.
  std::optional<Resumption> resumption_;     // Of `next_`.
  std::optional<Sequence> last_begun_;       // From its first byte.
  std::vector<fabric::Packet> early_;        // At most a window from each channel.
  Quota::Share early_bytes_{context_.early_bytes};
  MissedFailures failures_;
  // No call has succeeded in this era, so a rank may yet ask for the failures of earlier ones.
  bool may_get_stale_calls_ = false;
  std::optional<Sequence> last_abandoned_;  // By any rank, as far as this node knows.
  Time last_report_;
  std::optional<std::pair<Sequence, Rank>> late_caller_;
  std::shared_ptr<KnownPatterns> patterns_ = std::make_shared<KnownPatterns>();
  // By world rank: the last number that failed because it left or came.
  std::map<Rank, Sequence> last_changes_;
  std::set<Rank> untold_;
  bool was_named_ = false;      // By a decision, as a pending subgroup.
  bool said_inviting_ = false;  // Under this map.
  bool ended_ = false;
  bool has_begun_again_ = false;    // The open batch, after a takeover.
  bool awaits_going_back_ = false;  // It has then failed.
  bool owes_closing_;  // An admission or a restore may give it to ranks that never reopen it.
  std::optional<Inside> inside_;   // Of an inner one.
  std::vector<CommState*> inner_;  // Those of its batches that are undecided.
  // Theirs last from batch to batch, until one fails.
  std::map<CommunicatorId, std::shared_ptr<KnownPatterns>> inner_patterns_;
};

}  // namespace gridcast::engine
