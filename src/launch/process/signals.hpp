// The signals that a launcher gets, and those with which it ends its processes.
//
// SIGUSR1 and SIGUSR2, a scheduler's warnings, are only passed on. The job's `stop-signal` is
// instead taken as `gridcast stop --at-checkpoint`, since a rank has no handler before join().
//
// SIGTERM, SIGINT and SIGHUP are passed on too, and begin the grace period, after which the
// processes are killed. A scheduler and mpirun may each send SIGTERM, so only a person's second
// Ctrl-C cuts that time short.
//
// For a grace period after any of these, a rank's end does not kill its node's other ranks.
#pragma once

#include <asio/signal_set.hpp>

#include "launch/launcher_context.hpp"
#include "launch/process/warnings.hpp"

namespace gridcast::launch {

class Signals {
 public:
  explicit Signals(const LauncherContext& launcher) : launcher_(launcher), set_(launcher.io) {}

  void listen();
  void stop_listening();
  bool tick();  // Returns whether the stop signal has come.
  // Does what an interruption calls for.
  void take(int signal);
  // The latest that asked this launcher to end, or 0.
  int interruption() const { return interruption_; }
  // Whether any process may have ended since the last call.
  bool take_news_of_children() { return std::exchange(children_ended_, false); }
  // Sends them `signal`, unless they have had it, and SIGKILL after the grace period. SIGCONT is
  // for processes that are ending by themselves.
  void end_processes(int signal);

 private:
  void await_next();
  bool take_warnings();
  void begin_grace_period();
  void say_if_any_run(const std::string& news) const;

  const LauncherContext& launcher_;
  asio::signal_set set_;
  std::optional<CaughtInterruptions> interruptions_;
  const int stop_signal_ = given_settings(launcher_.job).stop_signal;
  std::set<int> sent_;
  int interruption_ = 0;
  int warnings_ = 0;
  bool children_ended_ = false;
};

}  // namespace gridcast::launch
