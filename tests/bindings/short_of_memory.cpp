// usage: short_of_memory N. The Nth allocation fails while this lone rank collects an outcome, once
// for a success and once for a refusal. It prints whether any failed, unless it has died of it.
#include <cstdlib>
#include <iostream>
#include <thread>
#include <utility>

#include "gridcast/gridcast.hpp"

namespace {
thread_local int allocations_until_failure = 0;
}

void* operator new(std::size_t size) {
  if (allocations_until_failure > 0 && --allocations_until_failure == 0) throw std::bad_alloc();
  return std::malloc(size);
}
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return std::malloc(size);
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*size*/) noexcept { std::free(memory); }

int main(int /*argc*/, char** argv) {
  gridcast::Communicator world = gridcast::join();
  gridcast::Request success = world.start({});
  gridcast::Request refusal =
      world.start({.refusal = "a reason that is too long to be kept inline"});
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  allocations_until_failure = std::atoi(argv[1]);
  for (gridcast::Request* request : {&success, &refusal}) {
    try {
      (void)request->wait().error();
    } catch (const std::bad_alloc&) {
      if (!request->wait_for(std::chrono::seconds(10))) std::cout << "an outcome is lost\n";
    }
  }
  std::cout << (std::exchange(allocations_until_failure, 0) > 0 ? "none failed\n" : "one failed\n");
}
