// usage: unwinding MODE. An exception passes rank 1 while a sum is open. Each mode is a function
// below. The other ranks call once rank 1 has made the file "go", and make the file "done"
// afterwards. OPERATION says how rank 1's operation has its table: it `owns` a copy (the default),
// `captures` it, or captures it and says that it `borrows`.
#include <dlfcn.h>
#include <execinfo.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <future>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>
#include <utility>

namespace {

using namespace std::chrono_literals;
using gridcast::Communicator;

constexpr std::size_t kCount = 1000;
constexpr auto kForEver = 600s;

thread_local std::optional<timespec> stopped_clock;  // See clock_gettime().
thread_local bool has_no_memory_for_copies = false;

// Stands for any memory that is used again once it has been freed. It is never really freed, so the
// sanitizers can run this.
struct Ones {
  Ones() { std::fill_n(values.data(), kCount, 1.0); }
  ~Ones() { std::fill_n(values.data(), kCount, 0.0); }
  static inline double memory[16][kCount];
  static inline int made = 0;
  std::span<double> values = memory[made++];
};

template <class Action>
struct AtEnd {
  Action action;
  ~AtEnd() { action(); }
};

void await(const char* file, std::chrono::seconds longest) {
  const auto latest = std::chrono::steady_clock::now() + longest;
  while (!std::filesystem::exists(file) && std::chrono::steady_clock::now() < latest) {
    std::this_thread::sleep_for(5ms);
  }
}

void let_the_others_call() { std::ofstream{"go"}; }

void throw_and_catch() try {
  throw std::runtime_error("a file is missing");
} catch (const std::exception&) {
}

gridcast::Reduction<double> weighted_sum(const Ones& weights) {
  return gridcast::custom<double>(
      [table = weights.values](double left, double right) { return table[0] * (left + right); },
      "sum");
}

gridcast::Reduction<double> chosen_sum(const Ones& weights) {
  const char* const chosen = std::getenv("OPERATION");
  const std::string_view form = chosen != nullptr ? chosen : "owns";
  if (form == "captures") return weighted_sum(weights);
  if (form == "borrows") return weighted_sum(weights).borrowing();
  const auto add = [](double left, double right, std::span<const double> table) {
    return table[0] * (left + right);
  };
  return gridcast::custom<double>(add, weights.values, "sum");
}

gridcast::Request start_sum(Communicator& world, const Ones& table) {
  static Ones mine;
  static Ones total;
  return world.start(world.typed(gridcast::Collective::allreduce, mine.values, total.values, 0, {},
                                 chosen_sum(table)));
}

void block_on_sum(Communicator& world, const Ones& mine) {
  static const Ones table;
  std::vector<double> total(kCount);
  (void)world.allreduce(mine.values, total, weighted_sum(table).borrowing()).error();
}

void slow_clean_up() {
  let_the_others_call();
  await("done", 2s);
}

void table(Communicator& world) {
  std::optional<gridcast::Request> request;
  const AtEnd slow{slow_clean_up};
  const Ones table;
  request = start_sum(world, table);
  throw std::runtime_error("the model has failed");
}

void table_and_handler(Communicator& world) {
  std::optional<gridcast::Request> request;
  try {
    const Ones table;
    request = start_sum(world, table);
    throw std::runtime_error("the model has failed");
  } catch (const std::exception&) {
    slow_clean_up();
    throw;
  }
}

// Such as one that writes a checkpoint.
void table_and_long_handler(Communicator& world) {
  std::optional<gridcast::Request> request;
  try {
    const Ones table;
    request = start_sum(world, table);
    throw std::runtime_error("the model has failed");
  } catch (const std::exception&) {
    let_the_others_call();
    await("done", 40s);
    throw;
  }
}

void table_and_wait(Communicator& world) {
  std::optional<gridcast::Request> request;
  const AtEnd waits{[&] {
    let_the_others_call();
    (void)request->wait().error();
    // This rank's end takes rank 0 with it, whose sum may be that of another half.
    await("rank-0-is-done", kForEver);
  }};
  const Ones table;
  request = start_sum(world, table);
  throw std::runtime_error("the model has failed");
}

void table_and_later_wait(Communicator& world) {
  std::optional<gridcast::Request> request;
  try {
    const Ones table;
    request = start_sum(world, table);
    throw std::runtime_error("the model has failed");
  } catch (const std::exception&) {
  }
  let_the_others_call();
  (void)request->wait().error();
}

void table_and_rethrow(Communicator& world) try {
  throw std::runtime_error("the model has failed");
} catch (const std::exception&) {
  std::optional<gridcast::Request> request;
  const AtEnd waits{[&] {
    let_the_others_call();
    (void)request->wait().error();
  }};
  const Ones table;
  request = start_sum(world, table);
  throw;
}

// A destructor waits. The table lies at the start of a shared mapping.
void shared_table(Communicator& world, std::size_t bytes, bool is_destroyed) {
  void* const memory =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  std::optional<gridcast::Request> request;
  const AtEnd waits{[&] {
    let_the_others_call();
    (void)request->wait().error();
  }};
  Ones table;
  const std::span<double> own = std::exchange(table.values, {static_cast<double*>(memory), kCount});
  table.values[0] = 1;
  request = start_sum(world, table);
  if (!is_destroyed) table.values = own;
  throw std::runtime_error("the model has failed");
}

// THROWER names a library, whose function throws.
void table_and_a_librarys_throw(Communicator& world) try {
  void* const library = ::dlopen(std::getenv("THROWER"), RTLD_NOW);
  const auto thrower = reinterpret_cast<void (*)()>(::dlsym(library, "throw_privately"));
  std::optional<gridcast::Request> request;
  const AtEnd waits{[&] {
    let_the_others_call();
    (void)request->wait().error();
  }};
  const Ones table;
  request = start_sum(world, table);
  thrower();
} catch (int) {
}

// The library is loaded in mid-call, and catches its own exception, which may destroy the table.
void table_within_a_library(Communicator& world, bool is_destroyed) {
  const Ones table;
  gridcast::Request request = start_sum(world, table);
  void* const library = ::dlopen(std::getenv("THROWER"), RTLD_NOW);
  const auto fail = reinterpret_cast<void (*)(double*)>(::dlsym(library, "clear_by_throwing"));
  double other = 1;
  fail(is_destroyed ? table.values.data() : &other);
  let_the_others_call();
  (void)request.wait().error();
}

// These use the unwinder too.
void unwinds_without_a_throw(Communicator& world) {
  const Ones table;
  gridcast::Request request = start_sum(world, table);
  std::array<void*, 8> frames{};
  ::backtrace(frames.data(), frames.size());
  pthread_t thread{};
  ::pthread_create(
      &thread, nullptr, [](void* /*nothing*/) -> void* { ::pthread_exit(nullptr); }, nullptr);
  ::pthread_join(thread, nullptr);
  table.values[0] = 0;
  let_the_others_call();
  (void)request.wait().error();
}

void helper_uses_table(Communicator& world) {
  std::jthread helper;
  const AtEnd go{let_the_others_call};
  const Ones table;
  const gridcast::Sequence before = world.next_sequence();
  helper = std::jthread([&world, sum = chosen_sum(table)] {
    std::vector<double> mine(kCount, 1);
    (void)world.allreduce(mine, mine, sum).error();
  });
  while (world.next_sequence() == before) std::this_thread::yield();
  throw std::runtime_error("the model has failed");
}

void helpers_table(Communicator& world) {
  std::promise<gridcast::Reduction<double>> lent;
  const std::jthread helper([&, before = world.next_sequence()] {
    try {
      const AtEnd go{let_the_others_call};
      const Ones table;
      lent.set_value(chosen_sum(table));
      while (world.next_sequence() == before) std::this_thread::yield();
      throw std::runtime_error("a file is missing");
    } catch (const std::exception&) {
    }
  });
  std::vector<double> mine(kCount, 1);
  (void)world.allreduce(mine, mine, lent.get_future().get()).error();
}

void helpers_buffer(Communicator& world) {
  std::promise<std::span<double>> lent;
  const std::jthread helper([&, before = world.next_sequence()] {
    try {
      const AtEnd go{let_the_others_call};
      const Ones mine;
      lent.set_value(mine.values);
      while (world.next_sequence() == before) std::this_thread::yield();
      throw std::runtime_error("a file is missing");
    } catch (const std::exception&) {
    }
  });
  static const Ones table;
  std::vector<double> total(kCount);
  const std::span<double> mine = lent.get_future().get();
  (void)world.allreduce(mine, total, weighted_sum(table).borrowing()).error();
}

void open_buffer(Communicator& world) {
  std::jthread helper;
  const AtEnd go{let_the_others_call};
  const Ones mine;
  const gridcast::Sequence before = world.next_sequence();
  helper = std::jthread([&] { block_on_sum(world, mine); });
  while (world.next_sequence() == before) std::this_thread::yield();
  throw std::runtime_error("the model has failed");
}

// The helper's sum waits behind a barrier, so the node cannot read the buffer in time.
void queued_buffer(Communicator& world, bool zero_copy) {
  gridcast::Request barrier = world.start(gridcast::Call{});
  try {
    std::jthread helper;
    const AtEnd go{let_the_others_call};
    const Ones mine;
    const gridcast::Sequence before = world.next_sequence();
    helper = std::jthread([&world, zero_copy, values = mine.values] {
      static const Ones table;
      std::vector<double> total(kCount);
      gridcast::Call call = world.typed(gridcast::Collective::allreduce, values, total, 0, {},
                                        weighted_sum(table).borrowing());
      call.zero_copy = zero_copy;
      has_no_memory_for_copies = !zero_copy;
      const bool is_refused = world.run(call).error() == gridcast::Error::refused;
      if (is_refused) std::cout << "it was refused" << std::endl;
    });
    while (world.next_sequence() == before) std::this_thread::yield();
    throw std::runtime_error("the model has failed");
  } catch (const std::exception&) {
    (void)barrier.wait().error();
  }
}

// Says "it lives on" unless the operation has crashed it.
void unmapped_table(Communicator& world) {
  constexpr std::size_t kBytes = kCount * sizeof(double);
  ::prctl(PR_SET_DUMPABLE, 0);
  void* const memory =
      ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::optional<gridcast::Request> request;
  const AtEnd waits{[&] {
    let_the_others_call();
    (void)request->wait().error();
    std::cout << "it lives on" << std::endl;
  }};
  const AtEnd unmaps{[&] { ::mprotect(memory, kBytes, PROT_NONE); }};
  Ones table;
  table.values = {static_cast<double*>(memory), kCount};
  table.values[0] = 1;
  request = start_sum(world, table);
  throw std::runtime_error("the model has failed");
}

void buffer_before_the_call(Communicator& world) {
  std::jthread helper;
  const AtEnd go{let_the_others_call};
  const Ones mine;
  helper = std::jthread([&world, values = mine.values] {
    await("go", kForEver);
    static const Ones table;
    std::vector<double> total(kCount);
    (void)world.allreduce(values, total, weighted_sum(table).borrowing()).error();
  });
  throw std::runtime_error("the model has failed");
}

// The rest are correct programs, whose sums must succeed.
// This one differs from the last only in who writes the zeros, and that they are meant.
void zeros_before_the_call(Communicator& world) {
  const Ones mine;
  std::jthread helper;
  const AtEnd go{let_the_others_call};
  helper = std::jthread([&world, values = mine.values] {
    await("go", kForEver);
    std::ranges::fill(values, 0.0);
    static const Ones table;
    std::vector<double> total(kCount);
    (void)world.allreduce(values, total, weighted_sum(table).borrowing()).error();
  });
  throw std::runtime_error("the model has failed");
}

void unrelated(Communicator& world) {
  const Ones table;
  gridcast::Request request = start_sum(world, table);
  try {
    throw std::runtime_error("a file is missing");
  } catch (const std::exception&) {
    let_the_others_call();
    std::this_thread::sleep_for(200ms);
  }
  await("done", kForEver);
  (void)request.wait().error();
}

void polls_in_handler(Communicator& world) {
  const Ones table;
  gridcast::Request request = start_sum(world, table);
  try {
    throw std::runtime_error("a file is missing");
  } catch (const std::exception&) {
    let_the_others_call();
    while (!request.test()) std::this_thread::sleep_for(1ms);
  }
}

void helper_waits(Communicator& world) try {
  const Ones table;
  gridcast::Request request = start_sum(world, table);
  std::atomic<bool> is_about_to_wait = false;
  const std::jthread helper([&] {
    is_about_to_wait = true;
    (void)request.wait().error();
  });
  const AtEnd go{let_the_others_call};
  while (!is_about_to_wait) std::this_thread::yield();
  std::this_thread::sleep_for(200ms);
  throw std::runtime_error("a file is missing");
} catch (const std::exception&) {
}

// Says "it waited in vain" if the other ranks cannot finish.
void handler_waits_elsewhere(Communicator& world) {
  const Ones table;
  gridcast::Request request = start_sum(world, table);
  try {
    throw std::runtime_error("a file is missing");
  } catch (const std::exception&) {
    let_the_others_call();
    await("done", 40s);
    if (!std::filesystem::exists("done")) std::cout << "it waited in vain" << std::endl;
  }
  (void)request.wait().error();
}

// The lock is held as the exception is thrown.
void with_a_locking_operation(Communicator& world, bool waits_in_handler) {
  std::mutex mutex;
  std::vector<double> mine(kCount, 1);
  const auto add = [&](double left, double right) {
    const std::lock_guard lock(mutex);
    return left + right;
  };
  gridcast::Request request =
      world.start(world.typed(gridcast::Collective::allreduce, mine, mine, 0, {},
                              gridcast::custom<double>(add, "sum").borrowing()));
  try {
    const std::lock_guard lock(mutex);
    throw std::runtime_error("a file is missing");
  } catch (const std::exception&) {
    let_the_others_call();
    if (waits_in_handler) (void)request.wait().error();
  }
  (void)request.wait().error();
}

// The table is changed before the operation has ever run, and not by the exception.
void changes_table(Communicator& world) {
  const Ones table;
  gridcast::Request request = start_sum(world, table);
  throw_and_catch();
  table.values[0] = 5;
  let_the_others_call();
  (void)request.wait().error();
}

// The exception destroys the table, unless the handler waits.
void with_an_operation_that(Communicator& world, const std::function<void()>& step,
                            bool waits_in_handler, std::mutex& held) {
  std::vector<double> mine(kCount, 1);
  const Ones lasting;
  std::optional<gridcast::Request> request;
  try {
    const Ones brief;
    const auto add = [&step](double left, double right, std::span<const double> table) {
      step();
      return table[0] * (left + right);
    };
    request = world.start(world.typed(
        gridcast::Collective::allreduce, mine, mine, 0, {},
        gridcast::custom<double>(add, (waits_in_handler ? lasting : brief).values, "sum")
            .borrowing()));
    const std::lock_guard lock(held);
    throw std::runtime_error("a file is missing");
  } catch (const std::exception&) {
    if (waits_in_handler) {
      let_the_others_call();
      (void)request->wait().error();
    }
  }
  let_the_others_call();
  (void)request->wait().error();
}

void table_and_lock(Communicator& world) {
  std::mutex mutex;
  with_an_operation_that(
      world, [&] { const std::lock_guard lock(mutex); }, false, mutex);
}

// Its exit handler makes the file "copy exited" if it runs in another process than the rank.
void with_a_file(Communicator& world, bool reads, bool waits_in_handler) {
  static const pid_t rank = ::getpid();
  std::atexit([] {
    if (::getpid() != rank) ::mkdir("copy exited", 0700);
  });
  const int file = ::open("/dev/zero", O_RDWR);
  const auto use_file = [file, reads] {
    char byte = '+';
    if ((reads ? ::read(file, &byte, 1) : ::write(file, &byte, 1)) != 1) std::exit(1);
  };
  std::mutex unrelated;
  with_an_operation_that(world, use_file, waits_in_handler, unrelated);
}

// It throws nothing.
void stack_trace(Communicator& world) {
  const int file = ::open("/dev/zero", O_RDONLY);
  const auto add = [file](double left, double right) {
    char byte = 0;
    if (::read(file, &byte, 1) != 1) std::exit(1);
    return left + right;
  };
  std::vector<double> mine(kCount, 1);
  gridcast::Request request =
      world.start(world.typed(gridcast::Collective::allreduce, mine, mine, 0, {},
                              gridcast::custom<double>(add, "sum").borrowing()));
  _Unwind_Backtrace([](_Unwind_Context* /*frame*/, void* /*unused*/) { return _URC_NO_REASON; },
                    nullptr);
  let_the_others_call();
  (void)request.wait().error();
}

// Says "it was held up" if the sum takes long.
void with_another_thread(Communicator& world) {
  std::vector<double> mine(kCount, 1);
  std::mutex mutex;
  std::condition_variable news;
  bool is_ready = false;
  const auto add = [&](double left, double right) {
    std::unique_lock lock(mutex);
    news.wait(lock, [&] { return is_ready; });
    return left + right;
  };
  gridcast::Request request =
      world.start(world.typed(gridcast::Collective::allreduce, mine, mine, 0, {},
                              gridcast::custom<double>(add, "sum").borrowing()));
  throw_and_catch();
  {
    const std::lock_guard lock(mutex);
    is_ready = true;
  }
  let_the_others_call();
  if (!request.wait_for(19s)) std::cout << "it was held up" << std::endl;
  (void)request.wait().error();
}

// Says "it holds two copies" if another process keeps the field as it was.
void rewrites_a_field(Communicator& world) {
  constexpr long kBytes = 64 << 20;
  std::vector<char> field(kBytes, 1);
  const Ones table;
  gridcast::Request request = start_sum(world, table);
  throw_and_catch();
  std::ranges::fill(field, 2);
  siginfo_t child{};
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    const int id = std::atoi(process.path().filename().c_str());
    if (id == 0 || ::waitid(P_PID, id, &child, WEXITED | WNOHANG | WNOWAIT | __WALL) != 0) continue;
    long pages = 0;
    std::ifstream(process.path() / "statm") >> pages >> pages;
    if (pages * ::getpagesize() > kBytes / field.back()) std::cout << "it holds two copies\n";
  }
  let_the_others_call();
  (void)request.wait().error();
}

