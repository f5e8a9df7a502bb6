#include "os/long_work_gives_way.hpp"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

namespace gridcast::os {
namespace {

constexpr int kNicer = 10;

Duration read(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

void LongWorkGivesWay::begin() {
  if (thread_ == 0) {
    thread_ = ::gettid();
    ::pthread_getcpuclockid(::pthread_self(), &clock_);
  }
  long_from_ = read(clock_) + kLong;
}

void LongWorkGivesWay::check() {
  const Duration long_from = long_from_;
  if (has_given_way_ || long_from == Duration::max() || read(clock_) < long_from) return;
  has_given_way_ = true;
  ::setpriority(PRIO_PROCESS, thread_, ::getpriority(PRIO_PROCESS, thread_) + kNicer);
}

}  // namespace gridcast::os
