#include "fabric/receiving_port.hpp"

#include "fabric/transmitter.hpp"

namespace gridcast::fabric {

// A packet never passes one from the same port. Times that were converted from another machine's
// clock could otherwise swap the two.
void ReceivingPort::push(Packet packet) {
  auto place = waiting_.end();
  while (place != waiting_.begin() && place[-1].head > packet.head &&
         place[-1].port != packet.port) {
    --place;
  }
  waiting_.insert(place, std::move(packet));
}

Time ReceivingPort::wake_at() const {
  if (waiting_.empty()) return kNever;
  const Packet& next = waiting_.front();
  return std::max(next.tail, std::max(next.head, free_at_) + speed_.transmission(wire_size(next)));
}

std::optional<Packet> ReceivingPort::pop(Time now) {
  const Time arrived = wake_at();
  if (arrived > now) return std::nullopt;
  Packet packet = std::move(waiting_.front());
  waiting_.pop_front();
  free_at_ = std::max(arrived, now - kSlackPackets * speed_.transmission(wire_size(packet)));
  return packet;
}

}  // namespace gridcast::fabric
