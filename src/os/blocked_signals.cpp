#include "os/blocked_signals.hpp"

#include <pthread.h>
#include <sys/signalfd.h>

namespace gridcast::os {
namespace {

sigset_t all_but_own_faults() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int own_fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS}) {
    sigdelset(&signals, own_fault);
  }
  return signals;
}

}  // namespace

BlockedSignals::BlockedSignals() {
  const sigset_t blocked = all_but_own_faults();
  pthread_sigmask(SIG_BLOCK, &blocked, &before_);
}

BlockedSignals::~BlockedSignals() { end(); }

void BlockedSignals::end() {
  if (!std::exchange(has_ended_, true)) pthread_sigmask(SIG_SETMASK, &before_, nullptr);
}

bool BlockedSignals::holds_any_back() const {
  sigset_t pending{};
  sigpending(&pending);
  if (sigisemptyset(&pending) != 0) return false;
  for (int signal = 1; signal < NSIG; ++signal) {
    if (sigismember(&pending, signal) == 1 && sigismember(&before_, signal) == 0) return true;
  }
  return false;
}

Descriptor make_signalfd() {
  const sigset_t signals = all_but_own_faults();
  return Descriptor(checked(::signalfd(-1, &signals, SFD_CLOEXEC), "signalfd"));
}

}  // namespace gridcast::os
