// A *pause* is a named run's stop at a checkpoint. It ends each `resume` that the attempt has heard
// of, and no later one. So it is no state of the run, but a list of *lives*: NamedRun::life.
//
// Messages: the `order` and `named.life` in each launcher's status, and `paused` in a DiskReport.
//
// 1. A launcher that has the ranks' order is paused. It waits until all in reach have that too.
// 2. It writes on its disk the lives that it does not know to have the order. Those are the
//    standbys, and the machines that are away. Only then does it exit with 75.
// 3. A `resume` is paused too once it finds its life on its disk, in another's report, or in a
//    letter (end_letter.hpp), unless it has been of a later attempt. It then kills its ranks,
//    and lists nobody: the lives that it hears of now may be new ones.
// 4. A later `resume` does not enter an attempt that a disk shows to be paused, or end with a few
//    launchers that have slept through that.
// 5. The next attempt that is won removes the list.
//
// Invariant (tests/model/disks.pml): the disks that confirmed the checkpoint are a majority, and so
// are those that win an attempt. So no attempt is won by listed lives alone.
#pragma once

#include "launch/host/held_place.hpp"

namespace gridcast::launch {

// Step 3. Each returns NamedRun::is_paused.
bool find_pause(NamedRun& named, const DiskReport& disk);
bool find_pause(const HeldPlace& launcher);

bool shows_pause_of(const DiskReport& disk, std::uint64_t attempt);

class RunPause {
 public:
  explicit RunPause(const HeldPlace& launcher) : launcher_(launcher), disk_(launcher.disk) {}

  void listen();  // Once a tick, in any state.
  // Steps 1 and 2, once a tick in an attempt that has started its ranks.
  void tick();
  bool is_recording() const { return has_order_ && step_ != Step::over; }

 private:
  enum class Step : std::uint8_t { waiting, writing, over };

  bool is_any_in_reach_untold() const;
  void note_lives();
  std::set<std::uint64_t> untold_lives() const;

  const HeldPlace& launcher_;
  DiskWatch& disk_;
  bool has_order_ = false;
  // As of the order, or of a sleep before that. Any later life is a new `resume`.
  std::vector<std::uint64_t> lives_;
  Step step_ = Step::waiting;
  std::size_t ticks_ = 0;
};

}  // namespace gridcast::launch
