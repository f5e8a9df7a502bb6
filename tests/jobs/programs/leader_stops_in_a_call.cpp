// usage: leader_stops_in_a_call read|write [custom]. Rank 2 stops at the last moment before it
// reads or writes a buffer of rank 3, which then abandons the call and uses its buffers for other
// things.
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;

constexpr long kOtherUse = 1000;

std::atomic<long> stops_before = -1;  // A system call.
std::atomic<bool> has_abandoned = false;

// Returns whether it has stopped.
bool stop_if_due(long call, int file, std::size_t size) {
  if (stops_before != call || size < 1024) return false;
  std::error_code ignored;
  const auto target =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  return target.filename() == "mem" && stops_before.exchange(-1) == call &&
         std::raise(SIGSTOP) == 0;
}

void insist(bool is_right, const char* what) {
  if (!is_right) std::cout << "WRONG: " << what << std::endl;
}

bool all_are(const std::vector<long>& numbers, long value) {
  return std::ranges::count(numbers, value) == std::ssize(numbers);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] ssize_t read(int file, void* bytes, std::size_t size) {
  const bool has_stopped = stop_if_due(SYS_read, file, size);
  const ssize_t count = ::syscall(SYS_read, file, bytes, size);
  if (has_stopped && count > 0)
    insist(*static_cast<long*>(bytes) != kOtherUse, "an abandoned input was read");
  return count;
}

extern "C" [[gnu::visibility("default")]] ssize_t write(int file, const void* bytes,
                                                        std::size_t size) {
  stop_if_due(SYS_write, file, size);
  return ::syscall(SYS_write, file, bytes, size);
}

int main(int count, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  std::cout << "joined" << std::endl;
  if (world.rank() == 2) stops_before = std::string(arguments[1]) == "read" ? SYS_read : SYS_write;
  if (!world.barrier()) return 2;
  std::vector<long> ones(20'000, 1);
  std::vector<long> total(ones.size());
  gridcast::Call call = world.typed(gridcast::Collective::allreduce, ones, total);
  call.zero_copy = true;
  if (count > 2) {
    call.op = gridcast::Op::custom;
    call.combine = [](void* into, const void* from, std::size_t elements) {
      insist(!has_abandoned, "an abandoned operation ran");
      for (std::size_t i = 0; i < elements; ++i) {
        static_cast<long*>(into)[i] += static_cast<const long*>(from)[i];
      }
    };
  }
  gridcast::Request request = world.start(call);
  if (world.rank() == 3) {
    while (::access("go", F_OK) != 0) std::this_thread::sleep_for(5ms);
    request.abandon();
    has_abandoned = true;
    std::ranges::fill(ones, kOtherUse);
    std::ranges::fill(total, kOtherUse);
    std::cout << "abandoned" << std::endl;
  }
  const gridcast::Outcome sum = request.wait();
  insist(!sum || all_are(total, world.size()), "the sum");
  for (long some_rejoined = 0; some_rejoined == 0;) {
    std::array<long, 1> rejoined = {world.rejoined() ? 1 : 0};
    const gridcast::Outcome asked = world.allreduce(rejoined, rejoined, gridcast::Op::max);
    if (needs_rejoin(asked.error())) world = world.rejoin();
    if (asked) some_rejoined = rejoined[0];
  }
  if (world.rank() == 3) insist(all_are(total, kOtherUse), "an abandoned output was written");
  has_abandoned = false;
  std::ranges::fill(ones, 1);
  insist(world.run(call) && all_are(total, world.size()), "the sum after rejoining");
  std::cout << "returned" << std::endl;
}
