// How a rank's threads wait for its node. Whichever of them is waiting reads for all, and lets go
// of the session's lock meanwhile.
#pragma once

#include <algorithm>

#include "client/standing.hpp"
#include "client/wait_list.hpp"

namespace gridcast::client {

class NoticeReader {
 public:
  using Lock = ProcessMutex::Lock;

  // `on_notice` gets all but the node's counters, in order and under the lock.
  NoticeReader(Endpoint& endpoint, const Standing& standing,
               std::function<void(engine::Notice&&)> on_notice)
      : endpoint_(endpoint), standing_(standing), on_notice_(std::move(on_notice)) {}

  // Returns whether `done` came true. Once the node has ended, nothing more can.
  template <class Done>
  bool wait_until(Lock& lock, std::optional<Duration> timeout, Done done);
  void hear_outcomes_so_far(Lock& lock);
  bool is_reading() const { return receiving_; }  // Some thread is.
  // Those that came while no thread was in the library. It costs next to nothing if there are none.
  void hear_waiting_notices(Lock& lock);
  // For a thread that has itself ended a call, for which another may be waiting.
  void wake_waiters();

  // A node that runs always answers this question. Returns its number.
  std::uint64_t ask_for_counts();
  bool is_answered(std::uint64_t question) const { return counts_heard_ >= question; }
  void catch_up(Lock& lock);  // Asks it, and waits.
  const engine::NodeCounters& latest_counts() const { return latest_counts_; }

 private:
  std::optional<engine::Notice> receive(Lock& lock, std::optional<Duration> timeout);
  // A notice cannot be had twice. So if memory runs out here, the rank dies: the others can go on
  // after a death, but not with a rank that has lost an outcome.
  void hear(engine::Notice&& notice) noexcept;

  Endpoint& endpoint_;
  const Standing& standing_;
  const std::function<void(engine::Notice&&)> on_notice_;
  WaitList news_;
  bool receiving_ = false;
  std::uint64_t notices_heard_ = 0;
  std::uint64_t counts_asked_ = 0;
  std::uint64_t counts_heard_ = 0;
  engine::NodeCounters latest_counts_;
};

template <class Done>
bool NoticeReader::wait_until(Lock& lock, std::optional<Duration> timeout, Done done) {
  constexpr Duration kLongest = Duration::max() / 2;  // So that no clock overflows.
  const Time until =
      timeout ? std::chrono::steady_clock::now() + std::min(*timeout, kLongest) : kNever;
  while (!done() && !standing_.ended) {
    if (timeout) timeout = std::max(Duration{}, until - std::chrono::steady_clock::now());
    if (!receiving_) {
      std::optional<engine::Notice> notice = receive(lock, timeout);
      if (!notice) break;
      hear(std::move(*notice));
    } else if (!news_.wait_until(lock, until)) {
      break;
    }
  }
  return done();
}

}  // namespace gridcast::client
