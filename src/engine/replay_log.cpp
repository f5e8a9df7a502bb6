#include "engine/replay_log.hpp"

#include <utility>

namespace gridcast::engine {

void ReplayLog::on_freed(Time now) {
  ++replays_;
  last_ = {.cost = now - std::exchange(held_at_, std::nullopt).value_or(now)};
  last_at_ = now;
}

void ReplayLog::on_going_back(Time now, Duration checkpoint_age, std::string why) {
  held_at_.reset();
  ++goings_back_;
  last_ = {.cost = checkpoint_age, .why_not_replayed = std::move(why)};
  last_at_ = now;
}

ReplayStatus ReplayLog::status(Time now) const {
  ReplayStatus status{.replays = replays_, .goings_back = goings_back_, .last = last_};
  for (const auto& [slot, outlook] : outlooks_) {
    if (!status.outlook || status.outlook->obstacle.empty()) status.outlook = outlook;
  }
  if (held_at_) status.held_for = now - *held_at_;
  if (status.last) status.last->age = now - last_at_;
  return status;
}

}  // namespace gridcast::engine
