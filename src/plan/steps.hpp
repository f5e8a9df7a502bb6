// The measure of planning's work. A step is about what a search spends on one link. Members must
// all plan alike, so whatever limits their work counts steps, and never time.
#pragma once

#include <algorithm>
#include <cstdint>

namespace gridcast::plan {

// All that this thread has ever taken. Only a difference means anything, and a plan may depend only
// on a difference across work that uses no cache, since each member's caches have their own past.
std::uint64_t steps_taken();
void take_steps(std::uint64_t steps);

// For one search for better routes, which must then make do with plain ones. It may not span a use
// of PlanContext::layout(), which is a cache.
class StepBudget {
 public:
  static constexpr std::uint64_t kStepsForEachNode = 512;
  static constexpr std::size_t kLeastNodes = 256;  // A small grid can afford more.

  explicit StepBudget(std::size_t nodes)
      : spent_at_(steps_taken() + kStepsForEachNode * std::max(nodes, kLeastNodes)) {}
  bool is_spent() const { return steps_taken() >= spent_at_; }

 private:
  std::uint64_t spent_at_;
};

}  // namespace gridcast::plan