// Says "it has a child" if it has one of any kind, during the call or after it.
void leaves_no_child(Communicator& world) {
  const Ones table;
  gridcast::Request request = start_sum(world, table);
  try {
    throw std::runtime_error("a file is missing");
  } catch (const std::exception&) {
  }
  const bool is_seen = ::waitpid(-1, nullptr, WNOHANG | __WALL) >= 0;
  let_the_others_call();
  (void)request.wait().error();
  if (is_seen || ::waitpid(-1, nullptr, WNOHANG | __WALL) >= 0) std::cout << "it has a child\n";
}

// A local rank starts this thread for its first operation.
bool was_given_an_operation() {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    if (std::ifstream(thread.path() / "comm") >> name && name == "gridcast-op") return true;
  }
  return false;
}

// Its sum fails, but its exit handlers must run. A rank also skips them if its node takes a second
// to halt, as on a crowded host it may, so no time passes for this thread until they do.
void exits_in_handler(Communicator& world) {
  std::atexit([] {
    stopped_clock.reset();
    std::ofstream{"handled"};
  });
  const Ones table;
  const gridcast::Request request = start_sum(world, table);
  try {
    throw std::runtime_error("the model has failed");
  } catch (const std::exception&) {
    let_the_others_call();
    while (!was_given_an_operation()) std::this_thread::sleep_for(5ms);
    timespec now{};
    ::clock_gettime(CLOCK_MONOTONIC, &now);
    stopped_clock = now;
    std::ofstream{"exits"};
    std::exit(0);
  }
}

