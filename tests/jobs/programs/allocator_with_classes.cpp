// Rank 0 throws and catches while a sum is open. Its allocator has a lock for each class of sizes,
// and the one for zeroed blocks is held when the first snapshot is made.
#include <linux/futex.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

std::atomic<int> zeroed_blocks = 0;
std::atomic<pid_t> rank_process = 0;
std::atomic<int> is_held = 0;
// Shared mappings are copied in a snapshot, so a file says whether there has been one.
constexpr const char* kHasWaited = "a snapshot has waited";

// The C library allocates room for 32 handlers at a time.
void fill_the_list_of_exit_handlers() {
  const auto add_one = [] { std::atexit([] {}); };
  for (const int before = zeroed_blocks; zeroed_blocks == before;) add_one();
  for (int added = 1; added < 32; ++added) add_one();
}

}  // namespace

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
extern "C" void* __libc_calloc(std::size_t, std::size_t);  // NOLINT: the C library's name.
extern "C" [[gnu::visibility("default")]] void* calloc(std::size_t count,
                                                       std::size_t size) noexcept {
  if (::gettid() == rank_process) ++zeroed_blocks;
  if (is_held != 0 && ::getpid() != rank_process && ::mkdir(kHasWaited, 0700) == 0) {
    for (;;) ::syscall(SYS_futex, &is_held, FUTEX_WAIT_PRIVATE, 1, nullptr);
  }
  return __libc_calloc(count, size);
}
#endif

int main() {
  rank_process = ::getpid();
  gridcast::Communicator world = gridcast::join();
  gridcast::Communicator other = world.duplicate("other").communicator.value();
  const std::vector<long> mine{world.rank() + 3};
  std::vector<long> total(1);
  if (world.rank() != 0) (void)other.barrier().error();
  gridcast::Request request = world.start(world.typed(gridcast::Collective::allreduce, mine, total,
                                                      0, {}, gridcast::custom<long>(std::plus())));
  if (world.rank() == 0) {
    fill_the_list_of_exit_handlers();
    is_held = 1;
    try {
      throw std::runtime_error("a file is missing");
    } catch (const std::exception&) {
    }
    (void)other.barrier().error();
  }
  const bool has_succeeded = static_cast<bool>(request.wait());
  std::cout << (!has_succeeded ? "it failed\n" : total[0] == 7 ? "it is right\n" : "it is WRONG\n");
}
