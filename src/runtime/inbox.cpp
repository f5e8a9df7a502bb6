#include "runtime/inbox.hpp"

#include "os/poller.hpp"
#include "runtime/mail_rings.hpp"

namespace gridcast::runtime {

Inbox::~Inbox() {
  while (last_taken_) last_taken_ = std::move(last_taken_->next);
  ::sem_destroy(&waiting_);
}

void Inbox::put(engine::Notice&& notice) {
  const bool calls_attendant = engine::tells_of_a_loss(notice);
  {
    const std::lock_guard lock(mutex_);
    auto item = std::make_unique<Item>();
    item->notice = std::move(notice);
    Item* const before = std::exchange(last_put_, item.get());
    before->next = std::move(item);
    ++count_;
  }
  ::sem_post(&waiting_);
  if (os::Bell* const bell = bell_) bell->ring();
  if (calls_attendant) return summons_.call();
  if (summons_.is_attending) summons_.bell.ring();
}

bool Inbox::rings_have_news() const { return rings_->has_news(); }

bool Inbox::may_sleep() const {
  if (rings_ != nullptr) rings_->bell().arm();
  return empty();
}

void Inbox::note_awake() const {
  if (rings_ != nullptr) rings_->bell().disarm();
}

void Inbox::list_working_set(base::WorkingSet& set) const {
  set.add(*this);
  if (rings_ != nullptr) rings_->list_working_set(set);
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
  return take_claimed();
}

// A signal handler that throws in here ends the rank, which could not go on without the notice.
engine::Notice Inbox::take_claimed() noexcept {
  ++taken_;
  last_taken_ = std::move(last_taken_->next);
  return std::move(last_taken_->notice);
}

}  // namespace gridcast::runtime
