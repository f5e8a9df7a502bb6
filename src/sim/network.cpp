#include "sim/network.hpp"

#include <thread>

#include "base/invariant.hpp"

namespace gridcast::sim {

Network::Network(const Setup& setup, Clock& clock, std::uint64_t seed)
    : shape_(setup.first_map.shape()),
      placement_(setup.placement),
      clock_(clock),
      delay_(setup.delay),
      dialling_(setup.dialling),
      random_(seed),
      machines_(setup.noise, shape_, placement_, clock, seed),
      stations_(shape_.size()),
      is_local_(setup.emulated && setup.delay == Duration{} && machines_.has_quiet_paths()) {
  for (const NodeId node : setup.first_map.live_nodes()) {
    for (const Direction direction : kDirections) {
      end(node, direction).neighbour = setup.first_map.across(node, direction);
    }
  }
  if (setup.emulated) return;
  real_links_.emplace(shape_, setup.real_speed.value_or(setup.speed), setup.forwarding, clock,
                      [this](NodeId from, Direction direction, fabric::Packet&& packet) {
                        return carry(from, direction, std::move(packet), {});
                      });
}

void Network::set_presence(NodeId node, Presence presence) {
  clock_.require_turn();
  if (WakeThread::present) return;
  Station& station = stations_[index(node)];
  station.presence = presence;
  station.inbox.clear();
  for (const Direction direction : kDirections) {
    empty_queues(node, direction, true);
    End& own = end(node, direction);
    own = {.neighbour = own.neighbour, .loses_sent = own.loses_sent, .sent = own.sent};
    link_changed(node, direction);
  }
}

Direction Network::direction_of(Link one_way) const {
  const std::optional<Direction> direction = shape_.direction(one_way.first, one_way.second);
  GRIDCAST_ASSERT(direction.has_value());
  return *direction;
}

void Network::set_cut(Link one_way, bool cut) {
  const Direction direction = direction_of(one_way);
  end(one_way.first, direction).loses_sent = cut;
  link_changed(one_way.first, direction);
}

void Network::reset(Link link) {
  clock_.require_turn();
  if (WakeThread::present) return;
  const Direction direction = direction_of(link);
  End& own = end(link.first, direction);
  if (own.connection == Connection::none) return;
  empty_queues(link.first, direction, true);
  if (own.connection == Connection::none) return;
  own.connection = Connection::none;
  post(link.first, direction, News::disconnected);
  link_changed(link.first, direction);
}

void Network::abort(Link link) {
  if (end(link.first, direction_of(link)).connection == Connection::none) return;
  for (const Link& way : {link, Link(link.second, link.first)}) {
    empty_queues(way.first, direction_of(way), false);
    std::erase_if(stations_[index(way.first)].inbox, [&](const Arrival& arrival) {
      return arrival.news == News::packet && arrival.direction == direction_of(way);
    });
    end(way.first, direction_of(way)).unread_bytes = 0;
  }
  reset(link);
}

void Network::stall_connection(Link one_way, Time until) {
  const Direction direction = direction_of(one_way);
  End& own = end(one_way.first, direction);
  if (own.stalled == own.connection) return;
  own.stalled = own.connection;
  own.held.clear();
  clock_.at(until, [=, this, &own, stalled = own.stalled] {
    if (own.stalled != stalled) return;
    own.stalled = Connection::none;
    for (fabric::Packet& packet : std::exchange(own.held, {})) {
      packet.head = std::max(packet.head, until);
      packet.tail = std::max(packet.tail, until);
      if (own.known == stalled) carry(one_way.first, direction, std::move(packet), {});
    }
  });
}

void Network::redial(NodeId from, Direction direction, fabric::Redial request) {
  const End& own = end(from, direction);
  const bool holds_packets =
      own.connection == own.stalled || unacknowledged_bytes(from, direction) > 0;
  if (own.connection != Connection::none && !holds_packets) return;
  if (presence(*own.neighbour) != Presence::listening) return;
  if (own.loses_sent || far_end(from, direction).loses_sent) return;
  if (own.sent.stalled_until > clock_.now()) return;
  post(from, direction, News::reachable);
  if (request.replaces) reset({from, *own.neighbour});
}

void Network::set_bandwidth_share(Link one_way, double share) {
  condition(one_way).bandwidth_share = share;
  if (real_links_) real_links_->set_link_share(one_way.first, direction_of(one_way), share);
}

void Network::set_damaged_share(Link one_way, double share) {
  condition(one_way).damaged_share = share;
  if (share > 0) is_local_ = false;
}

std::uint64_t Network::packets_carried() const {
  std::uint64_t packets = 0;
  for (const Station& station : stations_) packets += station.packets_sent;
  return packets;
}

void Network::set_port_shares(NodeId node, double inward, double outward) {
  GRIDCAST_ASSERT(real_links_.has_value());
  real_links_->set_port_shares(node, inward, outward);
}

bool Network::shares_network(NodeId node) const {
  std::array<bool, 2> has_neighbour{};  // On this machine, and on another.
  for (const End& own : stations_[index(node)].ends) {
    if (own.neighbour) has_neighbour.at(placement_.separates(node, *own.neighbour) ? 1 : 0) = true;
  }
  return has_neighbour[0] && has_neighbour[1];
}

std::size_t Network::unacknowledged_bytes(NodeId from, Direction direction) {
  return real_links_ ? real_links_->unacknowledged_bytes(from, direction) : 0;
}

std::size_t Network::backlog_bytes(NodeId from, Direction direction) {
  const End& own = end(from, direction);
  if (!own.neighbour) return 0;
  std::size_t bytes = unacknowledged_bytes(from, direction) + far_end(from, direction).unread_bytes;
  if (own.stalled != own.known) return bytes;
  for (const fabric::Packet& packet : own.held) bytes += packet.payload.size;
  return bytes;
}

// Nothing comes of a packet that is going to be lost or held, or that others are still ahead of.
std::size_t Network::bytes_arriving(NodeId to, Direction from) {
  const End& own = end(to, from);
  if (!real_links_ || !own.neighbour || own.last_arrival > clock_.now()) return 0;
  const End& far = far_end(to, from);
  const bool gets_through = !far.loses_sent && far.known == own.connection &&
                            far.known != far.stalled && far.sent.stalled_until <= clock_.now();
  return gets_through ? real_links_->bytes_crossed(*own.neighbour, opposite(from)) : 0;
}

void Network::send(NodeId from, Direction direction, fabric::Packet&& packet, Time needed_by) {
  if (end(from, direction).known == Connection::none) return;
  if (!packet.payload.block) packet.payload = packet.payload.owned();
  if (has_data(packet)) stations_[index(from)].sent_data_to = direction;
  if (real_links_) return real_links_->send(from, direction, std::move(packet));
  carry(from, direction, std::move(packet), needed_by);
}

void Network::empty_queues(NodeId from, Direction direction, bool arrives) {
  if (!real_links_) return;
  for (fabric::Packet& packet : real_links_->take_all(from, direction)) {
    if (arrives) carry(from, direction, std::move(packet), {});
  }
}

Time Network::carry(NodeId from, Direction direction, fabric::Packet&& packet, Time needed_by) {
  End& own = end(from, direction);
  if (own.loses_sent || own.known == Connection::none) return clock_.now();
  if (own.known != far_end(from, direction).connection) return clock_.now();
  if (own.known == own.stalled) {
    own.held.push_back(std::move(packet));
    return clock_.now();
  }
  // A real receiver closes the connection on a packet that is too long, as on a damaged one.
  const bool is_too_long = packet.payload.size > fabric::kMaxPayloadBytes ||
                           packet.route.bytes().size() > fabric::kMaxRouteBytes;
  if (is_too_long || (own.sent.damaged_share > 0 && random_.chance(own.sent.damaged_share))) {
    reset({*own.neighbour, from});
    return clock_.now();
  }
  if (own.sent.stalled_until > clock_.now()) {
    packet.head = std::max(packet.head, own.sent.stalled_until);
    packet.tail = std::max(packet.tail, own.sent.stalled_until);
  }
  // Machines share no clock, so a packet's times count from when it arrives.
  const Duration transit = machines_.transit(from, *own.neighbour, wire_size(packet));
  packet.head += transit;
  packet.tail += transit;
  needed_by += transit;
  Time& last_arrival = far_end(from, direction).last_arrival;
  last_arrival = std::max(last_arrival, clock_.now() + transit);
  ++stations_[index(from)].packets_sent;
  post(*own.neighbour, opposite(direction), News::packet, std::move(packet), needed_by);
  return last_arrival;
}

void Network::post(NodeId to, Direction from, News news, fabric::Packet&& packet, Time needed_by) {
  End& own = end(to, from);
  own.last_arrival = std::max({own.last_arrival, clock_.now() + random_.up_to(delay_),
                               far_end(to, from).sent.stalled_until});
  needed_by = std::max(needed_by, own.last_arrival);
  own.unread_bytes += packet.payload.size;
  Station& station = stations_[index(to)];
  const WakeTurn turn = clock_.turn();
  const bool may_meet_others = WakeThread::present != nullptr;
  while (may_meet_others && station.is_being_posted_to.test_and_set(std::memory_order_acquire))
    std::this_thread::yield();
  auto place = station.inbox.end();
  if (may_meet_others || clock_.is_catching_up()) {
    while (place != station.inbox.begin() && place[-1].posted_in > turn) --place;
  }
  station.inbox.insert(
      place, {news, from, own.connection, own.last_arrival, needed_by, turn, std::move(packet)});
  station.is_being_posted_to.clear(std::memory_order_release);
  clock_.set_alarm(to, needed_by);
}

Time Network::deliver(NodeId to, engine::Node& node) {
  std::vector<Arrival>& inbox = stations_[index(to)].inbox;
  if (inbox.empty()) return kNever;
  // A fault that strikes while the node is reading may add to the inbox, or clear it.
  thread_local std::vector<Arrival> in_hand;
  in_hand.swap(inbox);
  Time next = kNever;
  for (Arrival& arrival : in_hand) {
    if (arrival.time <= clock_.now()) continue;
    next = std::min(next, arrival.needed_by);
    inbox.push_back(std::move(arrival));
  }
  for (Arrival& arrival : in_hand) {
    if (arrival.time <= clock_.now()) hand_over(to, arrival, node);
  }
  in_hand.clear();
  return next;
}

void Network::list_working_set(NodeId node, base::WorkingSet& set) const {
  const Station& station = stations_[index(node)];
  set.add(station);
  set.add_bytes(station.inbox.data(), 2 * sizeof(Arrival));
  if (const std::optional<NodeId> reader = station.ends[index(station.sent_data_to)].neighbour) {
    set.add(stations_[index(*reader)].inbox);
    set.add(stations_[index(*reader)].ends[index(opposite(station.sent_data_to))]);
  }
}

void Network::hand_over(NodeId to, Arrival& arrival, engine::Node& node) {
  // A fault may have emptied the inbox while this was in hand.
  std::size_t& unread = end(to, arrival.direction).unread_bytes;
  unread -= std::min(unread, arrival.packet.payload.size);
  if (presence(to) != Presence::listening) return;
  switch (arrival.news) {
    case News::packet:
      return node.receive(arrival.direction, std::move(arrival.packet));
    case News::connected:
      empty_queues(to, arrival.direction, false);
      end(to, arrival.direction).known = arrival.connection;
      return node.connected(arrival.direction);
    case News::disconnected:
      empty_queues(to, arrival.direction, false);
      end(to, arrival.direction).known = Connection::none;
      return node.disconnected(arrival.direction);
    case News::reachable:
      return node.reachable(arrival.direction);
    case News::gone:
      return node.gone(arrival.direction);
  }
}

void Network::link_changed(NodeId node, Direction direction) {
  const std::optional<NodeId> neighbour = end(node, direction).neighbour;
  if (!neighbour) return;
  notice_close(node, direction);
  notice_close(*neighbour, opposite(direction));
  clock_.at(clock_.now() + dialling_ + random_.up_to(delay_),
            [this, node, direction] { dial(node, direction); });
}

void Network::notice_close(NodeId node, Direction direction) {
  End& own = end(node, direction);
  const End& far = far_end(node, direction);
  if (own.connection == Connection::none || own.connection == far.connection) return;
  if (far.loses_sent || presence(*own.neighbour) == Presence::silent) return;
  own.connection = Connection::none;
  post(node, direction, News::disconnected);
}

void Network::notice_refusal(NodeId node, Direction direction) {
  End& own = end(node, direction);
  if (presence(node) != Presence::listening || presence(*own.neighbour) != Presence::refusing) {
    return;
  }
  if (std::exchange(own.expects_neighbour, false)) post(node, direction, News::gone);
}

void Network::dial(NodeId node, Direction direction) {
  End& own = end(node, direction);
  End& far = far_end(node, direction);
  const NodeId neighbour = *own.neighbour;
  if (own.loses_sent || far.loses_sent) return;
  notice_refusal(node, direction);
  notice_refusal(neighbour, opposite(direction));
  if (presence(node) != Presence::listening || presence(neighbour) != Presence::listening) return;
  if (own.connection != Connection::none || far.connection != Connection::none) return;

  // A paused process cannot prove that it holds the key.
  const Time both_awake = std::max(clock_.held_until(node), clock_.held_until(neighbour));
  if (both_awake > clock_.now()) {
    return clock_.at(both_awake, [this, node, direction] { dial(node, direction); });
  }
  own.connection = far.connection = static_cast<Connection>(++connections_);
  own.expects_neighbour = far.expects_neighbour = true;
  post(node, direction, News::connected);
  post(neighbour, opposite(direction), News::connected);
}

}  // namespace gridcast::sim
