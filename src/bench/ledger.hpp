// Folds the tallies of parts into a result, and keeps only the recent ones whole.
#pragma once

#include <functional>

#include "bench/bound.hpp"
#include "bench/chronicle.hpp"

namespace gridcast::bench {

// Told of each part once it is settled, with its timestep so far.
using Progress = std::function<void(PartNumber, const TimestepResult&)>;

class Ledger {
 public:
  Ledger(const Workload& workload, const Script& script, std::size_t machine, Chronicle& chronicle,
         Progress progress);

  void add(PartNumber number, PartTally tally, Time now);
  // Whether every rank that was left has reported the last part.
  bool complete() const { return settled_ == script_.length(); }
  // Whether any rank has.
  bool reached_the_end() const { return closed_ == script_.length(); }
  PartNumber parts_closed() const { return closed_; }
  // As of the last settled part.
  const Map& map() const { return map_; }
  // Settles what it can. A timestep that was not finished is left out.
  Result conclude();

 private:
  struct Entry {
    PartTally tally;
    Time last_heard{};
  };

  void settle_through(PartNumber last);
  void settle(PartNumber number, const Entry& entry);
  TimestepResult& timestep_of(PartNumber number, Time began);
  Interval place_in_time(const Entry& entry);
  void enter_returns(PartNumber number, const PartTally& tally, TimestepResult& timestep);
  void enter_departures(const Entry& entry);
  void enter_bad_links(const PartTally& tally, std::uint32_t timestep);
  void enter_map(const PartTally& tally, TimestepResult& timestep);
  void retire_oldest();

  const Workload& workload_;
  const Script& script_;
  std::size_t machine_;
  Chronicle& chronicle_;
  Progress progress_;
  Map map_;
  Bound bound_;
  std::map<PartNumber, Entry> entries_;
  PartNumber settled_ = 0;  // All parts before these.
  PartNumber closed_ = 0;
  std::size_t settled_returns_ = 0;
  std::uint64_t failures_carried_ = 0;  // From between two parts to the next one.
  Result result_;
};

}  // namespace gridcast::bench
