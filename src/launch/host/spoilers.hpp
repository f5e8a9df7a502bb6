// Which machines have spoilt a named run's last attempts. The first map needs every founder, so one
// that cannot start its ranks costs the whole attempt, where later it would cost only its own
// nodes.
//
// Messages: `cannot_start` and `spoilers` in each launcher's AttemptStatus.
//
// 1. After an attempt with no first map, each launcher blames the founders whose ranks ended or
//    never came to join(), while others' did. One that has vanished is blamed the second time.
// 2. Whoever is blamed by any is no founder of the next, if the rest can begin alone. It may join.
// 3. A first map clears all blame.
// 4. An attempt that may be the last one leaves nobody out, so that all give up together.
#pragma once

#include "launch/host/held_place.hpp"

namespace gridcast::launch {

class SpoilerWatch {
 public:
  explicit SpoilerWatch(const HeldPlace& launcher);

  void tick();            // From when the launcher is of an attempt.
  void conclude() const;  // As the launcher ends.

 private:
  bool is_past_start_timeout() const;

  const HeldPlace& launcher_;
  std::set<std::size_t> seen_joining_;  // These two are machines.
  std::set<std::size_t> vanished_;
  std::optional<Time> began_;
};

// Sets of machines have a flag for each.
std::vector<bool> without_spoilers(const HeldPlace& launcher, std::vector<bool> machines);

}  // namespace gridcast::launch
