// Has the launchers agree that a job can never go on. majority_check.hpp says when that is.
//
// Messages, all fields of LauncherStatus: `any_ended` has every launcher ask its own nodes,
// `census` is what it found, and `stranded` is the verdict, which any launcher may reach and all
// repeat.
//
// Invariant: the nodes of a machine that is out of reach count as well, so a cut ends no job.
#pragma once

#include "launch/faults/fault_schedule.hpp"
#include "launch/process/majority_check.hpp"

namespace gridcast::launch {

class StrandedWatch {
 public:
  struct Verdict {
    std::string why;
    bool had_finished = false;  // As in Ending.
  };

  StrandedWatch(const LauncherContext& launcher, const FaultSchedule& faults,
                const config::Key& key);

  void name_run(RunId run) { census_.name_run(run); }
  std::optional<Verdict> tick();

 private:
  bool takes_reruns() const;
  bool expects_restarts() const;
  std::size_t fewest_to_begin(bool has_incomplete_node) const;
  bool may_begin_afresh(const NodeCount& count);
  void take_census();
  void watch_spares();
  Verdict explain(const NodeCount& count) const;

  const LauncherContext& launcher_;
  const FaultSchedule& faults_;
  MajorityCheck census_;
  std::size_t ticks_ = 0;
  Time out_of_spares_since_ = kNever;
  Epoch told_of_half_{};         // The map.
  Epoch last_without_voters_{};  // Likewise.
};

}  // namespace gridcast::launch
