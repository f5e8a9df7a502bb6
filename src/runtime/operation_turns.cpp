#include "runtime/operation_turns.hpp"

namespace gridcast::runtime {

OperationTurns::Turn::Turn(OperationTurns& turns, std::uint64_t signature)
    : turns_(turns), signature_(signature) {
  take();
  client::UnwindingGuard::set_exclusion_of_this_thread(this);
}

OperationTurns::Turn::~Turn() {
  client::UnwindingGuard::set_exclusion_of_this_thread(nullptr);
  if (is_taken_) give_up();
}

void OperationTurns::Turn::take() {
  std::unique_lock lock(turns_.mutex_);
  std::deque<const Turn*>& queue = turns_.queues_[signature_];
  queue.push_back(this);
  turns_.news_.wait(lock, [&] { return queue.front() == this; });
  is_taken_ = true;
}

void OperationTurns::Turn::give_up() {
  is_taken_ = false;
  const std::lock_guard lock(turns_.mutex_);
  const auto queue = turns_.queues_.find(signature_);
  queue->second.pop_front();
  if (queue->second.empty()) turns_.queues_.erase(queue);
  turns_.news_.notify_all();
}

}  // namespace gridcast::runtime
