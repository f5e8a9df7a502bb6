// What a thread knows while it wakes nodes beside other threads. See parallel_wakes.hpp.
#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "base/time.hpp"
#include "base/working_set.hpp"
#include "grid/shape.hpp"

namespace gridcast::sim {

// A wake-up's place in the order that one thread would follow.
struct WakeTurn {
  Time time;
  NodeId node{};
  auto operator<=>(const WakeTurn&) const = default;
};

// The working set of the node that wakes next is fetched in parts, while the present one works.
class NextWorkingSet {
 public:
  void expect(const base::WorkingSet& set) {
    set_ = &set;
    parts_left_ = kParts;
  }
  void fetch_part() {
    if (parts_left_ > 0) set_->prefetch(--parts_left_, kParts);
  }
  void fetch_rest() {
    while (parts_left_ > 0) fetch_part();
  }

 private:
  static constexpr std::size_t kParts = 8;

  const base::WorkingSet* set_ = nullptr;
  std::size_t parts_left_ = 0;
};

// What a wake-up may not do beside others. One thread does it later, in that wake-up's turn.
using PutOff = std::vector<std::function<void()>>;

struct WakeThread {
  // Null on a thread that has the simulation to itself.
  static constinit inline thread_local WakeThread* present = nullptr;

  // As Clock::set_alarm(), for the node that is awake, or for a time beyond the window.
  void set_alarm(NodeId node, Time time) {
    if (node == turn.node) {
      own_alarm = std::min(own_alarm, time);
      return;
    }
    Time known = alarms[index(node)].load(std::memory_order_relaxed);
    while (time < known && !alarms[index(node)].compare_exchange_weak(known, time)) {
    }
    soonest = std::min(soonest, time);
  }

  std::atomic<Time>* alarms = nullptr;  // By node. That of one which is awake stays as it was.
  WakeTurn turn;
  Time window_end;
  Time own_alarm;
  Time soonest;  // Of the alarms beyond the window that this thread has seen or set.
  PutOff put_off;
  NextWorkingSet next_set;
};

}  // namespace gridcast::sim
