// How a local rank finds its node's leader, and what the two then hold in common.
#pragma once

#include "bootstrap/job_config.hpp"
#include "runtime/local_rank_socket.hpp"
#include "runtime/message_queue.hpp"

namespace gridcast::runtime {

struct LeaderLine {
  std::shared_ptr<SharedHeap> own_heap;
  std::unique_ptr<QueueWriter> outgoing;  // It begins the heap.
  LocalRankSocket socket{os::Descriptor()};
  os::Descriptor process;
  std::shared_ptr<HeapView> nodes_heap;
  os::Descriptor wake_fd;
};

// Waits for the leader to start. Throws std::runtime_error.
LeaderLine call_leader(const bootstrap::JobConfig& job);

}  // namespace gridcast::runtime
