// usage: exit-hook-program return|errx|quick_exit|thread. Ends so, with 3, and fails with another
// code unless the hook has run first, with that status, and has found main's array as main left it.
#include <err.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <thread>

#include "os/exit_hook.hpp"

namespace {

constexpr int kCount = 4096;

const volatile long* mains_array = nullptr;
bool hooked = false;

void require_hooked() {
  if (!hooked) ::_exit(4);
}

[[gnu::no_sanitize("address")]] void hook(int status) {
  for (int at = 0; at < kCount; ++at) {
    if (mains_array[at] != at) ::_exit(5);
  }
  hooked = status == 3;
}

[[gnu::noinline]] void end(const char* how, const volatile long* array) {
  struct Destructor {
    ~Destructor() { require_hooked(); }
  };
  mains_array = array;
  gridcast::os::hook_exit(hook);
  std::at_quick_exit(require_hooked);
  thread_local const Destructor destructor;
  if (std::strcmp(how, "errx") == 0) errx(3, "as asked");
  if (std::strcmp(how, "quick_exit") == 0) std::quick_exit(3);
  if (std::strcmp(how, "thread") == 0) {
    std::thread([] {
      thread_local const Destructor own;
      std::exit(3);
    }).join();
  }
}

}  // namespace

int main(int /*argc*/, char** argv) {
  volatile long array[kCount];
  for (int at = 0; at < kCount; ++at) array[at] = at;
  end(argv[1], array);
  return 3;
}
