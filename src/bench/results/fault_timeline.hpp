// What was done to the job and how its map changed, on this machine's clock. From these follow the
// recoveries, their causes and who was evicted.
#pragma once

#include "bench/results/result.hpp"
#include "grid/timeouts.hpp"

namespace gridcast::bench {

class FaultTimeline {
 public:
  explicit FaultTimeline(const Timeouts& timeouts) : timeouts_(timeouts) {}

  void struck(InjectedFault strike);
  void installed(Epoch epoch, Interval when) { installs_[epoch].cover(when); }
  // A map left the node out, at some time before `by`.
  void left(NodeId node, Time by) { departures_.emplace_back(node, by); }
  // The node gave up its ranks in a save, at some time before `by`, and after that map.
  void moved(NodeId node, Epoch after, Time by) { moves_.try_emplace({node, after}, by); }
  // In the order of the parts.
  void timed(std::uint32_t timestep, Interval when) { parts_.push_back({timestep, when}); }

  // Also charges to each timestep the recoveries that ran while its clock was stopped.
  void conclude(Result& result, bool may_replay = false) const;

 private:
  struct TimedPart {
    std::uint32_t timestep = 0;
    Interval when;
  };

  std::vector<Time> moments_of_effect(const InjectedFault& strike) const;
  const InjectedFault* cause_by_link(const std::vector<MapInUse>& maps, Epoch epoch,
                                     Time map) const;
  const InjectedFault* cause_of(Time previous_map, Time map) const;
  std::uint32_t timestep_charged_for(Time moment) const;
  Time timed_again_after(Time moment) const;
  std::set<NodeId> evicted() const;
  void charge(std::vector<Interval> stalls, Result& result) const;

  Timeouts timeouts_;
  std::vector<InjectedFault> strikes_;
  std::map<Epoch, Interval> installs_;
  std::vector<std::pair<NodeId, Time>> departures_;
  std::map<std::pair<NodeId, Epoch>, Time> moves_;
  std::vector<TimedPart> parts_;
};

}  // namespace gridcast::bench
