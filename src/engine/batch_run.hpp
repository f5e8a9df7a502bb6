// One node's share of a batch: a run of calls under one sequence number, with one commit at its
// end.
//
// Most calls are only a Transfer. They send no control message, relay whatever their plan would
// borrow links for, and give their result as soon as this node holds it. The transfer is then kept,
// with its own copy of what it sent, since a reader may still ask for that.
//
// A few calls are *fences*, which run a whole Attempt, as they would outside a batch:
//
//   - the end, a barrier, a call whose root is gone, and an exchange that needs a census
//   - a long call that may want to borrow links, or that would flood its relays
//   - the call that would make more than kMostCalls or kMostBytes since the last fence or sum
//   - a call that is recorded for a replay, if spares listen to it or its operation is custom
//
// Every packet's label has its call's place and check (batch_history.hpp).
//
// Invariants, which tests/model/batch.pml checks:
//
// 1. A node takes data only from nodes whose calls have all been the same as its own so far.
// 2. Which calls are fences follows from the calls alone. Only a fence borrows links, after its
//    `go`, by when all earlier data has arrived. So calls that disagree never share a link.
// 3. A fence's commit proves that all members have finished every call up to it, and an allreduce's
//    result that they have finished those before it. Only then are transfers dropped. So neither
//    what is kept nor how far a node is ahead can pass those two limits.
// 4. The end's commit is the batch's. So is that of a fence which commits an error.
// 5. Under a new map, each call that some member had reached keeps the plan of the map under which
//    it was first reached, and goes on. A fence that some member had passed is passed by all.
#pragma once

#include <deque>

#include "engine/attempt.hpp"
#include "engine/batch_history.hpp"
#include "engine/known_patterns.hpp"
#include "engine/recovery_report.hpp"

namespace gridcast::engine {

class BatchRun {
 public:
  static constexpr BatchPlace kMostCalls = 256;
  static constexpr std::size_t kMostBytes = 16 << 20;

  // After a takeover, `first` is the place after the last fence.
  BatchRun(NodeContext& context, LocalView& view, Sequence sequence, KnownPatterns& patterns,
           BatchPlace first = 0);
  BatchRun(const BatchRun&) = delete;  // Its parts refer to it.
  BatchRun& operator=(const BatchRun&) = delete;

  bool awaits_call() const { return state_ == State::between_calls; }
  // The calls must stay where they are until take_result(). After a new map it may ask again.
  void begin(std::vector<LocalCall> calls);
  void on_packet(fabric::Packet&& packet);
  // Returns whether more could be done at once.
  bool advance();
  Time wake_at() const { return history_.wake_at(); }
  bool awaits_plan() const;

  bool has_result() const;
  void take_result();  // Not of the last call.
  const Attempt* fence() const { return fence_ ? &*fence_ : nullptr; }
  // The attempt whose commit is the batch's, once it has begun. Otherwise null.
  const Attempt* last() const;
  Failure failure_of_last() const;  // Its error is `none` for a success.

  // Only the call root finds one. See inquest.hpp.
  std::optional<BatchPlace> mismatch() const;
  bool plans_differ() const { return fence_ && fence_->commit().plans_differ(); }
  // Null unless this node's ranks have had its result.
  const BatchHistory::Entry* passed(BatchPlace place) const {
    return place < place_ ? history_.find(place) : nullptr;
  }

  // A recovery. If the verdict shows that another node has passed the fence that this one is in,
  // its result is to be taken before the move.
  BatchProgress report() const;
  bool lags_behind(const BatchProgress& verdict) const { return verdict.fenced > place_; }
  // The view is already that of the new map.
  void move_to(std::shared_ptr<RankMap> old_map, const BatchProgress& verdict);

  BatchPlace place() const { return place_; }
  std::string algorithm() const;

 private:
  enum class State : std::uint8_t { between_calls, stuck, in_transfer, in_fence };

  struct Kept {
    std::uint64_t check = 0;
    std::unique_ptr<Transfer> transfer;  // Null for a call with no bytes.
    bool is_resumed = false;
  };
  struct Early {
    explicit Early(Quota& quota) : bytes(quota) {}
    std::vector<fabric::Packet> packets;  // At most a window from each channel.
    Quota::Share bytes;
  };

  std::optional<Buffers> buffers_unless_fence(const std::shared_ptr<const plan::Trades>& trades);
  bool is_too_much(const plan::Problem& problem) const;
  void begin_fence(std::shared_ptr<const plan::Trades> trades);
  void begin_transfer(Buffers buffers);
  bool run(BatchPlace place);
  void wake(BatchPlace place);
  void replay_early(BatchPlace place);
  void on_proved(BatchPlace kept_from);
  std::shared_ptr<RankMap> planned_on(BatchPlace place) const;
  fabric::Label label_at(BatchPlace place) const;
  void pass_relays() const;

  LocalView& view_;
  KnownPatterns& patterns_;
  Waves waves_;
  BatchHistory history_;

  State state_ = State::between_calls;
  BatchPlace place_;       // Of the call that is running, or is next.
  BatchPlace fenced_;      // The place after the last fence.
  bool is_heard_ = false;  // The call that is running, by idle spares.
  std::vector<LocalCall> calls_;
  std::shared_ptr<LocalView> view_with_listeners_;  // A new map replaces it before the fence ends.
  std::optional<Attempt> fence_;
  std::optional<Resumption> resumption_;  // Of that fence.

  base::Fifo<Kept> kept_;  // From `first_kept_`, and up to the transfer that is running.
  BatchPlace first_kept_;
  std::vector<BatchPlace> at_work_;  // Those of them that have something to do, ascending.
  std::map<BatchPlace, Early> early_;
  // Since the last fence or sum.
  BatchPlace unproved_calls_ = 0;
  std::size_t unproved_bytes_ = 0;
  bool is_sum_ = false;     // The running transfer.
  PlanHashes plan_hashes_;  // Of the transfers since the last fence or map. The next compares them.
  std::map<BatchPlace, std::shared_ptr<RankMap>>
      planned_before_;  // By the place at which each ends.
};

}  // namespace gridcast::engine
