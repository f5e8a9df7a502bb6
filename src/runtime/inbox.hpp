// Notices on their way from a library thread to the program's own.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "engine/commands.hpp"

namespace gridcast::runtime {

class Inbox {
 public:
  void put(engine::Notice notice);
  std::optional<engine::Notice> take(Time latest);

  bool empty() const { return empty_; }

 private:
  std::mutex mutex_;
  std::condition_variable filled_;
  std::deque<engine::Notice> notices_;
  std::atomic<bool> empty_ = true;  // So that the question at every wake-up takes no lock.
};

}  // namespace gridcast::runtime
