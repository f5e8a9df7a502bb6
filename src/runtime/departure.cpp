#include "runtime/departure.hpp"

#include <cxxabi.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <sstream>

#include "client/session.hpp"
#include "gridcast/expect_exit.hpp"
#include "os/blocked_signals.hpp"
#include "os/error_output.hpp"
#include "os/library_thread.hpp"
#include "runtime/exit_guard.hpp"
#include "runtime/node_client.hpp"

namespace gridcast::runtime {
namespace {

using client::Session;

constexpr Duration kWaitForExit = std::chrono::seconds(1);
// It is limited, since the interpreter's last steps may wait for a rank that waits for this one.
constexpr Duration kWaitForExpectedExit = std::chrono::seconds(20);
constexpr Duration kTimeBetweenLooks = std::chrono::milliseconds(10);
constexpr Duration kWaitForLastLines = std::chrono::seconds(1);

std::atomic<bool> exit_is_expected = false;

// A process that was forked without an exec, such as a worker of Python's multiprocessing, usually
// ends well with _exit(0), which runs no handler. The field and its flag are in proc_pid_stat(5).
bool may_skip_exit_handlers() {
  constexpr unsigned kForkedWithoutExec = 0x40;
  constexpr int kFieldsBeforeFlags = 6;
  std::string line;
  std::getline(std::ifstream("/proc/self/stat"), line);
  std::istringstream after_name(line.substr(line.rfind(')') + 1));
  after_name.imbue(std::locale::classic());
  for (int field = 0; field < kFieldsBeforeFlags; ++field) after_name >> line;
  unsigned flags = 0;
  return !(after_name >> flags) || (flags & kForkedWithoutExec) != 0;
}

// One for each join(). It is never destroyed, since it is needed until the very end of exit().
class Departure {
 public:
  Departure(const std::shared_ptr<Session>& session, LauncherKind launcher)
      : in_use_(session),
        leaves_at_exit_(launcher == LauncherKind::own),
        awaits_exit_(leaves_at_exit_ && !may_skip_exit_handlers()) {
    session->when_released([this](std::unique_ptr<Session> last) { release(std::move(last)); });
    if (leaves_at_exit_) ::on_exit(note_exit, this);
    earlier_ = latest.load();
    while (!latest.compare_exchange_weak(earlier_, this)) {
    }
  }

  // A forked child has the list too, but none of it is the child's.
  template <class... Arguments>
  static void for_each(void (Departure::*action)(Arguments...), Arguments... arguments) {
    for (Departure* one = latest; one != nullptr; one = one->earlier_) {
      if (one->process_ == ::getpid()) (one->*action)(arguments...);
    }
  }

  // Whoever comes second waits here until the rank has left.
  void finish() {
    const std::lock_guard lock(mutex_);
    if (exit_ != Exit::failure) released_.reset();
  }

  void halt_if_a_call_is_open() {
    if (const auto session = in_use_.lock()) session->halt_if_a_call_is_open();
  }

  // A good status counts only once the handlers have run, since one of them may yet fail.
  void note_early_status(int status) {
    if (!leaves_at_exit_) return;
    began_well_ = is_success(status);
    if (!began_well_) exit_ = Exit::failure;
  }

  // If the rank joined before main(), its handler is older than the one that runs the libraries'
  // destructors, and so comes after this.
  void finish_at_exit() {
    is_past_destructors_ = true;
    if (exit_ == Exit::not_yet && began_well_) exit_ = Exit::success;
    if (exit_ != Exit::success || client::ProcessMutex::interrupted()) return;
    finish();
    if (const auto session = in_use_.lock()) session->leave();
  }

  void ask_if_it_may_yet_leave(bool* may) {
    *may = *may || (leaves_at_exit_ && exit_ == Exit::not_yet);
  }

 private:
  enum class Exit : std::uint8_t { not_yet, success, failure };

  static bool is_success(int status) { return static_cast<std::uint8_t>(status) == 0; }

