#include "os/library_thread.hpp"

#include <pthread.h>

#include <string>
#include <system_error>

#include "os/blocked_signals.hpp"

namespace gridcast::os {

std::thread start_library_thread(const char* name, std::function<void()> body) try {
  // A new thread inherits its maker's mask, so there is no moment at which it has none.
  const BlockedSignals blocked;
  return std::thread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    const StandardArithmetic arithmetic;
    body();
  });
} catch (const std::system_error& error) {
  throw std::system_error(error.code(), std::string("cannot start the thread ") + name +
                                            " (see `ulimit -u`, `ulimit -v` and pids.max)");
}

}  // namespace gridcast::os
