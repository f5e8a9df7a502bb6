// Lets other threads of this process see whether one runs.
#pragma once

#include <sys/types.h>

#include <chrono>

namespace gridcast::os {

// Of the thread that made it, which must outlive its uses.
class ThreadWatch {
 public:
  ThreadWatch();

  std::chrono::nanoseconds cpu_time() const;
  // Whether it waits for something other than a core or a page. Without /proc, it may be assumed
  // to.
  bool is_asleep() const;

 private:
  pid_t id_;
  clockid_t clock_{};
};

}  // namespace gridcast::os
