// Does a node's planning beside it (see engine/planned.hpp).
//
// Where CPU is scarce this thread is put off for seconds, and often in the middle of malloc, with
// its arena locked. So the node must never free what was allocated here, or it would fall silent
// for as long. The queue and its tasks are therefore made and destroyed by the node's own code.
#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "os/long_work_gives_way.hpp"
#include "os/poller.hpp"
#include "os/worker.hpp"

namespace gridcast::runtime {

// For whichever thread drives the node.
class PlanningThread {
 public:
  // `poller` is woken whenever there is something to hand over.
  explicit PlanningThread(os::Poller& poller);
  // Waits for all work, and hands nothing over.
  ~PlanningThread();

  void post(std::function<void()> work, std::function<void()> hand_over);
  void free(std::shared_ptr<const void> memory);
  void hand_over_results();

 private:
  struct Task {
    std::function<void()> work;
    std::function<void()> hand_over;  // May be empty.
  };

  os::Poller& poller_;
  std::deque<Task> tasks_;
  std::atomic<std::size_t> done_ = 0;  // So many of the first tasks.
  os::LongWorkGivesWay priority_;
  std::optional<os::Worker> worker_;
};

}  // namespace gridcast::runtime
