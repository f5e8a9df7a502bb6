#include "world.hpp"

#include <fmt/format.h>

namespace gridcast::launch::simulation {

void World::after(Duration delay, std::function<void()> action) {
  if (free_.empty()) {
    free_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_.back()] = std::move(action);
  due_.emplace(now_ + delay, ++scheduled_, free_.back());
  free_.pop_back();
}

bool World::run(Duration longest, const std::function<bool()>& is_done) {
  const Time latest = now_ + longest;
  while (!is_done()) {
    if (due_.empty() || std::get<Time>(due_.top()) > latest) {
      now_ = latest;
      return false;
    }
    const auto [time, number, place] = due_.top();
    due_.pop();
    now_ = time;
    free_.push_back(place);
    std::exchange(actions_[place], nullptr)();
  }
  return true;
}

void World::begin(const TimedBlow& event) {
  for (const std::size_t machine : event.machines)
    ++lasting_[machine][static_cast<int>(event.blow)];
  if (event.blow == Blow::cut) cuts_.insert(&event);
  if (!event.lasts) gone_.insert(event.machines.begin(), event.machines.end());
}

void World::end(const TimedBlow& event) {
  for (const std::size_t machine : event.machines)
    --lasting_[machine][static_cast<int>(event.blow)];
  cuts_.erase(&event);
}

bool World::are_connected(std::size_t one, std::size_t other) const {
  return std::ranges::all_of(cuts_, [&](const TimedBlow* cut) {
    return std::ranges::count(cut->machines, one) == std::ranges::count(cut->machines, other);
  });
}

void World::tell(std::string_view line) {
  story.push_back(
      fmt::format("{:8.3f} {}", std::chrono::duration<double>(now_ - kBeginning).count(), line));
}

void World::tell(std::size_t machine, std::string_view line) {
  tell(fmt::format("h{} {}", machine, line));
}

void World::complain(const std::string& broken_promise) {
  if (std::ranges::count(complaints, broken_promise) > 0) return;
  tell("BROKEN: " + broken_promise);
  complaints.push_back(broken_promise);
}

}  // namespace gridcast::launch::simulation
