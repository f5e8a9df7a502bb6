// A condition variable that a signal handler may throw out of. glibc's would go on counting the
// thread as waiting, and the next notification would wait for it for ever.
#pragma once

#include <semaphore.h>

#include <mutex>

#include "base/time.hpp"

namespace gridcast::client {

// Both are called with the same mutex held.
class WaitList {
 public:
  // Returns false if `latest` has come. It may return true with no notification.
  bool wait_until(std::unique_lock<std::mutex>& lock, Time latest);
  void notify_all();

 private:
  struct Waiter;
  Waiter* first_ = nullptr;
};

}  // namespace gridcast::client
