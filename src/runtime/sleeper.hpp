// A rank on standby: it holds its job's sockets, and has not started or attached to a node yet.
//
// A signed call to one of its sockets wakes it. So a rank that is woken wakes all the others, in
// the course of joining as usual:
//
//   1. A local rank calls its node's leader, in order to attach.
//   2. A node leader calls each of its local ranks, on a socket that they have only for this.
//   3. A node calls all its neighbours (see JobConfig::neighbours_stand_by).
#pragma once

#include <atomic>
#include <optional>

#include "bootstrap/job_config.hpp"
#include "bootstrap/wake_call.hpp"
#include "os/poller.hpp"

namespace gridcast::runtime {

class Sleeper {
 public:
  // Throws if the ranks' terms differ, which nodes would otherwise find only hours into the job.
  Sleeper(bootstrap::JobConfig job, const decltype(JoinOptions::exchange)& exchange);

  // Gives the job once this rank is woken, or nothing once it is cancelled. Call it only once.
  // Throws std::runtime_error if a local rank has ended.
  std::optional<bootstrap::JobConfig> sleep();
  // From any thread.
  void wake() { os::ring(wake_fd_); }
  void cancel();

 private:
  void wake_local_ranks();
  std::string socket_name(std::uint32_t slot) const;

  bootstrap::JobConfig job_;
  os::Descriptor local_ranks_socket_;
  os::Descriptor wake_fd_ = os::make_wake_fd();
  std::optional<bootstrap::WakeListener> listener_;
  std::atomic<bool> cancelled_ = false;
};

}  // namespace gridcast::runtime
