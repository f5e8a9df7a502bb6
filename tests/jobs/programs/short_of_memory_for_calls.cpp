// Joins while the thread that makes the node's calls is refused its allocation number argv[1].
#include <sys/prctl.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

std::atomic<long> until_failure = -1;

bool fails() {
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  return std::string_view(name.data()) == "gridcast-calls" && until_failure-- == 0;
}

}  // namespace

void* operator new(std::size_t size) {
  void* const memory = fails() ? nullptr : std::malloc(size);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*size*/) noexcept { std::free(memory); }

int main(int /*argc*/, char** argv) {
  until_failure = std::atol(argv[1]);
  gridcast::Communicator world = gridcast::join();
  std::cout << (until_failure < 0 ? "joined, one short" : "joined with all") << std::endl;
  return world.barrier() ? 0 : 1;
}
