#include "runtime/termination.hpp"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

namespace gridcast::runtime {
namespace {

std::atomic<pid_t> rank_process = 0;  // A forked child inherits the handler, but has no node.
std::atomic<int> held_back = 0;
std::atomic<bool> saved = false;

// A node's local ranks wait the whole time, since their end would end its leader too.
void hold_back(int signal) {
  constexpr int kMostMilliseconds = 300;
  struct sigaction current {};
  ::sigaction(signal, nullptr, &current);
  // A handler that the program set later may call the one that it replaced. It decides what
  // follows.
  if (current.sa_handler != hold_back) return;
  if (::getpid() == rank_process) {
    held_back = signal;
    for (int waited = 0; waited < kMostMilliseconds && !saved; ++waited) ::poll(nullptr, 0, 1);
  }
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

}  // namespace

void save_recording_on_termination(const config::Settings& settings) {
  const bool temporary =
      !settings.mailbox.empty() && settings.state.native().starts_with(settings.mailbox.native());
  if (settings.state.empty() || temporary) return;
  rank_process = ::getpid();
  for (const int signal : {SIGTERM, SIGINT}) {
    struct sigaction current {};
    ::sigaction(signal, nullptr, &current);
    if (current.sa_handler == SIG_DFL) std::signal(signal, hold_back);
  }
}

int terminating_signal() { return saved ? 0 : held_back.load(); }
void let_termination_proceed() { saved = true; }
void list_termination_flags(base::WorkingSet& set) { set.add(saved); }

}  // namespace gridcast::runtime
