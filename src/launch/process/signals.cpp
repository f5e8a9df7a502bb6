#include "launch/process/signals.hpp"

#include <fmt/format.h>

#include <csignal>

namespace gridcast::launch {

void Signals::listen() {
  catch_warnings();
  interruptions_.emplace();
  set_.add(SIGCHLD);
  sigset_t children;
  ::sigemptyset(&children);
  ::sigaddset(&children, SIGCHLD);
  ::pthread_sigmask(SIG_UNBLOCK, &children, nullptr);  // It may have been blocked from the start.
  await_next();
}

// In this order, or a named run could miss one, and go on to its next attempt.
void Signals::stop_listening() {
  set_.clear();
  interruptions_.value().release();
  for (const int signal : interruptions_.value().since_last_call()) interruption_ = signal;
}

void Signals::await_next() {
  set_.async_wait([this](asio::error_code error, int /*signal*/) {
    if (error) return;
    await_next();
    children_ended_ = true;
  });
}

bool Signals::tick() {
  const bool has_stop_signal = take_warnings();
  for (const int signal : interruptions_.value().since_last_call()) take(signal);
  return has_stop_signal;
}

bool Signals::take_warnings() {
  bool has_stop_signal = false;
  for (const int signal : warnings_since_last_call()) {
    if (launcher_.own.began) begin_grace_period();
    if (signal == stop_signal_) {
      has_stop_signal = true;
    } else if (launcher_.own.began) {
      launcher_.processes.pass_on(signal);
    } else {
      launcher_.tell(observe::signal_name(signal) +
                     " came before any rank had started, and is dropped");
    }
  }
  return has_stop_signal;
}

void Signals::take(int signal) {
  if (signal == SIGINT && interruption_ == 0 && launcher_.own.began &&
      launcher_.layout.machines.size() > 1 && !launcher_.layout.tasks) {
    launcher_.tell(
        "only this machine leaves the job. To end it all, run `gridcast stop` on any other");
  }
  const bool insists = std::exchange(interruption_, signal) != 0 && signal == SIGINT;
  insists ? launcher_.processes.end(SIGKILL) : end_processes(signal);
}

void Signals::begin_grace_period() {
  launcher_.mailbox.leave(bootstrap::Mailbox::kWarned);
  launcher_.at(Time::clock::now() + launcher_.processes.grace_period(),
               [this, number = ++warnings_] {
                 if (number == warnings_) launcher_.mailbox.take(bootstrap::Mailbox::kWarned);
               });
}

void Signals::end_processes(int signal) {
  if (!sent_.insert(signal).second) return;
  begin_grace_period();
  launcher_.processes.end(signal);
  if (sent_.size() > 1) return;
  const Time now = Time::clock::now();
  const Duration grace = launcher_.processes.grace_period();
  const double seconds = std::chrono::duration<double>(grace).count();
  const std::string name = signal == SIGCONT ? "the checkpoint" : observe::signal_name(signal);
  // Most programs end at once, and then there is nothing to say.
  if (constexpr Duration kPrompt = std::chrono::seconds(1); grace > kPrompt) {
    launcher_.at(now + kPrompt, [=, this] {
      say_if_any_run(fmt::format("ranks have {} s from {} to end (--grace-period)", seconds, name));
    });
  }
  launcher_.at(now + grace, [=, this] {
    say_if_any_run(
        fmt::format("killing the ranks that have not ended {} s after {}; for more time, "
                    "raise --grace-period",
                    seconds, name));
    launcher_.processes.end(SIGKILL);
  });
}

void Signals::say_if_any_run(const std::string& news) const {
  const std::vector<NodeId> nodes = launcher_.processes.running();
  if (nodes.empty()) return;
  // Unlike fmt, this does not throw if the terminal has hung up.
  std::fprintf(stderr, "gridcast: %s: %s\n", observe::listed_nodes(nodes).c_str(), news.c_str());
}

}  // namespace gridcast::launch
