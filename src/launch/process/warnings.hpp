// SIGUSR1 and SIGUSR2, with which a scheduler warns a job. They belong to the process: a command
// makes one launcher after another, and a warning that comes between two must not be lost.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <vector>

namespace gridcast::launch {

// From now until the process ends, neither signal ends it. It may be called again.
void catch_warnings();
std::vector<int> warnings_since_last_call();

// The warning of tools/gridcast-resume.sbatch, which is a file that appears in a shared folder. So
// it reaches only launchers. A thread looks for it, since that folder may hang.
class WrittenWarning {
 public:
  explicit WrittenWarning(const std::filesystem::path& folder);
  bool take() { return has_come_->exchange(false); }  // It is true once.

 private:
  std::shared_ptr<std::atomic<bool>> has_come_ = std::make_shared<std::atomic<bool>>(false);
};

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
