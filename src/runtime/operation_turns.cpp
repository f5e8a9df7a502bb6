#include "runtime/operation_turns.hpp"

namespace gridcast::runtime {

OperationTurns::Turn::Turn(OperationTurns& turns, std::uint64_t signature)
    : turns_(turns), signature_(signature) {
  // The second is counted in waits, so a pause of this process adds one at most.
  constexpr std::chrono::milliseconds kWait(50);
  constexpr int kWaitsPerTurn = 20;
  std::unique_lock lock(turns_.mutex_);
  std::deque<const Turn*>& queue = turns_.queues_[signature_];
  queue.push_back(this);
  for (int waits = 0; queue.front() != this;) {
    if (waits == kWaitsPerTurn) {
      queue.pop_front();
    } else if (const bool is_next = queue[1] == this;
               !turns_.news_.wait_for(lock, kWait, [&] { return queue.front() == this; })) {
      waits += is_next ? 1 : 0;
    }
  }
}

OperationTurns::Turn::~Turn() {
  const std::lock_guard lock(turns_.mutex_);
  const auto queue = turns_.queues_.find(signature_);
  if (queue == turns_.queues_.end() || queue->second.front() != this) return;  // It took too long.
  queue->second.pop_front();
  if (queue->second.empty()) turns_.queues_.erase(queue);
  turns_.news_.notify_all();
}

}  // namespace gridcast::runtime
