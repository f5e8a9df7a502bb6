#include "os/lone_thread.hpp"

#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <link.h>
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
#include <cstddef>
#include <cstdint>
#include <span>

namespace gridcast::os {
namespace {

constexpr std::chrono::microseconds kTimeBetweenLooks{100'000};
constexpr std::chrono::microseconds kTimeBetweenQuickLooks{2'000};
constexpr int kLargestThreadId = 1 << 22;
constexpr std::uintptr_t kLongestSyscallFunction = 128;

std::atomic<std::int64_t> looks_left = 0;
std::atomic<HeldLock> held_lock = HeldLock::is_taken;
// The handler must not spoil the litter on the function's stack (snapshot.hpp).
std::array<char, 1 << 18> stack_for_looks;

// A system call that the kernel will make again after the handler, with futex(2)'s arguments.
struct Interrupted {
  std::uint64_t number, word, operation, value, timeout, instruction;
};

// Found at the start, since another thread may hold the loader's lock in a snapshot.
struct CodeOfGlibc {
  CodeOfGlibc() noexcept { ::dl_iterate_phdr(find, this); }

  // Another library's futex, which may go through syscall(), need not be a lock.
  bool has_own_call_at(std::uintptr_t instruction) const {
    return instruction - begin < size && instruction - syscall >= kLongestSyscallFunction;
  }

  static int find(dl_phdr_info* object, std::size_t /*size*/, void* self) {
    auto& code = *static_cast<CodeOfGlibc*>(self);
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const std::uintptr_t start = object->dlpi_addr + segment.p_vaddr;
      if (segment.p_type != PT_LOAD || code.syscall - start >= segment.p_memsz) continue;
      code.begin = start;
      code.size = segment.p_memsz;
      return 1;
    }
    return 0;
  }

  static std::uintptr_t address_of(const char* name) {
    void* const library = ::dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD);
    return library == nullptr ? 0 : reinterpret_cast<std::uintptr_t>(::dlsym(library, name));
  }

  const std::uintptr_t syscall = address_of("syscall");
  std::uintptr_t begin = 0;
  std::uintptr_t size = 0;
};
const CodeOfGlibc glibc;

Interrupted interrupted(const mcontext_t& context) {
#if defined(__x86_64__)
  const auto at = [&](int name) { return static_cast<std::uint64_t>(context.gregs[name]); };
  return {at(REG_RAX), at(REG_RDI), at(REG_RSI), at(REG_RDX), at(REG_R10), at(REG_RIP)};
#elif defined(__aarch64__)
  return {context.regs[8], context.regs[0], context.regs[1],
          context.regs[2], context.regs[3], context.pc};
#else
  static_cast<void>(context);
  return {};
#endif
}

// The futex may be AddressSanitizer's own, in memory that it forbids the program to read.
[[gnu::no_sanitize_address]] bool waits_in_vain(const Interrupted& call) {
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

// Each of glibc's plain locks, such as a mutex's, a FILE's or the allocator's, begins with a futex
// that is 2 while a thread waits. Only a mutex goes on with its owner's id, which must be cleared.
bool take_from_holder(const Interrupted& call) {
  if (held_lock != HeldLock::is_taken || static_cast<int>(call.operation) != FUTEX_WAIT_PRIVATE ||
      static_cast<int>(call.value) != 2 || !glibc.has_own_call_at(call.instruction)) {
    return false;
  }
  int* const lock = reinterpret_cast<int*>(call.word);
  int& owner = lock[offsetof(pthread_mutex_t, __data.__owner) / sizeof(int)];
  *lock = 0;
  if (owner > 0 && owner <= kLargestThreadId) owner = 0;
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

void start_watching_alone(Duration longest, HeldLock lock) {
  const auto period = lock == HeldLock::is_taken ? kTimeBetweenLooks : kTimeBetweenQuickLooks;
  held_lock = lock;
  looks_left = longest / period;
  const stack_t stack{.ss_sp = stack_for_looks.data(), .ss_size = stack_for_looks.size()};
  ::sigaltstack(&stack, nullptr);
  struct sigaction action {};
  action.sa_sigaction = look;
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK;
  ::sigaction(SIGALRM, &action, nullptr);
  set_timer(period);
}

void stop_watching_alone() { set_timer({}); }

}  // namespace gridcast::os
