#include "os/lone_thread.hpp"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>

namespace gridcast::os {
namespace {

constexpr std::chrono::microseconds kTimeBetweenLooks{100'000};

std::atomic<std::int64_t> looks_left = 0;
// The handler must not spoil the litter on the function's stack (snapshot.hpp).
std::array<char, 1 << 18> stack_for_looks;

// A system call that the kernel will make again after the handler, with futex(2)'s arguments.
struct Interrupted {
  std::uint64_t number, word, operation, value, timeout;
};

Interrupted interrupted(const mcontext_t& context) {
#if defined(__x86_64__)
  const auto at = [&](int name) { return static_cast<std::uint64_t>(context.gregs[name]); };
  return {at(REG_RAX), at(REG_RDI), at(REG_RSI), at(REG_RDX), at(REG_R10)};
#elif defined(__aarch64__)
  return {context.regs[8], context.regs[0], context.regs[1], context.regs[2], context.regs[3]};
#else
  static_cast<void>(context);
  return {};
#endif
}

bool waits_in_vain(const Interrupted& call) {
  const int operation = static_cast<int>(call.operation) & ~FUTEX_CLOCK_REALTIME;
  if (call.number != SYS_futex || call.timeout != 0 ||
      (operation != FUTEX_WAIT_PRIVATE && operation != FUTEX_WAIT_BITSET_PRIVATE)) {
    return false;
  }
  // The function may have started threads of its own. A folder has two links, and one for each.
  struct stat tasks {};
  return ::stat("/proc/self/task", &tasks) == 0 && tasks.st_nlink == 3 &&
         *reinterpret_cast<const int*>(call.word) == static_cast<int>(call.value);
}

// glibc's mutex begins with its futex, which is 2 while a thread waits, and notes its owner.
bool take_from_holder(const Interrupted& call) {
  auto& mutex = reinterpret_cast<pthread_mutex_t*>(call.word)->__data;
  if (static_cast<int>(call.operation) != FUTEX_WAIT_PRIVATE || mutex.__lock != 2 ||
      mutex.__owner <= 1) {
    return false;
  }
  mutex.__lock = mutex.__owner = 0;
  return true;
}

void look(int /*signal*/, siginfo_t* /*about*/, void* context) {
  const int error = errno;
  const Interrupted call = interrupted(static_cast<ucontext_t*>(context)->uc_mcontext);
  if (--looks_left < 0 || (waits_in_vain(call) && !take_from_holder(call))) {
    ::syscall(SYS_exit_group, 0);
  }
  errno = error;
}

void set_timer(std::chrono::microseconds period) {
  const itimerval timer{{0, period.count()}, {0, period.count()}};
  ::setitimer(ITIMER_REAL, &timer, nullptr);
}

}  // namespace

void start_watching_alone(Duration longest) {
  looks_left = longest / kTimeBetweenLooks;
  const stack_t stack{.ss_sp = stack_for_looks.data(), .ss_size = stack_for_looks.size()};
  ::sigaltstack(&stack, nullptr);
  struct sigaction action {};
  action.sa_sigaction = look;
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK;
  ::sigaction(SIGALRM, &action, nullptr);
  set_timer(kTimeBetweenLooks);
}

void stop_watching_alone() { set_timer({}); }

}  // namespace gridcast::os
