// Runs tasks in order on a thread of its own, which starts with the first of them.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

namespace gridcast::os {

// For one caller at a time.
class Worker {
 public:
  explicit Worker(const char* name) : name_(name) {}
  // Waits for all tasks.
  ~Worker();

  // For tasks that must never hold up their caller. Throws std::system_error if there is no thread.
  void start();
  void post(std::function<void()> task);
  // Whether every task has returned.
  bool idle();

 private:
  void work();

  const char* name_;
  std::mutex mutex_;
  std::condition_variable news_;
  std::deque<std::function<void()>> tasks_;  // The first stays here while it runs.
  bool closing_ = false;
  std::thread thread_;
};

}  // namespace gridcast::os
