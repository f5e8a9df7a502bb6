// Rank 1 starts a barrier, and stops before its node's thread has had it. The others call with a
// deadline. The test gives each cue by making a file.
#include <dlfcn.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

// The node's thread then seems to be at work, and is not woken.
thread_local bool keeps_from_the_node = false;

}  // namespace

#pragma GCC visibility push(default)
extern "C" int pthread_mutex_trylock(pthread_mutex_t* mutex) noexcept {
  if (keeps_from_the_node) return EBUSY;
  return reinterpret_cast<int (*)(pthread_mutex_t*)>(::dlsym(RTLD_NEXT, __func__))(mutex);
}

extern "C" int eventfd_write(int file, eventfd_t value) {
  return keeps_from_the_node || ::write(file, &value, sizeof value) > 0 ? 0 : -1;
}
#pragma GCC visibility pop

int main() {
  gridcast::Communicator world = gridcast::join();
  if (!world.barrier()) return 2;
  std::cout << "joined" << std::endl;
  while (::access(world.rank() == 1 ? "first-go" : "go", F_OK) != 0) ::usleep(5000);
  if (world.rank() != 1) world.set_deadline(std::chrono::milliseconds(500));
  keeps_from_the_node = world.rank() == 1;
  gridcast::Request request = world.start({});
  keeps_from_the_node = false;
  if (world.rank() == 1) std::raise(SIGSTOP);
  std::cout << "called" << std::endl;
  std::cout << request.wait() << "\nreturned" << std::endl;
}
