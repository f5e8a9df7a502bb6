// Each pair of ranks on a node passes messages to and fro, while others come from the next node.
// The library's threads dawdle between counting a notice and posting it, as if they lost the core.
#include <dlfcn.h>
#include <semaphore.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <gridcast/gridcast.hpp>
#include <iostream>

extern "C" [[gnu::visibility("default")]] int sem_post(sem_t* semaphore) noexcept {
  static const auto post = reinterpret_cast<int (*)(sem_t*)>(::dlsym(RTLD_NEXT, "sem_post"));
  if (::gettid() != ::getpid()) ::usleep(20);
  return post(semaphore);
}

namespace {

// A wait that ends too soon is what leaves a blocking call with no outcome.
bool waits_to_the_end(gridcast::Request request) {
  constexpr std::chrono::milliseconds kTimeout(200);
  const auto began = std::chrono::steady_clock::now();
  const bool is_sound =
      request.wait_for(kTimeout) || std::chrono::steady_clock::now() - began >= kTimeout;
  if (!is_sound) std::cout << "a wait ended early." << std::endl;
  return request.wait() && is_sound;
}

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  const gridcast::Rank mate = world.rank() ^ 1;
  const gridcast::Rank far = world.rank() ^ 2;
  std::array<int, 1> word{};
  for (int round = 0; round < 200; ++round) {
    constexpr int kTurns = 100;
    for (int turn = 0; turn < kTurns; ++turn) {
      if (turn % 10 == 0 && !world.send(word, far)) return 1;
      if (!world.send(word, mate) || !waits_to_the_end(world.start_receive(word, mate))) return 1;
    }
    for (int turn = 0; turn < kTurns; turn += 10) {
      if (!world.receive(word, far)) return 1;
    }
  }
  std::cout << "passed." << std::endl;
}
