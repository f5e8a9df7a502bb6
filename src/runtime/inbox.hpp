// Notices on their way from a library thread to the program's own.
//
// The node needs the lock, so no signal handler may run on a thread that holds it. That rules out a
// condition variable, whose waiters take the lock with their signals open.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "engine/commands.hpp"
#include "os/bell.hpp"

namespace gridcast::runtime {

class Inbox {
 public:
  Inbox() { ::sem_init(&waiting_, 0, 0); }
  Inbox(const Inbox&) = delete;
  ~Inbox() { ::sem_destroy(&waiting_); }

  // The caller's signals must be blocked.
  void put(engine::Notice notice);
  std::optional<engine::Notice> take(Time latest);

  // For a thread that waits for other things too. Null for none.
  void also_ring(os::Bell* bell) { bell_ = bell; }

  bool empty() const { return empty_; }
  std::uint64_t count() const { return count_; }  // Of all that were ever put in.

 private:
  bool claim_one(Time latest);

  std::mutex mutex_;
  sem_t waiting_{};
  std::deque<engine::Notice> notices_;
  std::atomic<bool> empty_ = true;  // So that the question at every wake-up takes no lock.
  std::atomic<std::uint64_t> count_ = 0;
  std::atomic<os::Bell*> bell_ = nullptr;
};

}  // namespace gridcast::runtime
