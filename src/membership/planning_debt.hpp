// Every map has every node plan again, which may take far longer than agreeing on it did. So a
// change that is only a matter of speed interrupts a collective only once the map has been of use
// for as long as it was planned for. Changes that come meanwhile then share one map.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace gridcast::membership {

class PlanningDebt {
 public:
  // Whether a call is waiting for its plan from now on.
  void note(bool awaits_plan, Time now) {
    const Duration passed = now - std::exchange(noted_at_, now);
    debt_ = std::max(awaits_plan_ ? debt_ + passed : debt_ - passed, Duration());
    awaits_plan_ = awaits_plan;
  }
  bool is_paid() const { return !awaits_plan_ && debt_ == Duration(); }

 private:
  Duration debt_{};
  Time noted_at_;
  bool awaits_plan_ = false;
};

}  // namespace gridcast::membership
