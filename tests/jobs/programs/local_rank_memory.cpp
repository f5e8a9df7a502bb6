// What becomes of a local rank's memory while a call has the use of it.
//
//   exec-as-root, exec-as-receiver   Rank 1 calls exec() with a broadcast open. Its leader is
//   stopped
//                                    until the new image has other bytes at the buffer's address.
//   main-ends                        The main thread ends, and another makes a sum.
//   tracer                           Says whether the library chooses who may trace the process.
//   no-reading, no-writing BYTES     Rank 1 sums a buffer of which so many bytes are protected so.
//   mends-faults                     All sum into a read-only page, which their own handler opens.
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;

constexpr long kValue = 4711;
constexpr std::size_t kElements = 256;

std::span<long> field_at_fixed_address() {
  void* const memory =
      ::mmap(reinterpret_cast<void*>(0x2000'0000), kElements * sizeof(long), PROT_READ | PROT_WRITE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  if (memory == MAP_FAILED) std::abort();
  return {static_cast<long*>(memory), kElements};
}

char state_of(const std::string& process) {
  std::string line;
  std::getline(std::ifstream("/proc/" + process + "/stat"), line);
  return line.empty() ? 'Z' : line.at(line.rfind(')') + 2);
}

// It holds the old image's socket open, as the kernel does for a moment, so that only the life
// sign tells of the exec().
int be_successor(const std::string& leader) {
  const std::span<long> field = field_at_fixed_address();
  ::kill(std::stoi(leader), SIGCONT);
  while (state_of(leader) != 'Z' && field[0] == 0) std::this_thread::sleep_for(10ms);
  std::puts(field[0] == 0 ? "the successor is untouched" : "WRONG: the successor is overwritten");
  return 0;
}

int exec_in_broadcast(int root) {
  gridcast::Communicator world = gridcast::join();
  std::array<pid_t, 1> leader = {::getpid()};
  if (!world.broadcast(leader, 0)) return 2;
  const std::span<long> field = field_at_fixed_address();
  if (world.rank() == root) std::ranges::fill(field, kValue);
  gridcast::Call call = world.typed(gridcast::Collective::broadcast, field, field, root);
  call.zero_copy = true;
  if (world.rank() == 1) {
    while (::access("all-have-called", F_OK) != 0) std::this_thread::sleep_for(10ms);
    const std::string id = std::to_string(leader[0]);
    ::kill(leader[0], SIGSTOP);
    while (state_of(id) != 'T') std::this_thread::sleep_for(1ms);
    const gridcast::Request request = world.start(call);
    for (int file = 3; file < 64; ++file) ::dup2(file, 100 + file);
    ::execl("/proc/self/exe", "successor", "successor", id.c_str(), nullptr);
    return 2;
  }
  gridcast::Request request = world.start(call);
  std::puts("called");
  const gridcast::Outcome outcome = request.wait();
  const bool is_wrong = outcome && std::ranges::count(field, kValue) != kElements;
  std::printf("%sended: %s\n", is_wrong ? "WRONG: " : "", outcome.message().c_str());
  return 0;
}

int sum_protected(bool protects_input, std::size_t page) {
  gridcast::Communicator world = gridcast::join();
  auto* const memory = static_cast<std::byte*>(
      ::mmap(nullptr, 6 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const std::span input(reinterpret_cast<long*>(memory) + 1, 3 * page / sizeof(long) - 1);
  const std::span output(reinterpret_cast<long*>(memory + 3 * page) + 1, input.size());
  std::ranges::fill(input, 1);
  ::mprotect(memory, 3 * page, PROT_READ);
  if (!world.allreduce(input, output, gridcast::Op::sum)) return 2;
  std::puts("summed");
  while (::access("go", F_OK) != 0) std::this_thread::sleep_for(10ms);
  std::ranges::fill(output, 0);
  if (world.rank() == 1) {
    ::mprotect(memory + (protects_input ? 1 : 4) * page, page,
               protects_input ? PROT_NONE : PROT_READ);
  }
  const gridcast::Outcome outcome = world.allreduce(input, output, gridcast::Op::sum);
  // Rank 1 may have given its whole input by the time that it comes to write.
  const bool is_sum = !protects_input && world.rank() != 1 &&
                      std::ranges::count(output, world.size()) == std::ssize(output);
  std::printf("%sended: %s\n", outcome && !is_sum ? "WRONG: " : "", outcome.message().c_str());
  return 0;
}

int sum_and_mend_the_fault() {
  static const std::span<long> output = field_at_fixed_address();
  std::signal(SIGSEGV, [](int /*number*/) {
    ::mprotect(output.data(), output.size_bytes(), PROT_READ | PROT_WRITE);
  });
  gridcast::Communicator world = gridcast::join();
  ::mprotect(output.data(), output.size_bytes(), PROT_READ);
  const std::vector<long> input(output.size(), 1);
  const bool summed = static_cast<bool>(world.allreduce(input, output, gridcast::Op::sum));
  return summed && std::ranges::count(output, world.size()) == std::ssize(output) ? 0 : 1;
}

[[noreturn]] void sum_after_main_ends() {
  std::thread([world = gridcast::join()]() mutable {
    while (state_of(std::to_string(::getpid())) != 'Z') std::this_thread::sleep_for(1ms);
    std::array<int, 1> count = {1};
    const bool summed = static_cast<bool>(world.allreduce(count, count, gridcast::Op::sum));
    std::exit(summed && count[0] == world.size() ? 0 : 1);
  }).detach();
  ::pthread_exit(nullptr);
}

}  // namespace

// A process has one such choice, and Open MPI has made it already.
extern "C" [[gnu::visibility("default")]] int prctl(int option, ...) noexcept {
  if (option == PR_SET_PTRACER) std::puts("WRONG: the tracer was replaced");
  return 0;
}

int main(int /*argc*/, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string mode = argv[1];
  if (mode == "successor") return be_successor(argv[2]);
  if (mode == "main-ends") sum_after_main_ends();
  if (mode.starts_with("no-")) return sum_protected(mode == "no-reading", std::stoul(argv[2]));
  if (mode == "mends-faults") return sum_and_mend_the_fault();
  if (mode == "tracer") return gridcast::join().barrier() ? 0 : 1;
  return exec_in_broadcast(mode == "exec-as-root" ? 1 : 2);
}
