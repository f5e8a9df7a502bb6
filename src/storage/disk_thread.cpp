#include "storage/disk_thread.hpp"

#include <utility>

#include "os/library_thread.hpp"

namespace gridcast::storage {

// Each task has a thread of its own, which waits for the one before. There are a few for each save.
void DiskThread::post(std::function<void()> task) {
  const auto finished = std::make_shared<std::promise<void>>();
  const std::shared_future<void> next = finished->get_future();
  auto body = [finished, before = last_, task = std::move(task)]() mutable {
    try {
      if (before.valid()) before.wait();
      std::exchange(task, {})();
      finished->set_value();
    } catch (...) {
      finished->set_exception(std::current_exception());
    }
  };
  os::start_library_thread("gridcast-disk", std::move(body)).detach();
  last_ = next;
}

bool DiskThread::wait(Duration longest) const {
  return !last_.valid() || last_.wait_for(longest) == std::future_status::ready;
}

void DiskThread::require_success() const {
  if (last_.valid()) last_.get();
}

}  // namespace gridcast::storage
