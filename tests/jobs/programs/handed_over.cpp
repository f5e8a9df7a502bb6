// The main thread hands messages to another, which makes all the calls. That one's allocator then
// gives the library blocks of the main heap. Prints how many bytes stay allocated for each call.
#include <malloc.h>

#include <algorithm>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <semaphore>
#include <thread>

int main() {
  constexpr long kCalls = 4000;
  gridcast::Communicator world = gridcast::join();
  std::vector<std::string> messages;
  std::binary_semaphore is_full(0);
  std::binary_semaphore is_empty(0);
  const std::jthread caller([&] {
    for (long call = 0; call < 2 * kCalls; ++call) {
      is_full.acquire();
      messages.clear();
      if (!world.barrier()) gridcast::abort();
      is_empty.release();
    }
  });
  const auto allocated_after_calls = [&] {
    for (long call = 0; call < kCalls; ++call) {
      for (std::size_t size = 16; size < 1024; size += 16) messages.emplace_back(size, 'x');
      is_full.release();
      is_empty.acquire();
    }
    return static_cast<long>(::mallinfo2().uordblks);
  };
  const long before = allocated_after_calls();
  std::cout << std::max(0L, allocated_after_calls() - before) / kCalls << std::endl;
}
