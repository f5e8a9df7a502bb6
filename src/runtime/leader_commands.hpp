// The commands of a node's own leader, on their way to whichever thread drives the node.
#pragma once

#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include "engine/commands.hpp"
#include "os/poller.hpp"

namespace gridcast::runtime {

// The node needs the lock, so a caller's signals must be blocked.
class LeaderCommands {
 public:
  // A call is stamped here, since the node's thread may get to it much later.
  void put(engine::Command&& command) {
    auto* const call = std::get_if<engine::CollectiveArgs>(&command);
    if (call != nullptr) call->issued_at = os::clock_now();
    const std::lock_guard lock(mutex_);
    commands_.push_back(std::move(command));
    has_any_ = true;
  }

  std::vector<engine::Command> take() {
    if (!has_any_) return {};
    const std::lock_guard lock(mutex_);
    has_any_ = false;
    return std::exchange(commands_, {});
  }

 private:
  std::atomic<bool> has_any_ = false;
  std::mutex mutex_;
  std::vector<engine::Command> commands_;
};

}  // namespace gridcast::runtime
