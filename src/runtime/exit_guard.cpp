#include "runtime/exit_guard.hpp"

#include <cxxabi.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <ctime>
#include <iostream>

#include "client/process_mutex.hpp"
#include "os/blocked_signals.hpp"
#include "os/exit_hook.hpp"
#include "os/library_thread.hpp"
#include "os/poller.hpp"
#include "runtime/departure.hpp"

namespace gridcast::runtime {
namespace {

constexpr Duration kWaitForHalt = std::chrono::seconds(1);
// A thread that waits for an outcome should just end with the process, or it might exit() too, with
// another status. But a destructor may be waiting for it, so after this long it hears `evicted`.
constexpr Duration kWaitForProcessEnd = std::chrono::seconds(2);
// An exit() that has interrupted the library may wait for ever for a lock that its own thread
// holds, such as the allocator's. This is as long as Slurm gives a process after SIGTERM.
constexpr std::chrono::seconds kLongestInterruptingExit{30};

// A child that is forked during exit() inherits these, but is not exiting.
std::atomic<pid_t> exiting_process = 0;
std::atomic<bool> several_threads_exit = false;
std::atomic<int> exit_status = 0;
std::atomic<bool> is_hooked = false;
thread_local bool this_thread_exits = false;
// Whether a check is registered that has not run yet. One of each kind is enough.
thread_local bool checks_after_handler = false;
thread_local bool checks_after_destructor = false;

// The kernel's timer needs no thread and no memory of ours.
void kill_this_process_after(std::chrono::seconds wait) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  const itimerspec once{.it_value = {.tv_sec = wait.count()}};
  timer_t timer{};
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0) {
    ::timer_settime(timer, 0, &once, nullptr);
  }
}

void begin_exit(int status) {
  const os::BlockedSignals blocked;
  exit_status = status;
  const bool was_exiting = exiting_process.exchange(::getpid()) == ::getpid();
  if (!std::exchange(this_thread_exits, true) && was_exiting) several_threads_exit = true;
  if (client::ProcessMutex::note_exit()) kill_this_process_after(kLongestInterruptingExit);
  note_exit_status(status);
  halt_nodes_with_calls_open();
}

void check(void* is_registered) {
  const os::BlockedSignals blocked;
  *static_cast<bool*>(is_registered) = false;
  halt_nodes_with_calls_open();
}

// What is registered during exit() is the newest, and so runs next. thread_local destructors have a
// list of their own, and nothing tells which of the two lists is being run.
void check_when_this_handler_returns() {
  if (!std::exchange(checks_after_handler, true)) {
    ::on_exit([](int /*status*/, void* flag) { check(flag); }, &checks_after_handler);
  }
  if (!std::exchange(checks_after_destructor, true)) {
    abi::__cxa_thread_atexit(check, &checks_after_destructor, &exit_status);
  }
}

}  // namespace

void guard_exits(const config::Settings& settings) {
  if (!settings.exit_hook) {
    ::on_exit([](int status, void* /*unused*/) { begin_exit(status); }, nullptr);
    return;
  }
  try {
    [[maybe_unused]] static const bool hooked = (os::hook_exit(begin_exit), true);
    is_hooked = true;
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "cannot guard open calls against exit(): {}. If the program never exits with a call open, "
        "set GRIDCAST_EXIT_HOOK=off",
        error.what()));
  }
}

bool exit_is_hooked() { return is_hooked; }

bool may_lend_buffers() {
  if (exiting_process == 0 || exiting_process != ::getpid()) return true;
  if (!this_thread_exits || several_threads_exit) return false;
  check_when_this_handler_returns();
  return true;
}

ExitHalt::~ExitHalt() {
  if (ends_waits_.joinable()) ends_waits_.join();
}

void ExitHalt::halt() noexcept {
  const os::BlockedSignals blocked;  // A handler that called exit() would come here again.
  const std::lock_guard lock(mutex_);
  if (ends_waits_.joinable()) return;
  try {
    // First, since writing to the log takes long, and a Fortran routine may be freeing its arrays.
    const bool has_halted = node_.halt(os::clock_now() + kWaitForHalt);
    launcher_.leave(bootstrap::Mailbox::dying(rank_));
    log_.warning(fmt::format("{} dies, because it exits with a call open", who_));
    if (has_halted) {
      ends_waits_ = os::start_library_thread("gridcast-exit", [this] {
        std::this_thread::sleep_for(kWaitForProcessEnd);
        inbox_.put(engine::Refused{"the process is exiting"});
      });
      return;
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): ending at once is safe.
  }
  log_.warning(fmt::format(
      "{} runs no more exit handlers or destructors, since its node may still use the call's "
      "buffers",
      who_));
  std::cout.flush();
  ::fcloseall();  // Unlike fflush(nullptr), it does not wait for a thread that is reading stdin.
  ::_exit(exit_status);
}

}  // namespace gridcast::runtime
