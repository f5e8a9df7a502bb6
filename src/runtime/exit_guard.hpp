// Keeps a node off the buffers that exit() destroys.
//
// exit() runs handlers and destructors from the newest to the oldest. Each call makes the library's
// handler the newest, so it runs before the destructor of any object that the call could have been
// given. If the node then still holds a call's buffers, the handler halts it:
//
//   the node halts             exit() goes on, and the rank dies with its process
//   it does not, in a second   the process flushes stdio and ends at once, with the program's
//   status
#pragma once

#include <unistd.h>

#include <atomic>
#include <thread>

#include "runtime/log.hpp"
#include "runtime/way_to_node.hpp"

namespace gridcast::runtime {

class ExitGuard {
 public:
  ExitGuard(const Settings& settings, WayToNode& node, Inbox& inbox);
  ExitGuard(const ExitGuard&) = delete;
  ExitGuard& operator=(const ExitGuard&) = delete;
  ~ExitGuard();

  // Before the node hears of the call.
  void begin_call();

 private:
  static void at_exit(void* unused, int status);
  void halt_if_a_call_is_open(int status);

  const pid_t process_ = ::getpid();
  const Log log_;
  const Rank rank_;
  WayToNode& node_;
  Inbox& inbox_;
  std::atomic<std::uint64_t> calls_ = 0;
  std::thread ends_waits_;  // Started once the node has halted.
};

}  // namespace gridcast::runtime
