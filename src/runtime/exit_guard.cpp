#include "runtime/exit_guard.hpp"

#include <cxxabi.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <gnu/lib-names.h>
#include <pthread.h>

#include <cstdio>
#include <set>

#include "grid/invariant.hpp"
#include "runtime/blocked_signals.hpp"
#include "runtime/library_thread.hpp"
#include "runtime/poller.hpp"

namespace gridcast::runtime {
namespace {

constexpr Duration kWaitForHalt = std::chrono::seconds(1);
// A thread that waits for an outcome should just end with the process, or it might exit() too, with
// another status. But a destructor may be waiting for it, so after this long it hears `evicted`.
constexpr Duration kWaitForProcessEnd = std::chrono::seconds(2);

// glibc passes such a handler the exit status. The last argument is a key for __cxa_finalize.
using AtExit = int(void (*handler)(void*, int), void* argument, void* key);

// The name alone would give static_objects.cpp's stub, or a sanitizer's version, which hides the
// status and registers a handler of its own each time.
AtExit* find_cxa_atexit() {
  void* const function = ::dlsym(::dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD), "__cxa_atexit");
  GRIDCAST_ASSERT(function != nullptr);
  return reinterpret_cast<AtExit*>(function);
}

struct Guards {
  AtExit* const cxa_atexit = find_cxa_atexit();
  std::mutex mutex;  // Held only with signals blocked, since a signal handler may call exit().
  std::set<ExitGuard*> all;
  std::atomic<pid_t> latest_process = 0;
};

Guards& guards() {
  static Guards one;
  return one;
}

// A child that was forked while the handler was being renewed would find glibc's list locked for
// ever. Before glibc 2.36, fork() holds a lock meanwhile that __cxa_finalize needs.
void keep_forks_from_renewals() {
#if __GLIBC_PREREQ(2, 36)
  const auto unlock = [] { guards().mutex.unlock(); };
  [[maybe_unused]] static const int registered =
      ::pthread_atfork([] { guards().mutex.lock(); }, unlock, unlock);
#endif
}

thread_local bool renewing = false;

}  // namespace

ExitGuard::ExitGuard(const Settings& settings, WayToNode& node, Inbox& inbox)
    : log_(settings), rank_(settings.rank), node_(node), inbox_(inbox) {
  keep_forks_from_renewals();
  const BlockedSignals blocked;
  const std::lock_guard lock(guards().mutex);
  guards().all.insert(this);
  guards().latest_process = process_;
}

ExitGuard::~ExitGuard() {
  {
    const BlockedSignals blocked;
    const std::lock_guard lock(guards().mutex);
    guards().all.erase(this);
  }
  if (ends_waits_.joinable()) ends_waits_.join();
}

// The only way to remove a handler is to have __cxa_finalize run it. glibc then uses its slot
// again, so the list does not grow.
void ExitGuard::begin_call() {
  ++calls_;
  const BlockedSignals blocked;
  const std::lock_guard lock(guards().mutex);
  renewing = true;
  abi::__cxa_finalize(&guards());
  renewing = false;
  guards().cxa_atexit(at_exit, nullptr, &guards());
}

void ExitGuard::at_exit(void* /*unused*/, int status) {
  if (renewing || guards().latest_process != ::getpid()) return;
  const BlockedSignals blocked;
  const std::lock_guard lock(guards().mutex);
  for (ExitGuard* guard : guards().all) guard->halt_if_a_call_is_open(status);
}

void ExitGuard::halt_if_a_call_is_open(int status) {
  if (process_ != ::getpid() || ends_waits_.joinable() || inbox_.has_answered(calls_)) return;
  log_.warning(fmt::format("rank {} dies, because it exits with a call open", rank_));
  try {
    if (node_.halt(clock_now() + kWaitForHalt)) {
      ends_waits_ = start_library_thread("gridcast-exit", [this] {
        std::this_thread::sleep_for(kWaitForProcessEnd);
        inbox_.put(engine::Refused{"the process is exiting"});
      });
      return;
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): ending at once is safe.
  }
  log_.warning(fmt::format(
      "rank {} runs no more exit handlers or destructors, since its node may still use the call's "
      "buffers",
      rank_));
  ::fcloseall();  // Unlike fflush(nullptr), it does not wait for a thread that is reading stdin.
  ::_exit(status);
}

}  // namespace gridcast::runtime
