// SIGUSR1 and SIGUSR2, with which a scheduler warns a job. They belong to the process: a command
// makes one launcher after another, and a warning that comes between two must not be lost.
#pragma once

#include <vector>

namespace gridcast::launch {

// From now until the process ends, neither signal ends it. It may be called again.
void catch_warnings();
std::vector<int> warnings_since_last_call();

// SIGINT, SIGTERM and SIGHUP. None is lost: one that nobody has taken ends the process.
class CaughtInterruptions {
 public:
  CaughtInterruptions();
  CaughtInterruptions(const CaughtInterruptions&) = delete;
  CaughtInterruptions& operator=(const CaughtInterruptions&) = delete;
  ~CaughtInterruptions();

  std::vector<int> since_last_call() const;
  void release() const;  // Any that come later end the process at once.

 private:
  std::vector<int> kinds_;
};

}  // namespace gridcast::launch
