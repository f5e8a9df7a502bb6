#include "os/library_thread.hpp"

#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <system_error>
#include <vector>

#include "os/blocked_signals.hpp"

#ifdef __x86_64__
#include <fpu_control.h>
#include <xmmintrin.h>
#endif

namespace gridcast::os {

namespace {

std::atomic<int> library_threads = 0;
std::atomic<int> unnamed_threads = 0;  // Those of them that are a CountedThread.

[[gnu::constructor]] void count_afresh_in_forked_children() {
  ::pthread_atfork(nullptr, nullptr, [] { library_threads = unnamed_threads = 0; });
}

constexpr const char* kTasks = "/proc/self/task";

// A folder has two links, and one for each folder in it.
int count_threads_at(int folder, const char* path) {
  const int before = library_threads;
  struct stat tasks {};
  if (::fstatat(folder, path, &tasks, AT_EMPTY_PATH) != 0) return INT_MAX;
  return static_cast<int>(tasks.st_nlink) - 2 - std::min<int>(before, library_threads);
}

// The main thread comes first. Empty if they cannot be listed.
std::vector<std::filesystem::path> list_tasks() {
  std::error_code ignored;
  return {std::filesystem::directory_iterator(kTasks, ignored), {}};
}

struct Task {
  std::string name;
  bool is_ending = false;
};

// See proc(5). Nothing if the thread has gone, or the process can open no more files.
std::optional<Task> read_task(const std::filesystem::path& path) {
  std::string stat;
  std::getline(std::ifstream(path / "stat"), stat, '\0');
  if (stat.empty()) return std::nullopt;
  const std::size_t start = stat.find('(') + 1;
  const std::size_t end = stat.rfind(')');
  constexpr unsigned kExiting = 4;  // PF_EXITING
  unsigned flags = 0;
  std::sscanf(&stat[end], ") %*c %*d %*d %*d %*d %*d %u", &flags);
  return Task{stat.substr(start, end - start), (flags & kExiting) != 0};
}

// After the main thread's pthread_exit(), a process exits with its last thread. The library's
// would keep it alive.
void exit_with_the_programs_last_thread(void* /*value*/) try {
  start_library_thread("gridcast-last", [] {
    const std::filesystem::path main = std::filesystem::path(kTasks) / std::to_string(::getpid());
    // The main thread stays in the count.
    while (!read_task(main).value_or(Task()).is_ending || count_program_threads() > 1)
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    std::exit(0);
  }).detach();
} catch (const std::system_error& error) {
  std::fprintf(stderr, "gridcast: this process will not end by itself: %s\n", error.what());
}

// exit() calls no key's destructor, so this one is called only by pthread_exit().
[[gnu::constructor]] void watch_the_main_thread() {
  static pthread_key_t key;
  if (::gettid() == ::getpid() &&
      ::pthread_key_create(&key, exit_with_the_programs_last_thread) == 0)
    ::pthread_setspecific(key, &key);
}

std::size_t size_of_thread_locals() {
  std::size_t total = 0;
  const auto add = [](dl_phdr_info* file, std::size_t /*size*/, void* sum) {
    for (const auto& segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
      if (segment.p_type == PT_TLS) *static_cast<std::size_t*>(sum) += segment.p_memsz;
    }
    return 0;
  };
  ::dl_iterate_phdr(add, &total);
  return total;
}

// glibc takes a thread's copy of the program's thread-local data out of its stack, and std::thread
// can ask for no other size than the default. So that grows, unless they are small.
[[gnu::constructor]] void leave_room_for_thread_locals() {
  constexpr std::size_t kSmall = 64 << 10;
  pthread_attr_t usual;
  if (::pthread_getattr_default_np(&usual) != 0) return;
  std::size_t stack = 0;
  ::pthread_attr_getstacksize(&usual, &stack);
  if (const std::size_t taken = size_of_thread_locals(); taken > kSmall) {
    ::pthread_attr_setstacksize(&usual, stack + taken);
    ::pthread_setattr_default_np(&usual);
  }
  ::pthread_attr_destroy(&usual);
}

}  // namespace

// Saving the x87 unit is slow. No float or double passes through it, and few programs change it.
StandardArithmetic::StandardArithmetic() {
#ifdef __x86_64__
  fpu_control_t x87 = 0;
  _FPU_GETCW(x87);
  if (x87 == _FPU_DEFAULT) {
    vector_unit_before_ = _mm_getcsr();
    if ((vector_unit_before_ & ~_MM_EXCEPT_MASK) != _MM_MASK_MASK) _mm_setcsr(_MM_MASK_MASK);
    return;
  }
#endif
  std::fegetenv(&before_.emplace());
  std::fesetenv(FE_DFL_ENV);
}

StandardArithmetic::~StandardArithmetic() {
  if (before_) std::fesetenv(&*before_);
#ifdef __x86_64__
  if (!before_ && _mm_getcsr() != vector_unit_before_) _mm_setcsr(vector_unit_before_);
#endif
}

std::thread start_library_thread(const char* name, std::function<void()> body) try {
  // A new thread inherits its maker's mask, so there is no moment at which it has none.
  const BlockedSignals blocked;
  std::thread thread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    const StandardArithmetic arithmetic;
    body();
    --library_threads;
  });
  pthread_setname_np(thread.native_handle(), name);  // It may not have run yet.
  ++library_threads;
  return thread;
} catch (const std::system_error& error) {
  throw std::system_error(error.code(), std::string("cannot start the thread ") + name +
                                            " (see `ulimit -u`, `ulimit -v` and pids.max)");
}

CountedThread::CountedThread() {
  ++library_threads;
  ++unnamed_threads;
}

CountedThread::~CountedThread() {
  --library_threads;
  --unnamed_threads;
}

int count_program_threads() { return count_threads_at(AT_FDCWD, kTasks); }

ThreadCounter::ThreadCounter() : tasks_(::open(kTasks, O_PATH | O_CLOEXEC)) {}

int ThreadCounter::count() const {
  return tasks_ ? count_threads_at(tasks_.get(), "") : count_program_threads();
}

int count_program_threads_exactly() {
  const int at_most = count_program_threads();
  if (at_most <= 1) return at_most;
  // A listing may skip a thread if another ends meanwhile.
  std::vector<std::filesystem::path> tasks = list_tasks();
  for (auto again = list_tasks(); again != tasks; again = list_tasks()) tasks = std::move(again);
  if (tasks.empty()) return at_most;
  const std::optional<Task> first = read_task(tasks.front());
  const auto is_the_programs = [&](const std::filesystem::path& path) {
    const std::optional<Task> task = read_task(path);
    if (!task) return ::access(path.c_str(), F_OK) == 0;
    // The program's threads inherit its own name, which may begin as the library's do.
    const bool has_our_name =
        task->name.starts_with("gridcast-") && first && task->name != first->name;
    return !task->is_ending && !has_our_name;
  };
  return static_cast<int>(std::ranges::count_if(tasks, is_the_programs)) - unnamed_threads;
}

}  // namespace gridcast::os
