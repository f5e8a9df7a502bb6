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

#include "fabric/working_set.hpp"
#include "grid/shape.hpp"
#include "runtime/descriptor.hpp"

namespace gridcast::runtime {

// The steady clock, without the detour through libstdc++, whose page is cold at every wake-up.
inline Time clock_now() {
  timespec now{};
  ::clock_gettime(CLOCK_MONOTONIC, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

// Setting a timer and sleeping on it costs about this much CPU, so shorter waits are spent awake.
inline constexpr Duration kShortWait = std::chrono::microseconds(25);

// `time`, or later by at most a quarter of the wait, and on a round number. Timers of a machine's
// nodes then fall together and share an interrupt, which halves the cost of a wake-up.
Time round_up_wait(Time time, Time now);

// Both of these wake a Poller from any process that holds them, and never need to be read.
Descriptor make_alarm();
Descriptor make_bell();
void set_alarm(const Descriptor& alarm, Time time);
void ring(const Descriptor& bell);

class Poller {
 public:
  // Wakes the poller for a file's events until it is destroyed, and notes that they came.
  class Watch {
   public:
    static constexpr std::uint32_t kEachSignal = EPOLLIN | EPOLLET;  // For an alarm or a bell.

    Watch(Poller& poller, const Descriptor& file, std::uint32_t events);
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
  };

  // Returns at `until`, or sooner if a watched file or a task is ready.
  void wait(Time until, const fabric::WorkingSet* needed_next = nullptr);
  // Makes the poller's own file readable by then, for another poller that watches it.
  void wake_at(Time time);
  const Descriptor& file() const { return epoll_; }

  // From any thread. Tasks run in order, in run_tasks().
  void post(std::function<void()> task);
  void run_tasks();

 private:
  Descriptor epoll_{checked(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  Descriptor alarm_ = make_alarm();
  Descriptor bell_ = make_bell();
  Watch alarm_watch_{*this, alarm_, Watch::kEachSignal};
  Watch bell_watch_{*this, bell_, Watch::kEachSignal};
  Time alarm_time_ = kNever;

  std::atomic<bool> has_tasks_ = false;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace gridcast::runtime
