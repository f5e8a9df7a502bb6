// Notices on their way from a library thread to the program's own.
//
// The node needs the lock, so no signal handler may run on a thread that holds it. The taker, whose
// signals are open, therefore has an end of the list to itself, and takes no lock.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <mutex>

#include "base/working_set.hpp"
#include "engine/commands.hpp"
#include "os/bell.hpp"

namespace gridcast::runtime {

class MailRings;

class Inbox {
 public:
  Inbox() { ::sem_init(&waiting_, 0, 0); }
  Inbox(const Inbox&) = delete;
  ~Inbox();

  // The caller's signals must be blocked.
  void put(engine::Notice&& notice);
  std::optional<engine::Notice> take(Time latest);  // One thread at a time.

  // For a thread that waits for other things too. Null for none.
  void also_ring(os::Bell* bell) { bell_ = bell; }

  // Of the rank's Attendant. News of a loss calls that, and any notice rings while it attends.
  struct Summons {
    os::Bell bell;
    std::atomic<bool> is_called = false;
    std::atomic<bool> is_attending = false;

    void call() {
      is_called = true;
      bell.ring();
    }
  };
  Summons& summons() { return summons_; }

  // Their news ends a wait as a notice does, and so counts against empty(). Null for none.
  void also_watch(const MailRings* rings) { rings_ = rings; }
  // For a leader that sleeps in its poller: has the rings' writers wake that, until it is awake.
  bool may_sleep() const;
  void note_awake() const;
  void list_working_set(base::WorkingSet& set) const;  // Only on a thread of the program.

  bool has_notice() const { return count_ != taken_; }
  bool empty() const { return !has_notice() && (rings_ == nullptr || !rings_have_news()); }
  std::uint64_t count() const { return count_; }  // Of all that were ever put in.

 private:
  struct Item {
    engine::Notice notice;
    std::unique_ptr<Item> next;
  };

  bool rings_have_news() const;
  bool claim_one(Time latest);
  engine::Notice take_claimed() noexcept;

  std::mutex mutex_;
  sem_t waiting_{};
  std::unique_ptr<Item> last_taken_ = std::make_unique<Item>();
  Item* last_put_ = last_taken_.get();  // Under the lock.
  std::atomic<std::uint64_t> taken_ = 0;
  std::atomic<std::uint64_t> count_ = 0;
  std::atomic<os::Bell*> bell_ = nullptr;
  const MailRings* rings_ = nullptr;  // Only threads that take notices read it.
  Summons summons_;
};

}  // namespace gridcast::runtime
