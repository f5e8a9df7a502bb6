// A rank on standby: it holds its job's sockets, and has not started or attached to a node yet.
//
// Any connection to one of its sockets wakes it. So a rank that is woken wakes all the others, in
// the course of joining as usual:
//
//   1. A further rank calls its node's first rank, in order to attach.
//   2. A first rank calls each of its further ranks, on a socket that they have only for this.
//   3. A node calls all its neighbours (see Job::neighbours_stand_by).
//
// A stranger's connection wakes the job too. That costs only what joining at once would have.
#pragma once

#include <atomic>
#include <optional>

#include "runtime/job.hpp"
#include "runtime/poller.hpp"

namespace gridcast::runtime {

class Sleeper {
 public:
  // Throws if the ranks' terms differ, which nodes would otherwise find only hours into the job.
  Sleeper(Job job, const decltype(JoinOptions::exchange)& exchange);

  // Gives the job once this rank is woken, or nothing once it is cancelled. Call it only once.
  std::optional<Job> sleep();
  // From any thread.
  void wake() { ring(bell_); }
  void cancel();

 private:
  std::string socket_name(std::uint32_t slot) const;

  Job job_;
  Descriptor further_ranks_socket_;
  Descriptor bell_ = make_bell();
  std::atomic<bool> cancelled_ = false;
};

}  // namespace gridcast::runtime
