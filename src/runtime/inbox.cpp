#include "runtime/inbox.hpp"

#include "os/poller.hpp"

namespace gridcast::runtime {

void Inbox::put(engine::Notice notice) {
  {
    const std::lock_guard lock(mutex_);
    notices_.push_back(std::move(notice));
    empty_ = false;
  }
  filled_.notify_one();
}

std::optional<engine::Notice> Inbox::take(Time latest) {
  std::unique_lock lock(mutex_);
  const auto filled = [this] { return !notices_.empty(); };
  if (latest == kNever) filled_.wait(lock, filled);
  // The kernel would sleep for the thread's timer slack, 50 us, even if the time has just passed.
  if (!filled() && latest > os::clock_now()) filled_.wait_until(lock, latest, filled);
  if (notices_.empty()) return std::nullopt;
  engine::Notice notice = std::move(notices_.front());
  notices_.pop_front();
  empty_ = notices_.empty();
  return notice;
}

}  // namespace gridcast::runtime
