// How far a job is behind the setting `checkpoint-window`, since this node's first checkpoint.
// Time that is saved ahead of the clock is not kept, as a forecast cannot use data before it comes.
// Without that setting it goes by `timestep-window`, which the ranks measure themselves.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace gridcast::engine {

class CheckpointClock {
 public:
  explicit CheckpointClock(std::optional<Duration> window)
      : window_(window), is_by_checkpoints_(window) {}

  // Returns whether this is news: the job has lost a tenth of a window, or has caught up.
  bool on_checkpoint(Time now) {
    saved_at_ = now;
    if (!is_by_checkpoints_) return false;
    return is_news(behind(now).value_or(Duration()), *window_ / 10, now);
  }
  // Likewise, but of half a window, since any save may take more than its timestep's slack.
  bool on_timestep(Duration behind, Duration window, Time now) {
    if (is_by_checkpoints_) return false;
    window_ = window;
    return is_news(behind, window / 2, now);
  }
  std::optional<Duration> age(Time now) const {
    return saved_at_ ? std::optional(now - *saved_at_) : std::nullopt;
  }
  // At the last checkpoint, or more if the next is overdue.
  std::optional<Duration> most_behind(Time now) const {
    return behind(now) ? std::max(behind(now), {behind_}) : std::nullopt;
  }

 private:
  bool is_news(Duration behind, Duration least_loss, Time now) {
    measured_at_ = now;
    const Duration before = std::exchange(behind_, behind);
    if (behind - before > least_loss) return is_known_to_be_behind_ = true;
    return behind_ == Duration() && std::exchange(is_known_to_be_behind_, false);
  }
  // If a checkpoint were confirmed now.
  std::optional<Duration> behind(Time now) const {
    if (!window_ || !measured_at_) return std::nullopt;
    return std::max(behind_ + (now - *measured_at_) - *window_, Duration());
  }

  std::optional<Duration> window_;
  bool is_by_checkpoints_;
  std::optional<Time> saved_at_;
  std::optional<Time> measured_at_;
  Duration behind_{};
  bool is_known_to_be_behind_ = false;
};

}  // namespace gridcast::engine
