// Where a rank stands with its node. The session writes it under its lock, and its parts read it.
#pragma once

#include <atomic>

#include "client/state.hpp"

namespace gridcast::client {

struct Standing {
  int incarnation = 0;
  int awaited_calls = 0;  // How many of the program's threads are waiting for an outcome.
  bool leaving = false;
  bool ended = false;                // The node will say no more.
  std::atomic<bool> halted = false;  // An interrupted thread sets it without the lock.

  bool is_current(const CommIdentity& communicator) const {
    return communicator.incarnation == incarnation && !ended;
  }
};

// Takes a thread out of Standing::awaited_calls again.
struct Awaiting {
  int& calls;
  ~Awaiting() { --calls; }
};

}  // namespace gridcast::client
