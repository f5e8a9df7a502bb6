#include "client/wait_list.hpp"

#include <cerrno>

namespace gridcast::client {

// It is listed, and the mutex is free, for as long as it lives.
struct WaitList::Waiter {
  Waiter(WaitList& list, std::unique_lock<std::mutex>& lock)
      : list(list), lock(lock), next(list.first_) {
    ::sem_init(&notified, 0, 0);
    list.first_ = this;
    lock.unlock();
  }
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  ~Waiter() {
    lock.lock();
    Waiter** link = &list.first_;
    while (*link != this) link = &(*link)->next;
    *link = next;
    ::sem_destroy(&notified);
  }

  WaitList& list;
  std::unique_lock<std::mutex>& lock;
  Waiter* next;
  sem_t notified{};
};

bool WaitList::wait_until(std::unique_lock<std::mutex>& lock, Time latest) {
  Waiter waiter(*this, lock);
  const std::int64_t ticks = latest.time_since_epoch().count();
  const timespec until{.tv_sec = ticks / std::nano::den, .tv_nsec = ticks % std::nano::den};
  const int result = latest == kNever ? ::sem_wait(&waiter.notified)
                                      : ::sem_clockwait(&waiter.notified, CLOCK_MONOTONIC, &until);
  return result == 0 || errno != ETIMEDOUT;
}

void WaitList::notify_all() {
  for (Waiter* waiter = first_; waiter != nullptr; waiter = waiter->next) {
    ::sem_post(&waiter->notified);
  }
}

}  // namespace gridcast::client
