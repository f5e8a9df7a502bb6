#include "os/bell.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

namespace gridcast::os {

void Bell::sleep(std::uint32_t ticket, Time latest) {
  const std::int64_t ticks = latest.time_since_epoch().count();
  const timespec until{.tv_sec = ticks / std::nano::den, .tv_nsec = ticks % std::nano::den};
  ::syscall(SYS_futex, &state_, FUTEX_WAIT_BITSET, ticket, latest == kNever ? nullptr : &until,
            nullptr, FUTEX_BITSET_MATCH_ANY);
}

void Bell::wake_all() { ::syscall(SYS_futex, &state_, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0); }

}  // namespace gridcast::os
