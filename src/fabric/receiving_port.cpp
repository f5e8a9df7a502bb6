#include "fabric/receiving_port.hpp"

#include "fabric/transmitter.hpp"

namespace gridcast::fabric {

// A packet never passes one from the same port. Times that were converted from another machine's
// clock could otherwise swap the two.
void ReceivingPort::push(Packet&& packet) {
  auto place = waiting_.end();
  while (place != waiting_.begin() && place[-1].head > packet.head &&
         place[-1].port != packet.port) {
    --place;
  }
  waiting_.insert(place - waiting_.begin(), std::move(packet));
}

// Senders that are waiting when the port comes free take turns. In order of arrival, a packet that
// its node needs now would wait behind a whole window that another sender has sent early.
std::size_t ReceivingPort::next_in_turn() const {
  const auto turns_away = [&](std::size_t i) {
    return index(waiting_[i].port) - index(served_) - 1;
  };
  std::size_t next = 0;
  for (std::size_t i = 1; i < waiting_.size() && waiting_[i].head <= free_at_; ++i) {
    if (turns_away(i) < turns_away(next)) next = i;
  }
  return next;
}

Time ReceivingPort::wake_at() const {
  if (waiting_.empty()) return kNever;
  const Packet& next = waiting_[next_in_turn()];
  return std::max(next.tail, std::max(next.head, free_at_) + speed_.transmission(wire_size(next)));
}

std::optional<Packet> ReceivingPort::pop(Time now) {
  const Time arrived = wake_at();
  if (arrived > now) return std::nullopt;
  Packet packet = waiting_.take(next_in_turn());
  served_ = packet.port;
  free_at_ = std::max(arrived, now - kSlackPackets * speed_.transmission(wire_size(packet)));
  return packet;
}

void ReceivingPort::list_working_set(base::WorkingSet& set) const {
  constexpr std::size_t kUsuallyCompared = 3;
  set.add_lines(waiting_.next_place());
  if (waiting_.empty()) return;
  set.add(waiting_.front(), waiting_[std::min(waiting_.size(), kUsuallyCompared) - 1]);
  if (waiting_.size() > kUsuallyCompared) set.add(waiting_[waiting_.size() - 1].head);
}

}  // namespace gridcast::fabric
