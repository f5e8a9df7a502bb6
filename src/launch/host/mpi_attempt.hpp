// What a host decides in a job with --mpi, whose program can outlive no death and saves for itself.
//
// Messages: the `progress` in each launcher's AttemptStatus, and stop orders.
//
// 1. Before a named run's attempt starts any rank, the machine that is to have rank 0 runs the
//    command of --prepare. The other founders wait for the step that it prints. If any machine is
//    away, all first wait until its ranks' lease must have ended (rank_lease.hpp).
// 2. That step shows whether the last attempt was in vain. A run that keeps failing without
//    gaining a step is given up here, and not while it seeks.
// 3. An MPI program learns its rank before it joins. So the launchers seat all ranks, as the first
//    map would, and that map follows them.
// 4. The loss of a node that has ranks ends the attempt, and the other ranks get no grace period.
// 5. A request to stop at a checkpoint is an order at once. The ranks then get the stop signal.
//    Only their exit codes show whether they have saved.
#pragma once

#include "launch/host/rank_lease.hpp"

namespace gridcast::launch {

// In place of the default of --give-up-after. A majority would not have waited for ranks either.
inline constexpr Duration kMpiGivesUpAfter = std::chrono::seconds(1);

// In each tick of a named run's launcher.
void hear_progress(const HeldPlace& launcher);

// The last attempt that a host has seen past its wait for earlier leases.
struct FencedAttempt {
  std::uint64_t number = 0;
  std::ptrdiff_t machines_with_ranks = 0;
};

class MpiAttempt {
 public:
  explicit MpiAttempt(const HeldPlace& launcher) : launcher_(launcher) {}

  void seat_ranks();
  // From then on. It has begun once the ranks may start.
  StartVerdict prepare(FencedAttempt& fenced);
  void tend_lease(bool may_use_disk);  // In each tick of a named run's launcher.
  // While they run. `dead` is of the newest map that it has heard of, in a named run.
  void supervise(std::span<const NodeId> dead);

  // What an order means in such a job: the libfabric provider aborts with this code when it has
  // lost a node, and the program's own MPI_Abort never does.
  static constexpr int kLostANode = bootstrap::StopOrder::kUnavailable;
  static bootstrap::StopOrder meant_by(bootstrap::StopOrder order);
  static bootstrap::StopOrder stop_by_signal();
  // It takes that one's place on all machines, since its code comes first.
  static constexpr int kUnsaved = 74;  // EX_IOERR
  static bootstrap::StopOrder unsaved_stop(int status);

 private:
  bool have_earlier_leases_ended(const FencedAttempt& fenced) const;
  void judge(const PlaceFacts::Prepared& prepared);
  std::string loss(std::span<const NodeId> dead) const;

  const HeldPlace& launcher_;
  Holders holders_;
  RankLease lease_{launcher_};
  const Time opened_at_ = launcher_.now;  // It had left any earlier attempt by then.
  Time claimed_at_;
  std::ptrdiff_t machines_with_ranks_ = 0;
  std::size_t ticks_preparing_ = 0;
  std::size_t ticks_since_failure_ = 0;
};

}  // namespace gridcast::launch
