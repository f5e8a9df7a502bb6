// Keeps a node off the buffers that exit() destroys.
//
// Invariant: from the first instant of exit() (os/exit_hook.hpp), the node runs a call that
// has buffers only while the exit handler or destructor that began it is still running. It is
// halted
//
//   1. as exit() begins, if a call is open;
//   2. when another thread than the exiting one begins a call with buffers, since they may be gone;
//   3. when a handler or destructor returns, if it leaves a call open.
//
// Once the node has halted, exit() goes on, and the rank dies with its process. If it does not halt
// in a second, the process flushes stdio and ends at once, with the program's status.
#pragma once

#include <mutex>
#include <thread>

#include "bootstrap/mailbox.hpp"
#include "config/log.hpp"
#include "runtime/node_client.hpp"

namespace gridcast::runtime {

// From now on, all of this process's sessions are asked to halt at the moments 1 and 3. Throws
// std::runtime_error if exit() cannot be hooked.
void guard_exits(const config::Settings& settings);
bool exit_is_hooked();

// For moment 2: whether the node may have the buffers of a call that this thread begins now.
bool may_lend_buffers();

// Halts one rank's node, for good.
class ExitHalt {
 public:
  ExitHalt(const config::Settings& settings, NodeClient& node, Inbox& inbox)
      : log_(settings),
        rank_(settings.process),
        who_(settings.who()),
        launcher_(settings.mailbox),
        node_(node),
        inbox_(inbox) {}
  ExitHalt(const ExitHalt&) = delete;
  ExitHalt& operator=(const ExitHalt&) = delete;
  ~ExitHalt();

  // It returns, on any number of threads, only once the node has halted.
  void halt() noexcept;

 private:
  const config::Log log_;
  const Rank rank_;
  const std::string who_;
  const bootstrap::Mailbox launcher_;
  NodeClient& node_;
  Inbox& inbox_;
  std::mutex mutex_;
  std::thread ends_waits_;  // Started once the node has halted.
};

}  // namespace gridcast::runtime
