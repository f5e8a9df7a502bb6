#include "os/worker.hpp"

#include "os/library_thread.hpp"

namespace gridcast::os {

Worker::~Worker() {
  if (!thread_.joinable()) return;
  post([this] { closing_ = true; });
  thread_.join();
}

void Worker::start() {
  if (!thread_.joinable()) thread_ = start_library_thread(name_, [this] { work(); });
}

void Worker::post(std::function<void()> task) {
  try {
    start();
  } catch (const std::system_error&) {
    return task();  // With no thread to be had, holding up the caller is better than failing.
  }
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  news_.notify_one();
}

bool Worker::idle() {
  if (!thread_.joinable()) return true;
  const std::lock_guard lock(mutex_);
  return tasks_.empty();
}

void Worker::work() {
  std::unique_lock lock(mutex_);
  while (!closing_) {
    news_.wait(lock, [this] { return !tasks_.empty(); });
    std::function<void()> task = std::move(tasks_.front());
    lock.unlock();
    task();
    task = nullptr;  // What it owns may take long to free.
    lock.lock();
    tasks_.pop_front();
  }
}

}  // namespace gridcast::os
