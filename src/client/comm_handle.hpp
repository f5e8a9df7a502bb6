// What all copies of one Communicator share.
#pragma once

#include <map>

#include "client/state.hpp"

namespace gridcast::client {

struct CommHandle {
  CommHandle(std::shared_ptr<Session> session, std::shared_ptr<CommStatus> status);
  CommHandle(const CommHandle&) = delete;
  CommHandle& operator=(const CommHandle&) = delete;
  ~CommHandle();

  const CommIdentity& identity() const { return *status->identity; }

  std::shared_ptr<Session> session;
  std::shared_ptr<CommStatus> status;
  std::optional<Duration> deadline;
  std::atomic<bool> zero_copy = false;
  bool closes = true;           // Whether its end closes the communicator.
  ProcessMutex children_mutex;  // Threads that have rejoined share a world, and reopen from it.
  std::map<std::string, std::weak_ptr<CommHandle>, std::less<>> children;
};

}  // namespace gridcast::client
