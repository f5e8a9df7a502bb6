// Waiting in Gridcast without starving the host.
//
// The hosts move data only inside their own calls, and another rank may be waiting for this one to
// receive, or to send. So a rank that waits in Gridcast keeps polling the host.
#pragma once

#include <cfenv>
#include <chrono>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

#include "gridcast/gridcast.hpp"

namespace gridcast::mpi {

// Lets the host move what it can.
void poll_host();

// Work that other threads hand to a waiting one, since only that one may call MPI or the program.
class Errands {
 public:
  Errands() { std::fegetenv(&waiters_arithmetic_); }

  // Returns once `errand` has run on the thread that made this, or it is known that it never will.
  void run(const std::function<void()>& errand);
  // Only that thread calls these.
  void serve();
  void close();

 private:
  std::thread::id waiter_ = std::this_thread::get_id();
  std::fenv_t waiters_arithmetic_{};
  std::mutex mutex_;
  std::deque<std::packaged_task<void()>> waiting_;
  bool closed_ = false;
};

// Calls `wait_for(pause)` until it gives something, and the host in between. The pause is about
// what a message takes between machines. Without one, the spinning thread would leave the node's
// work to the progress thread, and compete with it for a core.
template <class WaitFor>
auto wait_beside_host(WaitFor wait_for) {
  constexpr std::chrono::microseconds kPause(50);
  for (;; poll_host()) {
    if (auto result = wait_for(kPause)) return std::move(*result);
  }
}

// Runs one collective, and the errands that come meanwhile.
Outcome outcome_of(Communicator& communicator, Call call, Errands* errands = nullptr);

// Returns once `future` is ready.
template <class Future>
void await(const Future& future) {
  wait_beside_host([&](auto pause) {
    return future.wait_for(pause) == std::future_status::ready ? std::optional(true) : std::nullopt;
  });
}

}  // namespace gridcast::mpi
