// Wakes the threads that sleep on it, in any process that maps it. Ringing takes no lock, and costs
// a system call only if somebody may be asleep.
//
//   sleeper: ticket = arm(), look for news, and if there is none sleep(ticket)
//   ringer:  publish the news, and ring()
#pragma once

#include <atomic>
#include <cstdint>

#include "base/time.hpp"

namespace gridcast::os {

class Bell {
 public:
  std::uint32_t arm() {
    std::uint32_t before = state_.load(std::memory_order_relaxed);
    while (!state_.compare_exchange_weak(before, (before | kArmed) + kStep)) {
    }
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return (before | kArmed) + kStep;
  }
  // For a bell's only sleeper, which will look for news without being rung.
  void disarm() {
    if (is_armed()) state_.fetch_and(~kArmed);
  }
  // Whether it has been rung or disarmed since arm() gave this.
  bool has_changed(std::uint32_t ticket) const { return state_ != ticket; }
  // Returns at `latest`, or once it has rung since arm(), or sooner.
  void sleep(std::uint32_t ticket, Time latest);

  void ring() {
    ring_by([this] { wake_all(); });
  }
  // For a sleeper that waits elsewhere, as in a poller.
  //
  // The bell is disarmed only after the wake, and only if nobody has armed it again. So a ringer
  // that is stopped halfway keeps no other from getting through.
  template <class Wake>
  void ring_by(Wake wake) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (!is_armed()) return;
    std::uint32_t rung = state_.fetch_add(kStep) + kStep;
    wake();
    state_.compare_exchange_strong(rung, rung & ~kArmed);
  }

 private:
  static constexpr std::uint32_t kArmed = 1;
  static constexpr std::uint32_t kStep = 2;  // The other bits count each arming and ringing.

  bool is_armed() const { return (state_.load(std::memory_order_relaxed) & kArmed) != 0; }
  void wake_all();

  std::atomic<std::uint32_t> state_ = 0;
};

}  // namespace gridcast::os
