// Finds a taken call that another rank has left to the host, as when their lengths lie on both
// sides of the threshold. That rank may wait in the host for ever, so the standby threads talk:
//
// 1. A rank that has waited for some seconds posts a bulletin, which says how many calls of the
//    communicator it had taken and left to the host before this one.
// 2. A rank that has taken as many, but has left more, answers. In a correct program none does: it
//    could get past this call only by taking it.
// 3. The first rank then ends its node's incarnation, which is the only way out of an open call.
#pragma once

#include <atomic>

#include "gridcast/gridcast.hpp"

namespace gridcast::mpi {

// How far this rank has come on one communicator.
struct StepCounts {
  std::atomic<std::uint64_t> taken = 0;  // A call counts from its beginning.
  std::atomic<std::uint64_t> left_to_host = 0;
  std::atomic<bool> is_waiting = false;  // In the last that was taken.
  std::atomic<bool> others_left_it_to_host = false;
};

// `communicator` is the same on all its ranks, and is no other's.
void watch_steps(std::uint64_t communicator, std::shared_ptr<StepCounts> steps);
// It has been freed. The latest of those are still answered for.
void retire_steps(std::uint64_t communicator);

// The standby thread calls this once a second.
void compare_steps(Communicator& world);

}  // namespace gridcast::mpi
