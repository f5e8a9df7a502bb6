#include "runtime/inbox.hpp"

#include "os/blocked_signals.hpp"
#include "os/poller.hpp"

namespace gridcast::runtime {

void Inbox::put(engine::Notice notice) {
  {
    const std::lock_guard lock(mutex_);
    notices_.push_back(std::move(notice));
    empty_ = false;
    ++count_;
  }
  ::sem_post(&waiting_);
  if (os::Bell* const bell = bell_) bell->ring();
}

bool Inbox::claim_one(Time latest) {
  if (::sem_trywait(&waiting_) == 0) return true;
  const std::int64_t ticks = latest.time_since_epoch().count();
  const timespec until{.tv_sec = ticks / std::nano::den, .tv_nsec = ticks % std::nano::den};
  // The kernel would sleep for the thread's timer slack, 50 us, even if the time has just passed.
  while (latest > os::clock_now()) {
    const int result = latest == kNever ? ::sem_wait(&waiting_)
                                        : ::sem_clockwait(&waiting_, CLOCK_MONOTONIC, &until);
    if (result == 0) return true;
  }
  return false;
}

std::optional<engine::Notice> Inbox::take(Time latest) {
  if (!claim_one(latest)) return std::nullopt;
  const os::BlockedSignals blocked;
  const std::lock_guard lock(mutex_);
  engine::Notice notice = std::move(notices_.front());
  notices_.pop_front();
  empty_ = notices_.empty();
  return notice;
}

}  // namespace gridcast::runtime
