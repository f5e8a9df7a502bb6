// How far a process's script has come through programs that end with finish().
#pragma once

#include <compare>
#include <tuple>

namespace gridcast::bootstrap {

// It rises as a finish() succeeds, and again as the next join() begins. So the highest of a job's
// counts says whether the job's last program has finished.
struct FinishCount {
  int steps = 0;

  bool has_finished() const { return steps % 2 == 1; }
  FinishCount after_finish() const { return {steps | 1}; }
  FinishCount after_join() const { return {steps + steps % 2}; }
  auto operator<=>(const FinishCount&) const = default;
  auto fields() { return std::tie(steps); }
};

}  // namespace gridcast::bootstrap
