// Preloaded, it kills a launcher just as that would start its first rank. That is its first fork()
// once it handles SIGUSR2.
#include <dlfcn.h>
#include <unistd.h>

#include <csignal>

extern "C" [[gnu::visibility("default")]] pid_t fork() noexcept {
  struct sigaction current {};
  ::sigaction(SIGUSR2, nullptr, &current);
  if (current.sa_handler != SIG_DFL && current.sa_handler != SIG_IGN) std::raise(SIGKILL);
  return reinterpret_cast<pid_t (*)()>(::dlsym(RTLD_NEXT, "fork"))();
}
