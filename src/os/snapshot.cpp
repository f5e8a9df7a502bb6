#include "os/snapshot.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>

#include "os/blocked_signals.hpp"
#include "os/forks.hpp"
#include "os/library_thread.hpp"
#include "os/lone_thread.hpp"
#include "os/move_all.hpp"
#include "os/unshared_memory.hpp"

namespace gridcast::os {
namespace {

constexpr std::chrono::seconds kLongestStart{60};
constexpr std::chrono::seconds kLongestAllocation{1};
constexpr int kMostTries = 32;

struct Question {
  const Snapshot::Function* function;
  std::size_t count;
  std::size_t size;  // Of each of the two operands that follow.
  std::int64_t seconds;
  int litter;
};

bool send_all(int line, const void* bytes, std::size_t size) {
  std::size_t done = 0;
  return move_all(done, size, [&](std::size_t at) {
    return ::send(line, static_cast<const char*>(bytes) + at, size - at, MSG_NOSIGNAL);
  });
}

bool receive_all(int line, void* bytes, std::size_t size) {
  std::size_t done = 0;
  return move_all(done, size, [&](std::size_t at) {
    return ::recv(line, static_cast<char*>(bytes) + at, size - at, 0);
  });
}

void set_timeouts(int line, std::int64_t seconds) {
  const timeval longest{.tv_sec = seconds};
  for (const int way : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    ::setsockopt(line, SOL_SOCKET, way, &longest, sizeof longest);
  }
}

// Another thread may have held the allocator's lock.
void* map_pages(std::size_t size) {
  return ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

[[gnu::noinline]] void litter_the_stack(int byte) {
  std::array<char, 16384> stack;
  std::memset(stack.data(), byte, stack.size());
  asm volatile("" : : "r"(stack.data()) : "memory");
}

// The top of the stack has not been littered, since a call needs it.
[[gnu::noinline]] void run_further_down(const Question& question, void* into, const void* from) {
  std::array<char, 256> gap;
  (*question.function)(into, from, question.count);
  asm volatile("" : : "r"(gap.data()) : "memory");
}

bool answer_one(int line) {
  Question question{};
  if (!receive_all(line, &question, sizeof question)) return false;
  const std::size_t size = question.size;
  void* const into = map_pages(size);
  void* const from = map_pages(size);
  if (into == MAP_FAILED || from == MAP_FAILED) return false;
  if (!receive_all(line, into, size) || !receive_all(line, from, size)) return false;
  start_watching_alone(std::chrono::seconds(question.seconds), HeldLock::is_taken);
  litter_the_stack(question.litter);
  run_further_down(question, into, from);
  stop_watching_alone();
  return send_all(line, into, size) && ::munmap(into, size) == 0 && ::munmap(from, size) == 0;
}

// None of the program's handlers may run here. Other signals are blocked.
void die_of_alarms_and_faults() {
  sigset_t deadly{};
  for (const int signal : {SIGALRM, SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGTRAP, SIGSYS}) {
    std::signal(signal, SIG_DFL);
    ::sigaddset(&deadly, signal);
  }
  ::pthread_sigmask(SIG_UNBLOCK, &deadly, nullptr);
  ::prctl(PR_SET_DUMPABLE, 0);
}

// To the kernel this looks as large as the rank, which it might otherwise kill.
void die_first_if_memory_runs_out() {
  const long file = ::syscall(SYS_openat, AT_FDCWD, "/proc/self/oom_score_adj", O_WRONLY);
  if (file < 0) return;
  ::syscall(SYS_write, file, "1000", 4);
  ::syscall(SYS_close, file);
}

[[noreturn]] void end() {
  for (;;) ::syscall(SYS_exit_group, 0);
}

// The rank's sockets must close when it dies, so none may stay open here. A function may still log,
// so what it writes goes nowhere. Files are handled by raw calls, since ThreadSanitizer takes this
// for the rank, whose other threads use the same numbers.
void let_go_of_files(int line) {
  const int last = std::max(line, FD_SETSIZE);
  ::closefrom(last + 1);
  const long nowhere = ::syscall(SYS_openat, AT_FDCWD, "/dev/null", O_WRONLY);
  for (int file = 0; file <= last; ++file) {
    if (file == line || file == nowhere || ::syscall(SYS_fcntl, file, F_GETFD) < 0) continue;
    if (::syscall(SYS_dup3, nowhere, file, 0) < 0) ::syscall(SYS_close, file);
  }
}

// Another thread may have been halfway through changing the heap. fork() would have waited for it.
void allocate_a_block() {
  void* const volatile block = std::malloc(4096);  // Too large for the thread's own cache.
  std::free(block);
}

// A function that misses its file may exit, and the handlers are the rank's. This may allocate too.
void end_before_exit_handlers() {
  ::on_exit([](int /*status*/, void* /*unused*/) { end(); }, nullptr);
}

void report_progress(int line) {
  const char done = 1;
  if (::syscall(SYS_write, line, &done, sizeof done) != sizeof done) end();
}

[[noreturn]] void serve(int line, bool is_last_try) noexcept {
  let_go_of_files(line);
  ::prctl(PR_SET_NAME, "gridcast-copy");
  die_first_if_memory_runs_out();
  if (!unshare_memory()) end();
  report_progress(line);
  die_of_alarms_and_faults();
  // Whatever may need a lock comes before the next report, while there can still be another try.
  if (is_last_try) {
    start_watching_alone(kLongestStart, HeldLock::is_taken);
  } else {
    start_watching_alone(kLongestAllocation, HeldLock::ends_the_process);
    allocate_a_block();
  }
  end_before_exit_handlers();
  stop_watching_alone();
  report_progress(line);
  const StandardArithmetic arithmetic;
  while (answer_one(line)) {
  }
  end();
}

}  // namespace

Snapshot::Snapshot() {
  const BlockedSignals blocked;
  const auto hears_of_progress = [this] {
    char done = 0;
    return receive_all(line_.get(), &done, sizeof done);
  };
  for (int tries = 1;; ++tries) {
    start_child(tries == kMostTries);
    set_timeouts(line_.get(), kLongestStart.count());
    // Until then, what this thread does to shared memory would show there.
    if (!hears_of_progress()) break;
    if (hears_of_progress()) return;
    if (errno == EAGAIN || tries == kMostTries) break;
    end_child();
  }
  ::shutdown(line_.get(), SHUT_RDWR);
}

Snapshot::~Snapshot() {
  if (::getpid() != parent_) return;
  const BlockedSignals blocked;
  end_child();
}

void Snapshot::start_child(bool is_last_try) {
  auto [own_end, childs_end] = open_socket_pair();
  line_ = std::move(own_end);
  child_ = static_cast<pid_t>(checked(::syscall(SYS_clone, 0L, 0L, 0L, 0L, 0L), "clone"));
  if (child_ == 0) serve(childs_end.get(), is_last_try);
}

void Snapshot::end_child() const {
  // The program may have reaped it, with __WALL. Its number may then be another process's.
  siginfo_t info{};
  if (::waitid(P_PID, child_, &info, WEXITED | WNOHANG | WNOWAIT | __WCLONE) != 0 &&
      errno == ECHILD)
    return;
  ::kill(child_, SIGKILL);
  ::waitpid(child_, nullptr, __WALL);
}

bool Snapshot::run(const Function& function, std::span<std::byte> into, const void* from,
                   std::size_t count, Duration patience, std::byte litter) {
  const std::lock_guard lock(mutex_);
  const int line = line_.get();
  const Question question{&function, count, into.size(),
                          std::chrono::ceil<std::chrono::seconds>(patience).count(),
                          std::to_integer<int>(litter)};
  // The alarm does not help if the child is stopped, or has never come so far.
  set_timeouts(line, 2 * question.seconds);
  if (send_all(line, &question, sizeof question) && send_all(line, into.data(), into.size()) &&
      send_all(line, from, into.size()) && receive_all(line, into.data(), into.size())) {
    return true;
  }
  ::shutdown(line, SHUT_RDWR);
  return false;
}

}  // namespace gridcast::os
