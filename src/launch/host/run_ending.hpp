// Records that a named run has finished, or was stopped for good.
//
// Messages: `is_ending`, `has_ended` and the `disk` in each launcher's AttemptStatus.
//
// 1. A launcher that learns of the end reads its disk afresh, and reports it.
// 2. It writes the run's record with that state. For a stop, it first waits until those reports are
//    a majority of the disks, or another has written it. So a stop behind a cut stops only the
//    machines there, and leaves nothing that would end the run later.
// 3. It stays until all in reach have written theirs. The end counts as recorded once a majority
//    of the disks have it.
// 4. A stop is given up after some seconds. A finish is tried until it is recorded, by one launcher
//    after another if need be, since the run would otherwise begin again after a success.
// 5. A finish is marked as provisional on each disk, until its launcher knows that it is recorded.
//    A later launcher that finds it only with that mark goes on from step 1.
//
// Invariant (tests/model/disks.pml): no attempt is won once an ending is on a majority of the
// disks. One that is on fewer may be found or not, and the first attempt that is won settles that.
#pragma once

#include "launch/host/founders.hpp"

namespace gridcast::launch {

class RunEnding {
 public:
  // With no `attempt` it uses the newest claim in reach, and with no `run` that disk's.
  RunEnding(const HeldPlace& launcher, std::uint64_t run, storage::AttemptId attempt,
            storage::RunState state, bool is_recorded_elsewhere);

  // With `must_end`, this launcher gives even a finish up after some seconds.
  void tick(bool must_end);
  Duration elapsed() const { return kTick * ticks_; }
  // Machines that never heard of a finish may have begun the next attempt, which then settles it.
  bool is_overtaken() const;
  bool is_over() const { return step_ == Step::over; }
  void note_if_recorded();  // Each tick does that too, until it is over.

 private:
  enum class Step : std::uint8_t { beginning, reading, writing, waiting, over };

  bool may_write();
  bool has_written(const LauncherStatus& status) const;
  bool is_on_a_majority() const;

  const HeldPlace& launcher_;
  DiskWatch& disk_;
  std::uint64_t run_;
  storage::AttemptId attempt_;
  const storage::RunState state_;
  Step step_ = Step::beginning;
  std::size_t ticks_ = 0;
  bool has_confirmed_ = false;
};

}  // namespace gridcast::launch
