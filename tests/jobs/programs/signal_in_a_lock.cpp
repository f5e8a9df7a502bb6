// Signals that come at the worst moments.
//
//   join     The node's thread has a head start on the one that joins. Says when a signal comes.
//   locks    Rank 1 polls two barriers, and takes a signal just as it has taken its first lock,
//   then
//            its second, and so on. The handler stays until rank 0 has finished both.
//   malloc   Likewise, but the signal comes while the program's thread holds its allocator's lock.
#include <dlfcn.h>
#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <gridcast/gridcast.hpp>

namespace {

constexpr int kLocks = 12;
bool delays_after_new_threads = false;
thread_local int locks_until_signal = 0;
volatile std::sig_atomic_t handled = 0;

void make_file(const char* name) { ::close(::open(name, O_CREAT | O_WRONLY, 0600)); }

void take_file(const char* name) {
  while (::unlink(name) != 0) ::usleep(1000);
}

void stay(int /*signal*/) {
  make_file("in-handler");
  take_file("finished");
  handled = 1;
}

// malloc_stats() writes to stderr with the lock held.
void raise_inside_the_allocator() {
  const auto write = [](void* /*cookie*/, const char* /*text*/, std::size_t size) -> ssize_t {
    if (handled == 0) std::raise(SIGUSR1);
    return static_cast<ssize_t>(size);
  };
  stderr = ::fopencookie(nullptr, "w", {.write = write});
  std::setvbuf(stderr, nullptr, _IONBF, 0);
  ::malloc_stats();
}

template <class Function>
Function* next(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" int pthread_mutex_lock(pthread_mutex_t* mutex) noexcept {
  const int result = next<int(pthread_mutex_t*)>("pthread_mutex_lock")(mutex);
  if (locks_until_signal > 0 && --locks_until_signal == 0) std::raise(SIGUSR1);
  return result;
}

extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                              void* (*body)(void*), void* argument) noexcept {
  using Create = int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);
  const int result = next<Create>("pthread_create")(thread, attributes, body, argument);
  if (delays_after_new_threads) ::usleep(100'000);
  return result;
}
#pragma GCC visibility pop

int main(int /*argc*/, char** argv) {
  const std::string mode = argv[1];
  if (mode == "join") {
    std::signal(SIGUSR1, [](int /*signal*/) { ::_exit(0); });
    delays_after_new_threads = true;
    ::dprintf(STDOUT_FILENO, "joining\n");
    gridcast::join();
    return 1;
  }
  std::signal(SIGUSR1, stay);
  gridcast::Communicator world = gridcast::join();
  for (int lock = 1; lock <= (mode == "locks" ? kLocks : 1); ++lock) {
    if (world.rank() == 0) take_file("in-handler");
    gridcast::Request first = world.start({});
    gridcast::Request second = world.start({});
    if (world.rank() == 1) {
      handled = 0;
      mode == "locks" ? void(locks_until_signal = lock) : raise_inside_the_allocator();
      while (handled == 0) static_cast<void>(second.test());
    }
    const bool finished = first.wait() && second.wait();
    if (world.rank() == 0) make_file("finished");
    if (!finished) gridcast::abort();
  }
}
