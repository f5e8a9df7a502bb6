// To be preloaded. While there is a file named "no-fork", fork() fails as at `ulimit -u`.
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>

extern "C" [[gnu::visibility("default")]] pid_t fork() noexcept {
  // The second file lets it fail in the middle of a node.
  if (::access("no-fork", F_OK) == 0 && ::unlink("one-more-fork") != 0) {
    errno = EAGAIN;
    return -1;
  }
  return reinterpret_cast<pid_t (*)()>(::dlsym(RTLD_NEXT, "fork"))();
}
