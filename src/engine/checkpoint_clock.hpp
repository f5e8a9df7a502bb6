// How far a job is behind the setting `checkpoint-window`, since this node's first checkpoint.
// Time that is saved ahead of the clock is not kept, as a forecast cannot use data before it comes.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace gridcast::engine {

class CheckpointClock {
 public:
  explicit CheckpointClock(std::optional<Duration> window) : window_(window) {}

  // Returns whether this is news: the job has lost a tenth of a window, or has caught up.
  bool on_checkpoint(Time now) {
    const Duration before = std::exchange(behind_, behind(now).value_or(Duration()));
    saved_at_ = now;
    if (window_ && behind_ - before > *window_ / 10) return is_known_to_be_behind_ = true;
    return behind_ == Duration() && std::exchange(is_known_to_be_behind_, false);
  }
  std::optional<Duration> age(Time now) const {
    return saved_at_ ? std::optional(now - *saved_at_) : std::nullopt;
  }
  // At the last checkpoint, or more if the next is overdue.
  std::optional<Duration> most_behind(Time now) const {
    return behind(now) ? std::max(behind(now), {behind_}) : std::nullopt;
  }

 private:
  // If a checkpoint were confirmed now.
  std::optional<Duration> behind(Time now) const {
    if (!window_ || !saved_at_) return std::nullopt;
    return std::max(behind_ + (now - *saved_at_) - *window_, Duration());
  }

  std::optional<Duration> window_;
  std::optional<Time> saved_at_;
  Duration behind_{};
  bool is_known_to_be_behind_ = false;
};

}  // namespace gridcast::engine
