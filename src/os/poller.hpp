// Where the progress thread sleeps, and how other threads hand it work.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <ctime>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "base/time.hpp"
#include "base/working_set.hpp"
#include "os/descriptor.hpp"

namespace gridcast::os {

// The steady clock, without the detour through libstdc++, whose page is cold at every wake-up.
inline Time read_clock(clockid_t clock) {
  timespec now{};
  ::clock_gettime(clock, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}
inline Time clock_now() { return read_clock(CLOCK_MONOTONIC); }
// It may be some milliseconds behind, and costs a fifth as much.
inline Time coarse_clock_now() { return read_clock(CLOCK_MONOTONIC_COARSE); }

// The same for those processes of a machine whose steady clocks agree: its time namespace.
std::uint64_t clock_identity();

// Setting a timer and sleeping on it costs about this much CPU, so shorter waits are spent awake.
inline constexpr Duration kShortWait = std::chrono::microseconds(25);

// `time`, or later by at most a quarter of the wait, and on a round number. Timers of a machine's
// nodes then fall together and share an interrupt, which halves the cost of a wake-up.
Time round_up_wait(Time time, Time now);

// Both of these wake a Poller from any process that holds them, and never need to be read.
Descriptor make_timer();
Descriptor make_wake_fd();
void set_timer(const Descriptor& timer, Time time);
void ring(const Descriptor& wake_fd);

class Poller {
 public:
  // Wakes the poller for a file's events until it is destroyed, and notes that they came.
  class Watch {
   public:
    static constexpr std::uint32_t kEachSignal = EPOLLIN | EPOLLET;  // For an alarm or a bell.

    // It also sets `any_fired`, which spares the owner of many watches a look at each.
    Watch(Poller& poller, const Descriptor& file, std::uint32_t events, bool* any_fired = nullptr);
    Watch(const Watch&) = delete;
    ~Watch();

    void change(std::uint32_t events);
    bool take_fired() { return std::exchange(fired_, false); }

   private:
    friend Poller;
    int control(int operation);

    int poller_;
    int file_;
    std::uint32_t events_;
    bool fired_ = false;
    bool* any_fired_;
  };

  // Returns at `until`, or sooner if a watched file or a task is ready.
  void wait(Time until, const base::WorkingSet* needed_next = nullptr);
  // Returns at once, and says whether any is ready.
  bool look() { return collect(0, nullptr) > 0; }
  // Makes the poller's own file readable by then, for another poller that watches it.
  void wake_at(Time time);
  const Descriptor& file() const { return epoll_; }

  // From any thread. Tasks run in order, in run_tasks().
  void post(std::function<void()> task);
  void run_tasks();
  // From any thread. It takes no lock and no memory.
  void wake() { ring(wake_fd_); }

 private:
  int collect(int timeout, const base::WorkingSet* needed_next);

  Descriptor epoll_{checked(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  Descriptor timer_ = make_timer();
  Descriptor wake_fd_ = make_wake_fd();
  Watch timer_watch_{*this, timer_, Watch::kEachSignal};
  Watch wake_fd_watch_{*this, wake_fd_, Watch::kEachSignal};
  Time timer_time_ = kNever;

  std::atomic<bool> has_tasks_ = false;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace gridcast::os
