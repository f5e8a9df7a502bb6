#include "runtime/poller.hpp"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

namespace gridcast::runtime {

Descriptor make_alarm() {
  return Descriptor(checked(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create"));
}

Descriptor make_bell() {
  return Descriptor(checked(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"));
}

void set_alarm(const Descriptor& alarm, Time time) {
  const std::lldiv_t parts = std::lldiv(time.time_since_epoch().count(), std::nano::den);
  const itimerspec setting{.it_value = {.tv_sec = parts.quot, .tv_nsec = parts.rem}};
  checked(::timerfd_settime(alarm.get(), TFD_TIMER_ABSTIME, &setting, nullptr), "timerfd_settime");
}

void ring(const Descriptor& bell) { ::eventfd_write(bell.get(), 1); }

Poller::Watch::Watch(Poller& poller, const Descriptor& file, std::uint32_t events)
    : poller_(poller.epoll_.get()), file_(file.get()), events_(events) {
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

void Poller::wait(Time until) {
  const bool sleep = until > clock_now();
  if (sleep && std::exchange(alarm_time_, until) != until) set_alarm(alarm_, until);
  std::array<epoll_event, 32> events;
  int count = 0;
  do {
    count = ::epoll_wait(epoll_.get(), events.data(), events.size(), sleep ? -1 : 0);
  } while (count < 0 && errno == EINTR);
  for (const epoll_event& event : std::span(events).first(checked(count, "epoll_wait"))) {
    static_cast<Watch*>(event.data.ptr)->fired_ = true;
  }
}

void Poller::post(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  const bool first = tasks_.empty();
  tasks_.push_back(std::move(task));
  lock.unlock();
  if (first) ring(bell_);
}

void Poller::run_tasks() {
  if (!bell_watch_.take_fired()) return;
  std::unique_lock lock(mutex_);
  const std::vector<std::function<void()>> tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const std::function<void()>& task : tasks) task();
}

}  // namespace gridcast::runtime
