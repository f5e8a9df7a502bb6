#include "sim/real_links.hpp"

#include <utility>

namespace gridcast::sim {

RealLinks::RealLinks(const Shape& shape, LinkSpeed speed, Forwarding forwarding, Clock& clock,
                     Receiver receiver)
    : shape_(shape),
      speed_(speed),
      forwarding_(forwarding),
      clock_(clock),
      receiver_(std::move(receiver)),
      ports_(shape.size()) {}

void RealLinks::send(NodeId from, Direction link, fabric::Packet&& packet) {
  Way& out = way(from, link);
  out.unacknowledged_bytes = unacknowledged_bytes(from, link) + wire_size(packet);
  out.packets.push_back(std::move(packet));
  ++out.in_socket;
  serve_sockets(from);
}

// A long packet may have had seconds to go, and the link would seem slow for as long.
void RealLinks::set_link_share(NodeId from, Direction link, double share) {
  Way& out = way(from, link);
  double scale = std::exchange(out.share, share) / share;
  if (scale >= 1 || out.passages.size() == out.in_far_port) return;
  Passage& passage = out.passages.back();
  const Time now = clock_.now();
  if (passage.tail <= now) return;
  const std::chrono::duration<double> in_port = out.packets[out.passages.size() - 1].tail - now;
  scale = std::max(scale, in_port / (passage.tail - now));
  // The head moves too, so that as much of the packet has crossed as before.
  for (Time* time : {&passage.head, &passage.tail})
    *time = now + std::chrono::duration_cast<Duration>(scale * (*time - now));
  finish_at(passage.tail, from, link);
}

void RealLinks::set_port_shares(NodeId node, double inward, double outward) {
  ports_[index(node)].inward_share = inward;
  ports_[index(node)].outward_share = outward;
}

Duration RealLinks::time_in_port(double share, std::size_t bytes) const {
  if (forwarding_ != Forwarding::port) return {};
  return LinkSpeed{speed_.bytes_per_second * share}.transmission(bytes);
}

// While a packet is on its way, its `tail` says when the last queue let go of it.
void RealLinks::serve_sockets(NodeId node) {
  Port& port = ports_[index(node)];
  for (std::size_t asked = 0; asked < kDirections.size() && !port.is_sending; ++asked) {
    const Direction link = kDirections[++port.turn % kDirections.size()];
    Way& out = way(node, link);
    if (out.in_socket == 0) continue;
    fabric::Packet& packet = out.packets[out.packets.size() - out.in_socket--];
    packet.tail = clock_.now() + time_in_port(port.outward_share, wire_size(packet));
    port.is_sending = true;
    clock_.at(packet.tail, [this, node] {
      ports_[index(node)].is_sending = false;
      serve_sockets(node);
    });
    ++out.before_link;
    serve_link(node, link);
  }
}

void RealLinks::serve_link(NodeId from, Direction link) {
  Way& out = way(from, link);
  if (out.link_is_busy || out.before_link == 0) return;
  const fabric::Packet& packet =
      out.packets[out.packets.size() - out.in_socket - out.before_link--];
  const Duration length =
      LinkSpeed{speed_.bytes_per_second * out.share}.transmission(wire_size(packet));
  const Time tail = std::max(packet.tail, clock_.now() + length);
  out.passages.push_back({clock_.now(), tail});
  finish_at(tail, from, link);
}

// Of the packet on the link. The events of any earlier plan for it then do nothing.
void RealLinks::finish_at(Time tail, NodeId from, Direction link) {
  Way& out = way(from, link);
  const std::size_t bytes = wire_size(out.packets[out.passages.size() - 1]);
  const std::uint64_t plan = ++out.plans;
  // A packet that trickles in leaves the receiver's port free for others until its last moment.
  const Port& far = ports_[index(*shape_.neighbour(from, link))];
  const Time needs_port = tail - time_in_port(far.inward_share, bytes);
  on_way_at(needs_port, from, link, [=, this] {
    if (way(from, link).plans == plan) take_in(from, link, bytes, tail);
  });
  out.link_is_busy = true;
  on_way_at(tail, from, link, [=, this] {
    if (way(from, link).plans != plan) return;
    way(from, link).link_is_busy = false;
    serve_link(from, link);
  });
}

void RealLinks::take_in(NodeId from, Direction link, std::size_t bytes, Time tail) {
  Port& port = ports_[index(*shape_.neighbour(from, link))];
  Time& received_at = port.has_received_at;
  received_at =
      std::max(tail, std::max(received_at, clock_.now()) + time_in_port(port.inward_share, bytes));
  Way& out = way(from, link);
  Passage& passage = out.passages[out.in_far_port++];
  if (received_at > tail)
    passage = {received_at - time_in_port(port.inward_share, bytes), received_at};
  on_way_at(received_at + speed_.latency, from, link, [=, this] { hand_over(from, link); });
}

void RealLinks::hand_over(NodeId from, Direction link) {
  Way& out = way(from, link);
  fabric::Packet packet = std::move(out.packets.front());
  out.packets.pop_front();
  out.passages.pop_front();
  --out.in_far_port;
  const std::size_t bytes = wire_size(packet);
  const std::uint32_t connection = out.connection;
  const Time arrives = receiver_(from, link, std::move(packet));
  if (out.connection != connection) return;
  // The acknowledgement waits its turn at the sender's own port.
  out.acknowledgements.emplace_back(
      std::max(arrives + speed_.latency, ports_[index(from)].has_received_at), bytes);
}

void RealLinks::on_way_at(Time time, NodeId from, Direction link, std::function<void()> action) {
  const Way& out = way(from, link);
  clock_.at(time, [&out, connection = out.connection, action = std::move(action)] {
    if (out.connection == connection) action();
  });
}

std::deque<fabric::Packet> RealLinks::take_all(NodeId from, Direction link) {
  Way& out = way(from, link);
  return std::exchange(out, {.share = out.share, .connection = out.connection + 1}).packets;
}

std::size_t RealLinks::unacknowledged_bytes(NodeId from, Direction link) {
  Way& out = way(from, link);
  while (!out.acknowledgements.empty() && out.acknowledgements.front().first <= clock_.now()) {
    out.unacknowledged_bytes -= out.acknowledgements.front().second;
    out.acknowledgements.pop_front();
  }
  return out.unacknowledged_bytes;
}

// TCP hands a packet over in segments.
std::size_t RealLinks::bytes_crossed(NodeId from, Direction link) {
  constexpr std::size_t kSegment = 1448;
  const Way& out = way(from, link);
  if (out.passages.empty()) return 0;
  const auto [head, tail] = out.passages.front();
  if (clock_.now() <= head || tail <= head) return 0;
  const double share =
      std::min(1.0, std::chrono::duration<double>(clock_.now() - head) / (tail - head));
  const auto bytes =
      static_cast<std::size_t>(share * static_cast<double>(wire_size(out.packets.front())));
  return bytes - bytes % kSegment;
}

}  // namespace gridcast::sim
