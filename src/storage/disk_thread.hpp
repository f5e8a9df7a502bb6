// Runs tasks in order, away from the caller. A disk may hang for ever, so nothing waits for them
// without a limit, not even this object's destructor. A task must own all that it uses.
#pragma once

#include <functional>
#include <future>

#include "base/time.hpp"

namespace gridcast::storage {

class DiskThread {
 public:
  // What the task has captured is destroyed by the time that it counts as finished.
  void post(std::function<void()> task);
  // Whether all tasks have finished, within this time.
  bool wait(Duration longest) const;
  // Once they have: throws what the last one threw.
  void require_success() const;

 private:
  std::shared_future<void> last_;
};

}  // namespace gridcast::storage
