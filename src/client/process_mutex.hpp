// A forked child has a copy of the rank's objects, but none of its threads, and any lock may have
// been held at the fork. Whatever the child did with them could corrupt the job or hang. Every way
// to the node passes through this mutex, so refusing it to a child shuts them all.
#pragma once

#include <unistd.h>

#include <mutex>
#include <stdexcept>

namespace gridcast::client {

class ProcessMutex {
 public:
  // Throws std::invalid_argument in any process but the one that made the mutex.
  class Lock : public std::unique_lock<std::mutex> {
   public:
    explicit Lock(ProcessMutex& mutex) : unique_lock(mutex.own()) {}
  };

  bool inherited() const { return ::getpid() != owner_; }

 private:
  std::mutex& own() {
    if (!inherited()) return mutex_;
    throw std::invalid_argument(
        "a forked child cannot use its parent's communicators: only the process that joined is the "
        "rank");
  }

  const pid_t owner_ = ::getpid();
  std::mutex mutex_;
};

}  // namespace gridcast::client
