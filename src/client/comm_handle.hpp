// What all copies of one Communicator share.
#pragma once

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
  bool is_counted = false;  // In CommStatus::handles.
};

}  // namespace gridcast::client
