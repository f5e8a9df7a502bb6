// usage: throws_from_a_handler RANK [beside]. That rank's signal handler throws while it waits in a
// barrier, which the others enter only afterwards. With `beside`, another of its threads is waiting
// for another call already.
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using gridcast::Communicator;

// Returns once that thread has made that call on `over`, and has slept for a while.
void await_sleep_in_a_call(const Communicator& over, gridcast::Sequence call, pid_t thread) {
  for (int asleep = 0; asleep < 20;) {
    std::this_thread::sleep_for(20ms);
    std::string line;
    std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread) + "/stat"), line);
    const bool sleeps = over.next_sequence() > call && line.at(line.rfind(')') + 2) == 'S';
    asleep = sleeps ? asleep + 1 : 0;
  }
}

void throw_in_a_barrier(Communicator& world) try {
  std::signal(SIGUSR1, [](int /*signal*/) {
    std::ofstream{"thrown"};
    throw std::runtime_error("the time is up");
  });
  const std::jthread timer([&world, caller = ::pthread_self(), call = world.next_sequence()] {
    await_sleep_in_a_call(world, call, ::getpid());
    ::pthread_kill(caller, SIGUSR1);
  });
  (void)world.barrier().error();
} catch (const std::runtime_error&) {
}

}  // namespace

int main(int count, char** arguments) {
  const bool beside = count > 2;
  Communicator world = gridcast::join();
  Communicator other = world.split("other", 0).communicator.value();
  if (world.rank() == std::stoi(arguments[1])) {
    std::atomic<pid_t> helpers_id = 0;
    std::jthread helper;
    if (beside) {
      const gridcast::Sequence call = other.next_sequence();
      helper = std::jthread([&] {
        helpers_id = ::gettid();
        (void)other.barrier().error();
      });
      while (helpers_id == 0) std::this_thread::yield();
      await_sleep_in_a_call(other, call, helpers_id);
    }
    throw_in_a_barrier(world);
  } else {
    while (!std::filesystem::exists("thrown")) std::this_thread::sleep_for(10ms);
    (void)world.barrier().error();
    if (beside) (void)other.barrier().error();
  }
  (void)world.barrier().error();
  std::cout << "through" << std::endl;
}
