#include "fabric/emulated_port.hpp"

#include <utility>

namespace gridcast::fabric {
namespace {

// A sending port is let run down to this much work for the sake of fewer wake-ups, and no further,
// so that it still outlasts most late ones.
constexpr Duration kLeastInHand = std::chrono::microseconds(2500);

}  // namespace

EmulatedPort::EmulatedPort(NodeId self, LinkSpeed speed, std::size_t ports, LinkEnds& links)
    : speed_(speed), links_(links), self_(self), cards_(ports, Card(speed)) {
  for (LinkQueue& queue : queues_) queue.set_speed(speed);
}

Time EmulatedPort::next_turn(Direction link, Time now) {
  auto& [is_full, sending, receiving] = card(link);
  const bool was_full = std::exchange(is_full, false);
  const LinkQueue& queue = queues_[index(link)];
  if (queue.holds_data()) drain(link, now);
  if (queue.holds_data() && queue.holds_data_from(self_)) return kNever;
  if (was_full && now > sending.free_at()) time_lost_ += now - sending.free_at();
  if (sending.has_room(now)) return now;
  is_full = true;
  return sending.needs_more_at();
}

void EmulatedPort::on_data_withheld() {
  for (Card& card : cards_) card.was_full = false;
}

std::size_t EmulatedPort::next_to_receive() const {
  const auto arrival = [](const Card& card) { return card.receiving.wake_at(); };
  return std::ranges::min_element(cards_, {}, arrival) - cards_.begin();
}

std::optional<Packet> EmulatedPort::next_data(Time now) {
  return cards_[next_to_receive()].receiving.pop(now);
}

void EmulatedPort::send_data(Direction link, Packet&& packet, std::size_t bytes, Time now) {
  Transmitter& sending = card(link).sending;
  packet.head = std::max(now, sending.free_at());
  packet.tail = packet.head + own_speed_.transmission(bytes);
  sent_ = {sent_.bytes + bytes, sent_.busy + (packet.tail - packet.head)};
  sending.occupy_until(packet.tail);
  pass_data(link, std::move(packet), now);
}

void EmulatedPort::pass_data(Direction link, Packet&& packet, Time now) {
  LinkQueue& queue = queues_[index(link)];
  if (!links_.session(link).is_catching_up() && queue.pass_if_free(packet, now))
    return links_.transmit(link, std::move(packet));
  queue.push_data(std::move(packet), now);
  drain(link, now);
  if (queue.holds_data()) queue.own_payloads();
}

void EmulatedPort::send_control(Direction link, Packet&& packet, Duration patience, Time now) {
  if (loses(link, packet, now)) return links_.session(link).send(packet);
  queues_[index(link)].time_control(packet, now);
  links_.transmit(link, std::move(packet), patience);
}

bool EmulatedPort::time_resent(Direction link, Packet& packet, Time now) {
  if (has_data(packet)) {
    queues_[index(link)].time_resent_data(packet);
    return true;
  }
  if (loses(link, packet, now)) return false;
  queues_[index(link)].time_control(packet, now);
  return true;
}

// A grid that is that slow by its settings has timeouts to match.
bool EmulatedPort::loses(Direction link, const Packet& control, Time now) const {
  const LinkQueue& queue = queues_[index(link)];
  return queue.is_slower_than(speed_) && queue.is_control_lane_full(control, now);
}

void EmulatedPort::drain(Direction link, Time now) {
  if (links_.session(link).is_catching_up()) return;
  while (std::optional<Packet> packet = queues_[index(link)].pop_data(now)) {
    links_.transmit(link, std::move(*packet));
  }
}

void EmulatedPort::drain(Time now) {
  for (const Direction link : kDirections) {
    if (queues_[index(link)].holds_data()) drain(link, now);
  }
}

Time EmulatedPort::wake_at(Time /*now*/) const {
  Time wake = wake_for_data();
  for (const Direction link : kDirections) {
    const LinkQueue& queue = queues_[index(link)];
    if (queue.holds_data() && !links_.session(link).is_catching_up())
      wake = std::min(wake, queue.wake_at());
  }
  return wake;
}

// What arrives while the sending port has plenty in hand could not go on yet. So it may wait for
// the wake-up that the port will need anyway, but no longer than the receiving port can make up
// for.
Time EmulatedPort::wake_for_data() const {
  const ReceivingPort& receiving = cards_[next_to_receive()].receiving;
  const Time arrives = receiving.wake_at();
  if (!merges_wake_ups_ || arrives == kNever) return arrives;
  Time latest = arrives + speed_.transmission(wire_size(receiving.waiting().front()));
  for (const Card& card : cards_)
    latest =
        std::min({latest, card.sending.needs_more_at(), card.sending.free_at() - kLeastInHand});
  return std::max(arrives, latest);
}

Time EmulatedPort::quiet_at() const {
  Time quiet;
  for (const LinkQueue& queue : queues_) quiet = std::max(quiet, queue.quiet_at());
  return quiet;
}

void EmulatedPort::drop_data(Time now) {
  on_data_withheld();
  for (LinkQueue& queue : queues_) queue.drop_data(now);
  for (Card& card : cards_) card.receiving.drop_all();
}

void EmulatedPort::set_link_share(Direction link, double share_of_bandwidth) {
  queues_[index(link)].set_speed({speed_.bytes_per_second * share_of_bandwidth, speed_.latency});
}

void EmulatedPort::set_share(double of_bandwidth) {
  own_speed_.bytes_per_second = speed_.bytes_per_second * of_bandwidth;
  for (Card& one : cards_) one.receiving.set_speed(own_speed_);
}

std::span<const Packet> EmulatedPort::expected_data() const {
  const base::Fifo<Packet>& waiting = cards_[next_to_receive()].receiving.waiting();
  return {waiting.begin(), std::min<std::size_t>(waiting.size(), kSlackPackets)};
}

void EmulatedPort::list_working_set(base::WorkingSet& set) const {
  set.add(*this);
  set.add_methods(*this, 20);
  for (const Card& card : cards_) card.receiving.list_working_set(set);
  for (const Packet& packet : expected_data()) {
    if (packet.payload.block) set.add_bytes(packet.payload.block.get(), base::kCacheLine);
  }
  for (const Direction link : kDirections) {
    const bool is_idle = links_.session(link).unacknowledged().empty();
    if (!is_idle) queues_[index(link)].list_working_set(set);
  }
}

}  // namespace gridcast::fabric
