// Nine timesteps beside another thread. Only in every fourth may the state be read.
#include <sys/mman.h>

#include <future>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main() {
  constexpr std::size_t kSize = 1 << 20;
  gridcast::Communicator world = gridcast::join();
  std::promise<void> end;
  const auto other = std::async(std::launch::async, [ended = end.get_future()] { ended.wait(); });
  void* const pages = ::mmap(nullptr, kSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const std::span field(static_cast<char*>(pages), kSize);
  gridcast::Outcome outcome;
  for (int step = 0; outcome && step < 9; ++step) {
    ::mprotect(pages, kSize, step % 4 == 0 ? PROT_READ : PROT_NONE);
    outcome = world.begin_timestep({{"field", field}});
    if (outcome.saved() && world.rank() == 0) std::cout << "saved " << step << ".\n";
  }
  end.set_value();
  return outcome && world.finish() ? 0 : 1;
}
