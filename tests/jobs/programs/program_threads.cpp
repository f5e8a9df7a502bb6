// usage: program_threads CASE. Each case needs the library to tell its threads from the program's.
#include <pthread.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

// What a compiler makes of `#pragma omp parallel`.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] void GOMP_parallel(void (*body)(void*), void* data,
                                                             unsigned threads, unsigned flags);

namespace {

using gridcast::Communicator;
using gridcast::Outcome;

void wait_until(const std::function<bool()>& condition) {
  while (!condition()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

// On rank 0, the thread that owns the input throws in mid-call. Only then does rank 1 call.
void sum_beside_an_exception(Communicator& world) {
  using Field = std::vector<double>;
  Field memory(1 << 20, 1);
  Field total(memory.size());
  std::jthread owner;
  if (world.rank() == 0) {
    owner = std::jthread([&] {
      try {
        const auto destroy = [](Field* field) { std::ranges::fill(*field, -7); };
        const std::unique_ptr<Field, decltype(destroy)> field(&memory, destroy);
        wait_until([&] { return world.next_sequence() > 0; });
        throw std::runtime_error("a file is missing");
      } catch (const std::exception& error) {
        std::ofstream("destroyed") << error.what();
      }
    });
  } else {
    wait_until([] { return std::filesystem::exists("destroyed"); });
  }
  if (!world.allreduce(memory, total, gridcast::Op::sum)) gridcast::abort();
  std::cout << "the least sum is " << std::ranges::min(total) << '\n';
}

Outcome save_and_sum_beside_a_team(Communicator& world) {
  GOMP_parallel([](void*) {}, nullptr, 0, 0);
  std::vector<double> mine(100, 1);
  std::vector<double> total(mine.size());
  const auto add = gridcast::custom<double>([&](double a, double b) { return mine[0] * (a + b); });
  for (int step = 0; step < 1000; ++step) {
    if (Outcome saved = world.save({{"mine", mine}}); !saved) return saved;
    for (int call = 0; call < 20; ++call) {
      if (Outcome sum = world.allreduce(mine, total, add); !sum) return sum;
    }
  }
  return world.flush();
}

[[noreturn]] void outlive_the_main_thread(const Communicator& world) {
  static Communicator kept = world;
  std::thread([main = ::pthread_self()] {
    ::pthread_join(main, nullptr);
    std::this_thread::sleep_for(std::chrono::seconds(1));
    if (kept.barrier()) std::cout << "has met the others\n";
  }).detach();
  ::pthread_exit(nullptr);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string name = arguments[1];
  Communicator world = gridcast::join();
  if (name == "exception") sum_beside_an_exception(world);
  if (name == "team") std::cout << save_and_sum_beside_a_team(world) << '\n';
  if (name == "outlives") outlive_the_main_thread(world);
  world.leave();
  std::cout << "has left" << std::endl;
  if (name == "pthread_exit") ::pthread_exit(nullptr);
}
