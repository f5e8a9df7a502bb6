#include "runtime/planning_thread.hpp"

namespace gridcast::runtime {

// It starts at once, since later the program may have used up its threads.
PlanningThread::PlanningThread(os::Poller& poller) : poller_(poller) {
  worker_.emplace("gridcast-plan").start();
}

PlanningThread::~PlanningThread() {
  worker_.reset();
  tasks_.clear();
}

void PlanningThread::post(std::function<void()> work, std::function<void()> hand_over) {
  if (!worker_) return;
  Task& task = tasks_.emplace_back(Task{std::move(work), std::move(hand_over)});
  worker_->post([this, &task] {
    priority_.begin();
    task.work();
    priority_.end();
    const bool is_awaited = task.hand_over != nullptr;
    ++done_;
    if (is_awaited) poller_.wake();
  });
}

void PlanningThread::free(std::shared_ptr<const void> memory) {
  post([memory = std::move(memory)]() mutable { memory.reset(); }, nullptr);
}

// A task that is destroyed may post another.
void PlanningThread::hand_over_results() {
  priority_.check();
  for (; done_ > 0; --done_) {
    Task task;
    std::swap(task, tasks_.front());
    tasks_.pop_front();
    if (task.hand_over) task.hand_over();
  }
}

}  // namespace gridcast::runtime