void waits_in_destructor(Communicator& world) try {
  const Ones table;
  gridcast::Request request = start_sum(world, table);
  const AtEnd waits{[&] {
    let_the_others_call();
    (void)request.wait().error();
  }};
  throw std::runtime_error("a file is missing");
} catch (const std::exception&) {
}

}  // namespace

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* operator new[](std::size_t size) {
  if (has_no_memory_for_copies && size >= 2 * kCount * sizeof(double)) throw std::bad_alloc();
  return operator new(size);
}
void operator delete[](void* memory) noexcept { operator delete(memory); }
void operator delete[](void* memory, std::size_t /*size*/) noexcept { operator delete(memory); }
#endif

// Stands in for the C library's, also where Gridcast calls it.
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock,
                                                            timespec* now) noexcept {
  if (clock != CLOCK_MONOTONIC || !stopped_clock) {
    return static_cast<int>(::syscall(SYS_clock_gettime, clock, now));
  }
  *now = *stopped_clock;
  return 0;
}

int main(int /*count*/, char** arguments) try {
  const std::map<std::string, void (*)(Communicator&)> modes = {
      {"table", table},
      {"table_and_handler", table_and_handler},
      {"table_and_long_handler", table_and_long_handler},
      {"table_and_wait", table_and_wait},
      {"table_and_later_wait", table_and_later_wait},
      {"table_and_rethrow", table_and_rethrow},
      {"shared_table", [](Communicator& on) { shared_table(on, 2 << 20, true); }},
      {"large_shared_table", [](Communicator& on) { shared_table(on, 128 << 20, true); }},
      {"lasting_shared_table", [](Communicator& on) { shared_table(on, 2 << 20, false); }},
      {"lasting_large_shared_table", [](Communicator& on) { shared_table(on, 128 << 20, false); }},
      {"table_and_a_librarys_throw", table_and_a_librarys_throw},
      {"table_within_a_library", [](Communicator& on) { table_within_a_library(on, true); }},
      {"throw_within_a_library", [](Communicator& on) { table_within_a_library(on, false); }},
      {"unwinds_without_a_throw", unwinds_without_a_throw},
      {"helper_uses_table", helper_uses_table},
      {"helpers_table", helpers_table},
      {"helpers_buffer", helpers_buffer},
      {"lock_and_later_wait", [](Communicator& on) { with_a_locking_operation(on, false); }},
      {"lock_and_wait", [](Communicator& on) { with_a_locking_operation(on, true); }},
      {"changes_table", changes_table},
      {"table_and_lock", table_and_lock},
      {"table_and_file", [](Communicator& on) { with_a_file(on, false, false); }},
      {"file_and_wait", [](Communicator& on) { with_a_file(on, false, true); }},
      {"table_and_reading", [](Communicator& on) { with_a_file(on, true, false); }},
      {"reading_and_wait", [](Communicator& on) { with_a_file(on, true, true); }},
      {"with_another_thread", with_another_thread},
      {"stack_trace", stack_trace},
      {"rewrites_a_field", rewrites_a_field},
      {"leaves_no_child", leaves_no_child},
      {"open_buffer", open_buffer},
      {"buffer_before_the_call", buffer_before_the_call},
      {"queued_buffer_and_no_memory", [](Communicator& on) { queued_buffer(on, false); }},
      {"queued_buffer_and_zero_copy", [](Communicator& on) { queued_buffer(on, true); }},
      {"unmapped_table", unmapped_table},
      {"zeros_before_the_call", zeros_before_the_call},
      {"unrelated", unrelated},
      {"polls_in_handler", polls_in_handler},
      {"helper_waits", helper_waits},
      {"handler_waits_elsewhere", handler_waits_elsewhere},
      {"exits_in_handler", exits_in_handler},
      {"waits_in_destructor", waits_in_destructor}};
  Communicator world = gridcast::join();
  if (!world.barrier()) return 2;
  const bool is_first = world.rank() == 0;
  const bool throws = world.rank() == 1;
  // Only the first of a node's members runs operations.
  if (std::getenv("EVERY_OTHER_RANK") != nullptr) {
    world = world.split("half", world.rank() % 2).communicator.value();
  }
  const std::string mode = arguments[1];
  if (throws) {
    modes.at(mode)(world);
    return 0;
  }
  await("go", kForEver);
  if (mode.starts_with("queued") && !world.barrier()) return 2;
  const Ones mine;
  const Ones total;
  const Ones table;
  const gridcast::Outcome sum = world.allreduce(mine.values, total.values, weighted_sum(table));
  const std::size_t ones = sum.members().size() - (mode == "zeros_before_the_call" ? 1 : 0);
  const bool is_right = std::ranges::count(total.values, ones) == kCount;
  std::cout << (!sum ? "it failed" : is_right ? "it is right" : "it is WRONG") << std::endl;
  std::ofstream{"done"};
  if (is_first) std::ofstream{"rank-0-is-done"};
} catch (const std::exception&) {
  return 1;
}
