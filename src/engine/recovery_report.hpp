// What a recovery learns about open collectives. The leader's tally is the verdict: each node reads
// the fate of its own collectives from it, by the same rules.
#pragma once

#include "engine/call_summary.hpp"
#include "engine/register.hpp"

namespace gridcast::engine {

// The ranks whose calls were refused. Only the lowest one's reason is kept, so that a report stays
// short however many there are.
struct Refusals {
  RankList ranks;
  std::string reason;
  DueChange due_change;  // Of all of them.

  void add(const Refusals& others);
  auto fields() { return std::tie(ranks, reason, due_change); }
};

// Of a batch that is open (see batch_run.hpp), over some of its nodes.
struct BatchProgress {
  BatchPlace reached = 0;             // The foremost node has reached so many calls.
  BatchPlace fenced = 0;              // The place after the last fence that any node has passed.
  std::optional<BatchPlace> heard;    // Of the foremost fence that a node is in, if spares listen.
  std::optional<BatchPlace> overdue;  // Of the first call whose deadline has passed.
  // The ranks that are between two of its calls, by how many they have made.
  std::map<BatchPlace, RankList> between_calls;
  // Of its first call, by fingerprint. They count if some member has made a call outside a batch.
  std::map<std::uint64_t, RankList> first_callers;
  Refusals first_refusals;

  void add(const BatchProgress& other);
  std::optional<BatchPlace> open_heard_fence() const {
    return heard >= fenced ? heard : std::nullopt;
  }
  auto fields() {
    return std::tie(reached, fenced, heard, overdue, between_calls, first_callers, first_refusals);
  }
};

// In a recovery, all calls of a batch have this fingerprint, since ranks may be at different
// places.
inline constexpr std::uint64_t kAnyCallOfBatch = 0;

struct Failure {
  Error error = Error::none;
  RankList left;
  RankList came;
  RankList culprits;
  std::string reason;

  bool operator==(const Failure&) const = default;
  auto fields() { return std::tie(error, left, came, culprits, reason); }
};

// Of a batch's inner calls on one communicator (see inner_calls.hpp).
struct InnerProgress {
  OuterBatch batch;
  std::string path;
  RankList roster;
  RankList members;
  std::optional<Failure> failure;  // That the first open one has found.

  auto fields() { return std::tie(batch, path, roster, members, failure); }
};

// Of one communicator, over some of its nodes. They are never more than one collective apart.
struct CommProgress {
  Sequence next = 0;  // The first collective that is undecided on the foremost node.
  std::uint64_t successes = 0;
  bool some_lag = false;                  // They are prepared for next - 1, which has succeeded.
  bool some_begun = false;                // To move the data of `next`, so its plan is fixed.
  bool waits_for_a_stopped_rank = false;  // To move its bytes. See link_lease.hpp.
  bool some_have_not_called = false;
  bool all_prepared = false;
  bool is_heard = false;          // So the listeners must be prepared too (listening.hpp).
  bool commits_an_error = false;  // See Attempt::error().
  bool is_prepared_to_end_job = false;
  bool is_last = false;  // `next` is the communicator's `leave`.
  bool plans_differ = false;
  // If a deadline has passed: how long before a report half of it had gone.
  std::optional<Duration> missed_deadline;
  // And how long before a report it passed. Only a verdict sets `all_reported_after_deadline`.
  Duration overdue{};
  bool all_reported_after_deadline = false;
  std::map<std::uint64_t, RankList> callers;   // Of `next`, by fingerprint.
  std::map<std::uint64_t, CallSummary> forms;  // Likewise.
  // The last of them to call, and how long before the survey reached its node.
  std::pair<Duration, Rank> latest_caller{Duration::max(), 0};
  // One that some node knows to have called in a deadline's second half. See find_late_caller().
  std::optional<Rank> late_caller;
  Refusals refusals;            // Among the callers.
  std::int64_t unreceived = 0;  // Messages, by their MailCount.
  // Of a pending subgroup: the members of whose leaving or coming some caller had not been told.
  RankList untold;
  // Also of one: some node that holds it has come back, and some has seen a decision name it.
  bool some_came_back = false;
  bool was_named = false;
  // And, in world ranks: its callers that are blocked, and its members that are so in another.
  RankList blocked;
  RankList blocked_elsewhere;
  bool is_deadlocked = false;  // Only a verdict sets this.
  std::optional<BatchProgress> batch;
  // The rest are for inner_calls.hpp.
  std::optional<InnerProgress> inner;
  RankList beyond;      // The world ranks that have made their last call of `next`.
  Refusals abandoners;  // Any of whose calls of that batch are refused.
  // Only a verdict sets these two. The culprits are world ranks.
  bool inner_calls_wait = false;
  std::optional<Failure> inner_failure;

