// A rank's hold on one communicator: who is in it, and how far through the script it has come.
#pragma once

#include <functional>

#include "bench/rank/history_writer.hpp"
#include "bench/results/rank_report.hpp"

namespace gridcast::bench {

// Thrown when a map has left the rank's node out, or the rank has moved.
struct Evicted {
  bool has_moved = false;
};
// Thrown in a job with checkpoints, when some rank has lost its state.
struct RestoreNeeded {};

// Throws one of those, or std::runtime_error, unless it is a success or a change of members.
void throw_unless_usual(const Outcome& outcome);

class BenchCommunicator {
 public:
  BenchCommunicator(Communicator communicator, workload::RankGroup group,
                    HistoryWriter& history_writer);

  Communicator& communicator() { return communicator_; }
  const workload::RankGroup& group() const { return group_; }
  const SharedMembers& members() const { return members_; }

  // Steps over the script's next call, and tells whether this rank must make it. It need not if the
  // call had succeeded before the rank came in.
  bool next_is_due() { return position_++ >= successes_at_entry_; }
  // A communicator that lost all its members counts its successes from 0 again. Barriers stand in
  // for the calls that it missed, so that the count holds for whoever comes in later.
  void owe_a_call() { ++owed_; }
  void pay_what_is_owed();
  // With checkpoints, a rank's place is in its state, and a save or a restore takes several
  // numbers.
  void go_on_from_checkpoint() {
    successes_at_entry_ = 0;
    next_sequence_ = communicator_.next_sequence();
  }

  struct Settled {
    Outcome outcome;
    Return* noted = nullptr;
    std::size_t place_in_history_writer = 0;
  };
  // Makes one attempt at a call, and notes the outcome in `totals`. It throws as above.
  Settled attempt(const Call& call, const std::function<Outcome()>& make, std::int32_t call_index,
                  PartTotals& totals);
  // Between these two, attempt() throws nothing and notes nothing. The end does so for the batch.
  void begin_batch();
  Settled end_batch(std::int32_t last_call_index, PartTotals& totals);
  // For a call of the batch that has just succeeded.
  Return& note_result(std::int32_t call_index, PartTotals& totals) const;
  void barrier(std::int32_t call_index, PartTotals& totals);

 private:
  void set_members(const std::vector<Rank>& members);

  Communicator communicator_;
  HistoryWriter* history_writer_;
  workload::RankGroup group_;
  SharedMembers members_;
  std::vector<Rank> absent_;
  std::uint64_t members_key_ = 0;
  std::uint64_t successes_at_entry_;
  std::uint64_t position_ = 0;
  std::uint64_t owed_ = 0;
  Sequence next_sequence_;
  std::optional<Batch> batch_;
  std::optional<std::size_t> place_in_batch_;
};

}  // namespace gridcast::bench
