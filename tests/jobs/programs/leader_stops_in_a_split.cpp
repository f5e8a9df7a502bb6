// usage: leader_stops_in_a_split read|write. Rank 2 stops at the last moment before it reads rank
// 3's colour, or gives it another's. A second thread of rank 3 then abandons the split.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;

std::atomic<long> stops_before = -1;  // A system call.

void stop_if_due(long call, int file) {
  if (stops_before != call) return;
  std::error_code ignored;
  const auto target =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  if (target.filename() == "mem" && stops_before.exchange(-1) == call) std::raise(SIGSTOP);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] ssize_t read(int file, void* bytes, std::size_t size) {
  stop_if_due(SYS_read, file);
  return ::syscall(SYS_read, file, bytes, size);
}

extern "C" [[gnu::visibility("default")]] ssize_t write(int file, const void* bytes,
                                                        std::size_t size) {
  stop_if_due(SYS_write, file);
  return ::syscall(SYS_write, file, bytes, size);
}

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  std::cout << "joined" << std::endl;
  if (!world.barrier()) return 2;
  if (world.rank() == 2) stops_before = std::string(arguments[1]) == "read" ? SYS_read : SYS_write;
  std::jthread watchdog([&] {
    if (world.rank() != 3) return;
    while (::access("go", F_OK) != 0) std::this_thread::sleep_for(5ms);
    world.abandon();
  });
  const gridcast::Error error = world.split("first", world.rank() % 2).outcome.error();
  watchdog.join();
  if (error == gridcast::Error::evicted) std::cout << "abandoned" << std::endl;
  for (long some_rejoined = 0; some_rejoined == 0;) {
    std::array<long, 1> rejoined = {world.rejoined() ? 1 : 0};
    const gridcast::Outcome asked = world.allreduce(rejoined, rejoined, gridcast::Op::max);
    if (needs_rejoin(asked.error())) world = world.rejoin();
    if (asked) some_rejoined = rejoined[0];
  }
  const gridcast::Split second = world.split("second", world.rank() % 2);
  const bool is_right = second.outcome && second.communicator->size() == world.size() / 2;
  std::cout << (is_right ? "returned" : "WRONG: the split after rejoining") << std::endl;
}
