#include "runtime/rank_operations.hpp"

#include "runtime/local_rank_socket.hpp"

namespace gridcast::runtime {

void RankOperations::run(CustomOperation operation, std::function<void(base::Bytes)> answer) {
  const engine::CommunicatorId communicator = operation.communicator;
  {
    const std::lock_guard lock(mutex_);
    ++busy_[communicator].operations;
  }
  worker_for(communicator)
      .post([this, operation = std::move(operation), answer = std::move(answer)] {
        const auto use = [&] { return operation.run(process_); };
        base::Bytes result = operation.takes_turns ? turns_.run(use) : use();
        note_return(operation.communicator);
        answer(std::move(result));
      });
}

// An idle worker changes hands, so there are only as many as were ever needed at once.
os::Worker& RankOperations::worker_for(engine::CommunicatorId communicator) {
  if (const auto own = workers_.find(communicator); own != workers_.end()) return *own->second;
  for (auto& [owner, worker] : workers_) {
    if (!worker->idle()) continue;
    auto entry = workers_.extract(owner);
    entry.key() = communicator;
    return *workers_.insert(std::move(entry)).position->second;
  }
  auto worker = std::make_shared<os::Worker>("gridcast-op");
  try {
    worker->start();
  } catch (const std::system_error&) {
    if (!workers_.empty()) worker = workers_.begin()->second;
  }
  return *workers_.emplace(communicator, std::move(worker)).first->second;
}

void RankOperations::reserve_thread() { worker_for(engine::CommunicatorId::world).start(); }

void RankOperations::note_return(engine::CommunicatorId communicator) {
  const std::lock_guard lock(mutex_);
  Busy& busy = busy_.at(communicator);
  if (--busy.operations > 0) return;
  for (engine::Notice& notice : busy.held_back) inbox_.put(std::move(notice));
  busy_.erase(communicator);
  if (!busy_.empty() || !last_notice_) return;
  inbox_.put(std::move(*last_notice_));
  last_notice_.reset();
}

void RankOperations::notify(engine::Notice&& notice) {
  const std::lock_guard lock(mutex_);
  const auto* const finished = std::get_if<engine::Finished>(&notice);
  const auto busy = finished != nullptr ? busy_.find(finished->communicator) : busy_.end();
  if (busy != busy_.end()) {
    busy->second.held_back.push_back(std::move(notice));
  } else if (is_last(notice) && !busy_.empty()) {
    last_notice_ = std::move(notice);
  } else {
    inbox_.put(std::move(notice));
  }
}

bool RankOperations::idle() {
  const std::lock_guard lock(mutex_);
  return busy_.empty();
}

}  // namespace gridcast::runtime
