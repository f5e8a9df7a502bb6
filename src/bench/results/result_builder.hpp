// Folds the tallies of parts into a result, and keeps only the recent ones whole.
#pragma once

#include <functional>

#include "bench/results/fault_timeline.hpp"
#include "workload/bound.hpp"

namespace gridcast::bench {

// Told of each part once it is settled, with its timestep so far.
using ProgressCallback = std::function<void(workload::PartNumber, const TimestepResult&)>;

class ResultBuilder {
 public:
  ResultBuilder(const workload::Workload& workload, const workload::Script& script,
                std::size_t machine, FaultTimeline& timeline, ProgressCallback progress);

  // The parts before this were an earlier job's.
  void resume_at(workload::PartNumber first);
  void add(PartKey key, PartTotals totals, Time now);
  // Whether every rank that was left has reported the last part.
  bool complete() const { return first_undone_ == script_.length(); }
  // Whether any rank has.
  bool reached_the_end() const { return closed_ == script_.length(); }
  workload::PartNumber parts_closed() const { return closed_; }
  // As of the last settled part.
  const Map& map() const { return map_; }
  // Settles what it can. A timestep that was not finished is left out.
  Result conclude();

 private:
  struct Entry {
    PartTotals totals;
    Time last_heard{};
  };

  void settle_through(PartKey last);
  void settle(workload::PartNumber number, const Entry& entry);
  void settle_lost(workload::PartNumber number, const Entry& entry);
  void compare_with_first_time(workload::PartNumber number, const PartTotals& totals);
  TimestepResult& timestep_of(workload::PartNumber number, Time began);
  Interval place_in_time(const Entry& entry);
  void enter_returns(workload::PartNumber number, const PartTotals& totals,
                     TimestepResult& timestep);
  void enter_departures(const Entry& entry, const Map& before);
  void enter_bad_links(const PartTotals& totals, std::uint32_t timestep);
  void enter_map(const PartTotals& totals, TimestepResult& timestep);
  void retire_oldest();

  const workload::Workload& workload_;
  const workload::Script& script_;
  std::size_t machine_;
  FaultTimeline& timeline_;
  ProgressCallback progress_;
  Map map_;
  workload::Bound bound_;
  std::map<PartKey, Entry> entries_;
  PartKey settled_;                        // All before this.
  workload::PartNumber first_undone_ = 0;  // Among those.
  // One more than the furthest part that any rank has done.
  workload::PartNumber closed_ = 0;
  std::size_t settled_returns_ = 0;
  std::uint64_t failures_carried_ = 0;  // From between two parts to the next one.
  Result result_;
};

}  // namespace gridcast::bench