  void add(CommProgress other);
  // Keeps its form, and its reason if it is refused. Returns its fingerprint.
  std::uint64_t note_call(Rank rank, const CollectiveArgs& call);
  // Step 5 in subgroup_ledger.hpp.
  bool is_put_off() const { return some_came_back && !was_named; }
  bool some_called() const { return latest_caller.first != Duration::max(); }
  // A missed deadline, a mismatch or a refusal, though failure_in() may not be able to name it yet.
  bool shows_failure() const {
    return missed_deadline || callers.size() > 1 || plans_differ || !refusals.ranks.empty() ||
           !untold.empty() || inner_failure;
  }
  // Whether reports that lie up to `survey` apart leave it open if the last call was late. They
  // never do if that is under a quarter of the deadline.
  bool may_hide_a_late_rank(Duration survey) const;
  // Each node does this for its own subtree, whose reports lie closer together than the grid's.
  void find_late_caller(Duration survey);

  auto fields() {
    return std::tie(next, successes, some_lag, some_begun, some_have_not_called, all_prepared,
                    commits_an_error, is_last, is_prepared_to_end_job, missed_deadline, overdue,
                    all_reported_after_deadline, callers, forms, latest_caller, refusals,
                    plans_differ, untold, some_came_back, was_named, blocked, blocked_elsewhere,
                    is_deadlocked, batch, waits_for_a_stopped_rank, inner, beyond, abandoners,
                    inner_calls_wait, inner_failure, late_caller, is_heard, unreceived);
  }
};

// See replay.hpp.
struct ReplayProgress {
  ReplayNumber number = 0;
  bool is_declared = false;  // Some timestep of this era, by some rank.
  bool has_leaver = false;
  std::optional<std::string> wish_to_go_back;  // One of the reasons.
  Duration checkpoint_age{};
  Sequence last_save = 0;  // As in a Moment. Some node is prepared for it, so all have called it.

  void add(const ReplayProgress& other);
  auto fields() {
    return std::tie(number, is_declared, has_leaver, wish_to_go_back, checkpoint_age, last_save);
  }
};

struct RecoveryReport {
  bool grid_is_shared = false;
  std::map<CommunicatorId, CommProgress> communicators;
  // By their first child. A node that is prepared for a split reports as if it had succeeded.
  std::map<CommunicatorId, SplitRecord> split_records;
  Families families;  // See register.hpp.
  NameHistory name_history;
  // Only a verdict has these, which are taken out of the above. See subgroup_ledger.hpp.
  std::map<CommunicatorId, SplitRecord> pending_subgroups;
  // Those to which some node was invited that will never open them again, with how each ended.
  // The error of one that was opened is `none`.
  std::map<CommunicatorId, Failure> spent_subgroups;
  // Before the decision. A node that is joining knows neither, so all go by the verdict's.
  Era era = 0;
  std::uint32_t unheld_homes = 0;
  // World ranks whose leaving has met another call. Any makes this map the last (comm_table.hpp).
  RankList early_leavers;
  // The world's lowest number for which some listener is not prepared.
  std::optional<Sequence> heard_below;
  bool has_ended_job = false;     // A call that `ends_job` has succeeded on some node.
  std::optional<NodeId> staller;  // The highest node that asks to end itself. Only that one may.
  ReplayProgress replay;

  // Empty if the bytes make no sense in a job of this many ranks.
  static RecoveryReport decode(const base::Bytes& bytes, int world_size);
  void add(RecoveryReport other);
  // Drops what no node needs in order to act on the verdict. All reports were made within
  // `survey` of each other.
  void conclude(bool admits_anyone, Duration survey);

  auto fields() {
    return std::tie(grid_is_shared, communicators, split_records, families, name_history,
                    pending_subgroups, spent_subgroups, era, unheld_homes, early_leavers,
                    has_ended_job, staller, replay, heard_below);
  }
};

// For all of a subgroup's ranks, of which it has this many.
Failure name_is_spent(std::size_t size);
Failure closed_by_a_restore();

// A refusal, a mismatch or a missed deadline, if the verdict shows one.
std::optional<Failure> failure_in(const CommProgress& verdict, const RankList& members);

// `refused`, unless the calls were refused for a change of members that was due.
Failure failure_by(const Refusals& refusals, const RankList& members);

}  // namespace gridcast::engine
