// Every way to the node passes through this mutex, so refusing it shuts them all. It is refused to
//
// - a forked child, which has a copy of the rank's objects but none of its threads, and in which
//   any lock may have been held at the fork;
// - a thread that called exit() from inside the library, as a signal handler does. The code that it
//   interrupted never goes on, and may hold the lock or be halfway through a change.
//
// Whatever either did with the rank's objects could corrupt the job or hang.
#pragma once

#include <unistd.h>

#include <atomic>
#include <mutex>
#include <stdexcept>

#include "os/forks.hpp"
#include "os/library_thread.hpp"

namespace gridcast::client {

class ProcessMutex {
  // Counts this thread as inside, from before it takes a lock until after it has let go for good.
  struct Entry {
    Entry() { add_entries(1); }
    Entry(const Entry&) = delete;
    ~Entry() { add_entries(-1); }

    // The standard library multiplies floats to grow a path or a table, which the program may trap.
    os::StandardArithmetic arithmetic;
  };

 public:
  // Throws std::invalid_argument if the mutex is refused.
  class Lock : private Entry, public std::unique_lock<std::mutex> {
   public:
    explicit Lock(ProcessMutex& mutex) : unique_lock(mutex.own()) {}
  };

  // A child of vfork() comes here only by calling exit(), and only the kernel can tell it apart.
  bool inherited() const { return (exit_has_begun_ ? ::getpid() : os::process_id()) != owner_; }
  static bool interrupted() { return interrupted_; }
  bool refused() const { return interrupted() || inherited(); }

  // exit() has begun on this thread. Returns interrupted().
  static bool note_exit() {
    exit_has_begun_ = true;
    return interrupted_ = entries_ > 0;
  }

 private:
  // Atomic only for the sake of this thread's signal handlers.
  static void add_entries(int change) {
    entries_.store(entries_.load(std::memory_order_relaxed) + change, std::memory_order_relaxed);
  }

  std::mutex& own() {
    if (!refused()) return mutex_;
    throw std::invalid_argument(
        inherited() ? "a forked child cannot use its parent's communicators: only the process that "
                      "joined is the rank"
                    : "exit() has interrupted a call on this thread, so the rank has died");
  }

  static inline thread_local std::atomic<int> entries_ = 0;
  static inline thread_local bool interrupted_ = false;
  static inline std::atomic<bool> exit_has_begun_ = false;
  const pid_t owner_ = ::getpid();
  std::mutex mutex_;
};

}  // namespace gridcast::client
