#include "launch/warnings.hpp"

#include <array>
#include <atomic>
#include <csignal>

namespace gridcast::launch {
namespace {

constexpr std::array kWarnings{SIGUSR1, SIGUSR2};

std::array<std::atomic<unsigned>, NSIG> untaken;  // By signal.

}  // namespace

void catch_warnings() {
  struct sigaction action {};
  action.sa_handler = [](int signal) { ++untaken[signal]; };
  action.sa_flags = SA_RESTART;
  sigset_t both;
  ::sigemptyset(&both);
  for (const int signal : kWarnings) {
    ::sigaction(signal, &action, nullptr);
    ::sigaddset(&both, signal);
  }
  // Whoever started this process may have blocked them.
  ::pthread_sigmask(SIG_UNBLOCK, &both, nullptr);
}

std::vector<int> warnings_since_last_call() {
  std::vector<int> signals;
  for (const int signal : kWarnings)
    signals.insert(signals.end(), untaken[signal].exchange(0), signal);
  return signals;
}

}  // namespace gridcast::launch
