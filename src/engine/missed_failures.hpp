// The failures of calls that some rank here has yet to make. It is owed each of them, however long
// it sleeps, so no bound can be set. But they take little room: equal ones are kept once.
#pragma once

#include "engine/recovery_report.hpp"

namespace gridcast::engine {

class MissedFailures {
 public:
  // Numbers follow each other, since no call succeeds without every rank. Only an era's end leaves
  // a gap.
  void add(Sequence sequence, const Failure& failure);
  bool has(Sequence sequence) const;
  const Failure& at(Sequence sequence) const;
  void forget_before(Sequence sequence);

 private:
  // A page is freed as a whole, once all ranks are past it.
  static constexpr std::size_t kMostRuns = 1024;

  // Of equal failures.
  struct Run {
    std::uint32_t end = 0;  // After its last, counted from the page's first.
    std::uint32_t kind = 0;
  };
  struct Page {
    std::vector<Failure> kinds;
    std::vector<Run> runs;
  };

  std::map<Sequence, Page> pages_;  // By their first numbers.
};

}  // namespace gridcast::engine
