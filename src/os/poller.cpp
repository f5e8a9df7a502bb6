#include "os/poller.hpp"

#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <bit>

namespace gridcast::os {

std::uint64_t clock_identity() {
  struct stat status {};
  return ::stat("/proc/thread-self/ns/time", &status) == 0 ? status.st_ino : 0;
}

Time round_up_wait(Time time, Time now) {
  constexpr Duration kCoarsest(1 << 19);
  if (time == kNever || time <= now + 4 * kShortWait) return time;
  const Duration step(std::bit_floor<std::uint64_t>(std::min((time - now) / 4, kCoarsest).count()));
  return time + (step - time.time_since_epoch() % step) % step;
}

Descriptor make_timer() {
  return Descriptor(checked(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create"));
}

Descriptor make_wake_fd() {
  return Descriptor(checked(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"));
}

void set_timer(const Descriptor& timer, Time time) {
  const std::int64_t ticks = time.time_since_epoch().count();
  const itimerspec setting{
      .it_value = {.tv_sec = ticks / std::nano::den, .tv_nsec = ticks % std::nano::den}};
  checked(::timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &setting, nullptr), "timerfd_settime");
}

void ring(const Descriptor& wake_fd) { ::eventfd_write(wake_fd.get(), 1); }

Poller::Watch::Watch(Poller& poller, const Descriptor& file, std::uint32_t events, bool* any_fired)
    : poller_(poller.epoll_.get()), file_(file.get()), events_(events), any_fired_(any_fired) {
  checked(control(EPOLL_CTL_ADD), "epoll_ctl");
}

// Closing the file would not do: another process may hold it too.
Poller::Watch::~Watch() { control(EPOLL_CTL_DEL); }

void Poller::Watch::change(std::uint32_t events) {
  if (std::exchange(events_, events) != events) checked(control(EPOLL_CTL_MOD), "epoll_ctl");
}

int Poller::Watch::control(int operation) {
  epoll_event event{.events = events_, .data = {.ptr = this}};
  return ::epoll_ctl(poller_, operation, file_, &event);
}

void Poller::wake_at(Time time) {
  if (time <= clock_now()) return ring(wake_fd_);
  if (std::exchange(timer_time_, time) != time) set_timer(timer_, time);
}

void Poller::wait(Time until, const base::WorkingSet* needed_next) {
  const bool sleep = until > clock_now() + kShortWait;
  if (sleep) wake_at(until);
  while (collect(sleep ? -1 : 0, needed_next) == 0 && clock_now() < until) {
  }
}

int Poller::collect(int timeout, const base::WorkingSet* needed_next) {
  std::array<epoll_event, 32> events;
  int count = 0;
  do {
    // glibc's epoll_wait is a cancellation point, which costs two atomic writes to a cold line.
    count = static_cast<int>(::syscall(SYS_epoll_pwait, epoll_.get(), events.data(), events.size(),
                                       timeout, nullptr, 0));
  } while (count < 0 && errno == EINTR);
  if (count > 0 && needed_next != nullptr) {
    needed_next->prefetch_list();
    needed_next->prefetch();
  }
  for (const epoll_event& event : std::span(events).first(checked(count, "epoll_wait"))) {
    Watch& watch = *static_cast<Watch*>(event.data.ptr);
    watch.fired_ = true;
    if (watch.any_fired_ != nullptr) *watch.any_fired_ = true;
  }
  return count;
}

void Poller::post(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  const bool first = !has_tasks_.exchange(true);
  tasks_.push_back(std::move(task));
  lock.unlock();
  if (first) ring(wake_fd_);
}

void Poller::run_tasks() {
  if (!has_tasks_) return;
  std::unique_lock lock(mutex_);
  has_tasks_ = false;
  const std::vector<std::function<void()>> tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const std::function<void()>& task : tasks) task();
}

}  // namespace gridcast::os
