// usage: held_at_the_throw MODE. Rank 0 throws and catches while a sum is open, and something that
// its operation needs is held. Each mode is a function below.
#include <pthread.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <shared_mutex>
#include <thread>

namespace {

using Action = std::function<void()>;

struct Job {
  gridcast::Communicator world = gridcast::join();
  gridcast::Communicator other = world.duplicate("other").communicator.value();

  // The operation cannot run before `meanwhile` has ended.
  std::string sum(const std::function<long(long, long)>& add, const Action& meanwhile) {
    const std::vector<long> mine{world.rank() + 3};
    std::vector<long> total(1);
    if (world.rank() != 0) (void)other.barrier().error();
    gridcast::Request request =
        world.start(world.typed(gridcast::Collective::allreduce, mine, total, 0, {},
                                gridcast::custom<long>(add).borrowing()));
    if (world.rank() == 0) {
      meanwhile();
      (void)other.barrier().error();
    }
    return !request.wait() ? "failed" : total[0] == 7 ? "is right" : "is WRONG";
  }
};

void throw_and_catch() try {
  throw std::runtime_error("a file is missing");
} catch (const std::exception&) {
}

// A FILE notes its holder's address, whose lower half was once read as a mutex's owner.
void on_a_thread_whose_address_looks_negative(Action action) {
  constexpr std::size_t kPeriod = std::size_t{1} << 32;
  constexpr std::size_t kStack = 1 << 20;
  char* const room = static_cast<char*>(
      ::mmap(nullptr, kPeriod + kStack, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  char* const stack = room + (kPeriod / 2 - reinterpret_cast<std::uintptr_t>(room)) % kPeriod;
  ::mprotect(stack, kStack, PROT_READ | PROT_WRITE);
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstack(&attributes, stack, kStack);
  const auto run = [](void* what) -> void* { return (*static_cast<Action*>(what))(), nullptr; };
  pthread_t thread{};
  if (::pthread_create(&thread, &attributes, run, &action) != 0) std::abort();
  ::pthread_join(thread, nullptr);
}

std::string file(Job& job) {
  std::FILE* const log = std::fopen("/dev/null", "w");
  const auto add = [log](long left, long right) {
    std::fprintf(log, "%ld + %ld\n", left, right);
    return left + right;
  };
  return job.sum(add, [log] {
    on_a_thread_whose_address_looks_negative([log] {
      ::flockfile(log);
      std::jthread{throw_and_catch}.join();
      ::funlockfile(log);
    });
  });
}

void allocate() {
  void* const volatile block = std::malloc(3000);
  std::free(block);
}

std::string allocator(Job& job) {
  const auto add = [](long left, long right) { return allocate(), left + right; };
  const auto throw_beside_allocations = [] {
    std::atomic<bool> has_begun = false;
    const std::jthread other([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); has_begun = true) allocate();
    });
    while (!has_begun) std::this_thread::yield();
    throw_and_catch();
  };
  std::string said = "is right";
  for (int round = 0; round < 30 && said == "is right"; ++round) {
    said = job.sum(add, throw_beside_allocations);
  }
  return said;
}

// fork() holds the allocator. The child lives until the sum is over.
std::string forking(Job& job) {
  std::string said = "is right";
  for (int round = 0; round < 120 && said == "is right"; ++round) {
    std::array<int, 2> ends{};
    if (::pipe(ends.data()) != 0) std::abort();
    std::atomic<int> ready = 0;
    const auto meet = [&] {
      for (++ready; ready < 2;) std::this_thread::yield();
    };
    const auto fork_soon = [&] {
      meet();
      const auto then = std::chrono::steady_clock::now() + std::chrono::microseconds(round % 60);
      while (std::chrono::steady_clock::now() < then) {
      }
      if (::fork() != 0) return;
      ::close(ends[1]);
      char none = 0;
      std::_Exit(static_cast<int>(::read(ends[0], &none, 1)));
    };
    said = job.sum(std::plus<long>(), [&] {
      const std::jthread other(fork_soon);
      meet();
      throw_and_catch();
    });
    for (const int end : ends) ::close(end);
    ::wait(nullptr);
  }
  return said;
}

std::string shared_mutex(Job& job) {
  std::shared_mutex mutex;
  const auto add = [&](long left, long right) {
    const std::shared_lock lock(mutex);
    return left + right;
  };
  return job.sum(add, [&] {
    const std::lock_guard lock(mutex);
    throw_and_catch();
  });
}

// The sum does not depend on the log, which is whole whenever its mutex is free.
std::string half_changed(Job& job) {
  std::mutex mutex;
  auto log = std::make_unique<std::vector<long>>();
  const auto add = [&](long left, long right) {
    const std::lock_guard lock(mutex);
    log->push_back(left);
    return left + right;
  };
  return job.sum(add, [&] {
    const std::lock_guard lock(mutex);
    log.reset();
    std::jthread{throw_and_catch}.join();
    log = std::make_unique<std::vector<long>>();
  });
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string, std::string (*)(Job&)> modes = {{"file", file},
                                                              {"allocator", allocator},
                                                              {"forking", forking},
                                                              {"half_changed", half_changed},
                                                              {"shared_mutex", shared_mutex}};
  Job job;
  std::cout << "it " + modes.at(arguments[1])(job) << std::endl;
}
