// A thread that shares a core with n others may wait n times as long as it has just run. Where
// hundreds of nodes plan on one core, a few milliseconds of a node's own work would silence it for
// seconds. So a thread that turns out to have long work is given a tenth of the usual share. That
// cannot be undone without privilege, and short work would only be delayed by it.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <ctime>

#include "base/time.hpp"

namespace gridcast::os {

class LongWorkGivesWay {
 public:
  // Of CPU, for one piece of work.
  static constexpr Duration kLong = std::chrono::milliseconds(25);

  // These two are for the thread that works.
  void begin();
  void end() { long_from_ = Duration::max(); }
  // For one other thread at a time, now and then.
  void check();

 private:
  pid_t thread_ = 0;
  clockid_t clock_{};
  std::atomic<Duration> long_from_ = Duration::max();  // On that clock.
  bool has_given_way_ = false;
};

}  // namespace gridcast::os
