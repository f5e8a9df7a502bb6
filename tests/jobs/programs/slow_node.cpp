// usage: slow_node, with two ranks a node. Node 0 is as slow as one that gets little CPU: it reads
// its second rank's memory at a MiB in 3 s. Its ranks sum 2 MiB between them, which is work that it
// does in one go. It must still be a member afterwards.
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <vector>

namespace {

std::atomic<std::size_t> bytes_read = 0;
std::atomic<bool> is_slow = false;

}  // namespace

extern "C" [[gnu::visibility("default")]] ssize_t read(int file, void* bytes, std::size_t size) {
  if (is_slow) {
    bytes_read += size;
    ::usleep(3 * size);
  }
  return ::syscall(SYS_read, file, bytes, size);
}

int main() {
  gridcast::Communicator world = gridcast::join();
  auto [split, node] = world.split("node", world.rank() / 2);
  if (!split) return 2;
  if (world.rank() < 2) {
    std::vector<double> ones((2 << 20) / sizeof(double), 1);
    is_slow = world.rank() == 0;
    if (!node->allreduce(ones, ones, gridcast::Op::sum)) return 1;
    if (std::ranges::count(ones, 2) != std::ssize(ones)) return 1;
    if (is_slow.exchange(false) && bytes_read < 2 << 20) return 2;
  }
  const gridcast::Outcome outcome = world.barrier();
  std::cout << outcome << std::endl;
  return outcome ? 0 : 1;
}