  static void note_exit(int status, void* own) {
    Departure& departure = *static_cast<Departure*>(own);
    if (!is_success(status)) departure.exit_ = Exit::failure;
    if (departure.exit_ != Exit::not_yet || departure.process_ != ::getpid()) return;
    departure.exit_ = Exit::success;
    if (departure.is_past_destructors_) departure.finish_at_exit();
  }

  static void note_failure(int status, void* own) {
    Departure& departure = *static_cast<Departure*>(own);
    if (!is_success(status)) departure.exit_ = Exit::failure;
    departure.ending_thread_ = 0;
  }

  static void note_end_of_thread(void* own) {
    static_cast<Departure*>(own)->ending_thread_ = ::gettid();
  }

  // Either the status is about to be heard, or that thread alone ends.
  bool may_be_exiting_unheard() const {
    const pid_t thread = ending_thread_;
    return thread != 0 && exit_ == Exit::not_yet && ::tgkill(process_, thread, 0) == 0;
  }

  void release(std::unique_ptr<Session> session) {
    const bool thrown = std::uncaught_exceptions() > exceptions_at_join_;
    if (thrown || exit_ == Exit::failure) session->never_leave();
    if (!awaits_exit_ || exit_ == Exit::success) return;
    const os::BlockedSignals blocked;  // A handler's exit() would wait for this lock.
    const std::lock_guard lock(mutex_);
    released_ = std::move(session);
    // Without the exit hook, the status must be heard before any slow handler of the program's.
    ::on_exit(note_failure, this);
    // The thread's thread_local destructors come earlier still. This is the newest, and so the
    // first.
    if (!exit_is_hooked()) abi::__cxa_thread_atexit(note_end_of_thread, this, &latest);
    try {
      os::start_library_thread("gridcast-leave", [this] {
        std::this_thread::sleep_for(kWaitForExit);
        if (exit_is_expected) std::this_thread::sleep_for(kWaitForExpectedExit);
        while (may_be_exiting_unheard()) std::this_thread::sleep_for(kTimeBetweenLooks);
        finish();
      }).detach();
    } catch (const std::system_error&) {
      released_.reset();
    }
  }

  static inline std::atomic<Departure*> latest = nullptr;
  Departure* earlier_ = nullptr;

  const pid_t process_ = ::getpid();
  const int exceptions_at_join_ = std::uncaught_exceptions();
  const std::weak_ptr<Session> in_use_;
  const bool leaves_at_exit_;
  const bool awaits_exit_;
  std::atomic<pid_t> ending_thread_ = 0;
  std::atomic<bool> began_well_ = false;
  std::atomic<bool> is_past_destructors_ = false;
  std::atomic<Exit> exit_ = Exit::not_yet;
  std::mutex mutex_;
  std::unique_ptr<Session> released_;
};

// Later than any exit handler, since the program's own static objects may still make calls.
[[gnu::destructor]] void depart_at_exit() {
  Departure::for_each(&Departure::finish_at_exit);
  bool may_yet_leave = false;
  Departure::for_each(&Departure::ask_if_it_may_yet_leave, &may_yet_leave);
  may_yet_leave ? os::flush_error_output() : write_last_lines();
}

// quick_exit() runs no destructors. This is the oldest of its handlers, and so the last.
[[gnu::constructor]] void depart_at_quick_exit_too() { std::at_quick_exit(depart_at_exit); }

}  // namespace

void arrange_departure(const Communicator& world, LauncherKind launcher) {
  new Departure(client::Access::handle(world).session, launcher);
}

void finish_departures() { Departure::for_each(&Departure::finish); }

void write_last_lines() {
  if (os::flush_error_output_within(kWaitForLastLines)) return;
  silence_hosted_nodes();
  os::flush_error_output();
}

void note_exit_status(int status) { Departure::for_each(&Departure::note_early_status, status); }

void halt_nodes_with_calls_open() { Departure::for_each(&Departure::halt_if_a_call_is_open); }

}  // namespace gridcast::runtime

void gridcast::expect_exit() { runtime::exit_is_expected = true; }
