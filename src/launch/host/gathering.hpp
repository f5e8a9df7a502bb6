// How a launcher comes to be of a run: it founds one with all the others, or names one.
//
// Founders gossip their LauncherStatus, which holds a `life`, random for each launcher process:
//
// 1. A founder keeps to the first life that it hears of on each machine, and takes nothing from one
//    that has heard of another (GossipLog::is_of_this_gathering).
// 2. Once it has heard of every machine, and all have its Identity and have looked at their
//    checkpoints' folders, it says `has_met_all`.
// 3. Once all have said so, or a peer shows that it has heard so, the run has begun. Its name is
//    made from the lives, so every founder works out the same one and no machine is special.
// 4. Until then, a founder gives up if any that it has heard of gives up, ends or is replaced.
//
// A launcher with --rejoin gossips with no founder. Its Introduction names the run, and any
// launcher of that run answers with an Invitation, or with a Refusal if the run is being stopped or
// the machine had another Identity.
//
// Invariants:
//
// - A founder enters no run but the one that its own life went into. One that rejoins enters no run
//   but the one that it named. So neither timing, nor a file, nor a missed stop can mix two jobs.
// - Every founder of a run had heard of all the others. So one that gave up is never stood in for
//   by its script's next command, in the eyes of any that had met it.
#pragma once

#include "launch/host/held_place.hpp"

namespace gridcast::launch {

class Gathering {
 public:
  explicit Gathering(const HeldPlace& launcher) : launcher_(launcher) {}

  StartVerdict tick();

 private:
  void look_at_disk() const;
  void seat_ranks_at_their_disks() const;
  StartVerdict found();
  StartVerdict rejoin() const;
  bool is_out_of_patience() const;
  std::string absence() const;

  const HeldPlace& launcher_;
  Time give_up_at_ = launcher_.now + launcher_.job.cluster.patience;
  std::size_t ticks_ = 0;
};

}  // namespace gridcast::launch
