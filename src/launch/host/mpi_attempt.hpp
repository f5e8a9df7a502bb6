// What a host decides in a job with --mpi, whose program can outlive no death and saves for itself.
//
// Messages: the `progress` in each launcher's AttemptStatus, and stop orders.
//
// 1. Before a named run's attempt starts any rank, the machine that is to have rank 0 runs the
//    command of --prepare. The other founders wait for the step that it prints. If the last attempt
//    may still be whole on other machines, all first wait until those have read the new claim.
// 2. That step shows whether the last attempt was in vain. A run that keeps failing without
//    gaining a step is given up here, and not while it seeks.
// 3. An MPI program learns its rank before it joins. So the launchers seat all ranks, as the first
//    map would, and that map follows them.
// 4. The loss of a node that has ranks ends the attempt, and the other ranks get no grace period.
// 5. A request to stop at a checkpoint is an order at once. The ranks then get the stop signal.
//    Only their exit codes show whether they have saved.
#pragma once

#include "launch/host/held_place.hpp"

namespace gridcast::launch {

// In place of the default of --give-up-after. A majority would not have waited for ranks either.
inline constexpr Duration kMpiGivesUpAfter = std::chrono::seconds(1);

// In each tick of a named run's launcher.
void hear_progress(const HeldPlace& launcher);

class MpiAttempt {
 public:
  explicit MpiAttempt(const HeldPlace& launcher) : launcher_(launcher) {}

  void seat_ranks();
  // From then on. It has begun once the ranks may start.
  StartVerdict prepare();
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
  bool may_have_a_rival() const;
  void judge(const PlaceFacts::Prepared& prepared);
  std::string loss(std::span<const NodeId> dead) const;

  const HeldPlace& launcher_;
  Holders holders_;
  std::size_t ticks_for_rival_ = 0;
  std::size_t ticks_preparing_ = 0;
  std::size_t ticks_since_failure_ = 0;
};

}  // namespace gridcast::launch
