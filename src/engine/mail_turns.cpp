#include "engine/mail_turns.hpp"

namespace gridcast::engine {

void MailTurns::wake(MailTask& task) {
  if (!std::exchange(task.is_in_line_, true)) woken_.push_back(task.weak_from_this());
}

void MailTurns::on_new_map() {
  at_port_.offer([this](Direction /*link*/, Place& place) {
    woken_.push_back(std::move(place));
    return fabric::kNoLinks;
  });
}

// One that has had the port goes to the back, so a long body holds up no envelope for long.
bool MailTurns::advance() {
  for (Place& place : polled_) woken_.push_back(std::move(place));
  polled_.clear();
  at_port_.offer([this](Direction link, Place& place) {
    const std::shared_ptr<MailTask> task = place.lock();
    if (task && !router_.port_takes(kMailOwner, link)) return router_.links_beside(link);
    if (task) run(*task);
    return fabric::kNoLinks;
  });
  while (!woken_.empty()) {
    if (const std::shared_ptr<MailTask> task = woken_.pop_front().lock()) run(*task);
  }
  for (auto& [link, place] : to_port_) at_port_.push(link, std::move(place));
  to_port_.clear();
  return std::exchange(has_more_, false);
}

void MailTurns::run(MailTask& task) {
  using enum MailTask::Awaits;
  const MailTask::Awaits awaits = task.run();
  task.is_in_line_ = awaits != packet;
  has_more_ = has_more_ || awaits == nothing;
  if (awaits == port) to_port_.emplace_back(task.first_hop(), task.weak_from_this());
  if (awaits == ranks || awaits == nothing) polled_.push_back(task.weak_from_this());
}

}  // namespace gridcast::engine
