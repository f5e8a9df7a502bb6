#include "fabric/router.hpp"

#include <utility>

#include "base/invariant.hpp"

namespace gridcast::fabric {
namespace {

// A neighbour sends a map before any packet that follows it, so those wait only for a moment, and
// their senders' windows bound them. More than this is a neighbour gone wrong.
constexpr std::size_t kMostEarlyBytes = 64 << 20;

// A sending port is let run down to this much work for the sake of fewer wake-ups, and no further,
// so that it still outlasts most late ones.
constexpr Duration kLeastInHand = std::chrono::microseconds(2500);

// At the full rate. A slow link is measured by its backlog, which must then outlast a tick (see
// membership::BacklogTest).
constexpr double kMostSecondsOnLink = 0.03;

// A packet that is sent again so long after it first was has met more than a stray loss.
constexpr Duration kShortestOutage = std::chrono::milliseconds(100);

bool belongs_to_epoch(const Packet& packet) { return packet.kind >= Kind::control; }

// The control lane waits for no port and counts no conflicts, so a collective's bytes must never
// ride in it. Only the packets of membership need more than a label, and they reach no collective.
bool may_carry_its_payload(const Packet& packet) {
  return packet.payload.size == 0 || (packet.kind >= Kind::probe && packet.kind != Kind::control);
}

bool is_same_call(const Label& one, const Label& other) {
  return one.owner == other.owner && one.sequence == other.sequence && one.check == other.check;
}

Direction take_hop(Packet& packet) {
  const Direction hop = packet.route.front();
  packet.route.pop_front();
  return hop;
}

}  // namespace

Router::Router(Shape shape, NodeId self, LinkSpeed speed, bool emulated, Forwarding forwarding,
               Wire& wire)
    : shape_(shape),
      self_(self),
      speed_(speed),
      emulated_(emulated),
      forwarding_(forwarding),
      wire_(wire),
      receiving_port_(speed) {
  for (Link& link : links_) link.out.set_speed(speed);
}

void Router::receive(Direction from, Packet packet) {
  Link& link = links_[index(from)];
  const std::uint64_t size = wire_size(packet);
  link.bytes_in += size;
  if (emulated_) link.crossed_at = packet.tail;
  link.bytes_heard += size - std::min(size, std::exchange(link.heard_of_next, 0));
  const bool had_gap = link.session.has_gap();
  const bool in_order = link.session.receive(packet);
  if (link.session.has_gap()) {
    if (!had_gap) change(from, LinkChange::gap);
    // The request may be lost too. The neighbour's heartbeats and pings then prompt another.
    const bool prompts = packet.kind == Kind::hello || packet.kind == Kind::probe;
    if (!had_gap || prompts) send_control({.kind = Kind::nack, .route = Route(from)});
  }
  if (packet.kind == Kind::nack) return resend(from);
  if (!in_order) return;
  if (!emulated_) packet.head = packet.tail = now_;
  if (!may_carry_its_payload(packet)) return change(from, LinkChange::broken);
  if (packet.kind <= Kind::relayed && leads_somewhere(packet.route)) route(from, std::move(packet));
}

std::uint64_t Router::bytes_in() const {
  std::uint64_t bytes = 0;
  for (const Link& link : links_) bytes += link.bytes_in;
  return bytes;
}

// The part of a packet is forgotten if its connection ends, but the count never steps back.
std::uint64_t Router::bytes_heard(Direction from) {
  Link& link = links_[index(from)];
  const std::uint64_t arriving = wire_.bytes_arriving(from);
  link.bytes_heard += arriving - std::min(arriving, link.heard_of_next);
  link.heard_of_next = arriving;
  return link.bytes_heard;
}

std::uint64_t Router::bytes_heard() {
  std::uint64_t bytes = 0;
  for (const Direction link : kDirections) bytes += bytes_heard(link);
  return bytes;
}

bool Router::holds_padding(Direction link) const {
  const Link& over = links_[index(link)];
  return !emulated_ && over.last_padding_byte > 0 &&
         over.bytes_given - over.last_padding_byte < wire_.unacknowledged_bytes_on(link);
}

bool Router::is_backed_up(Direction link) {
  if (emulated_) return false;
  Link& over = links_[index(link)];
  if (over.bytes_given - over.marked_byte >= wire_.unacknowledged_bytes_on(link)) {
    over.marked_byte = over.bytes_given;
    over.marked_at = now_;
  }
  return now_ - over.marked_at > std::chrono::seconds(1);
}

bool Router::leads_somewhere(const Route& route) const {
  return route.empty() || shape_.neighbour(self_, route.front());
}

void Router::change(Direction link, LinkChange change) {
  // Connections may close faster than an emulated link can send it all again. Those resends would
  // pile up, and hold back every hello. If this one is left out, the neighbour sees a gap and asks.
  if (change == LinkChange::connected && links_[index(link)].resent_until <= now_) resend(link);
  links_[index(link)].in.push_back({now_, change});
}

// What is left of a data packet is as short as a control packet, and pays like one.
void Router::resend(Direction link) {
  Link& over = links_[index(link)];
  over.session.go_back();
  for (const LinkSession::Unacknowledged& kept : over.session.unacknowledged()) {
    Packet packet = kept.packet;
    packet.acknowledged = over.session.received();
    if (now_ - packet.tail >= kShortestOutage) over.session.on_outage();
    packet.head = packet.tail = std::max(now_, packet.tail);
    if (packet.kind >= Kind::data && packet.payload.size > 0) {
      if (emulated_) over.out.time_resent_data(packet);
    } else {
      if (loses(link, packet)) break;
      if (emulated_) over.out.time_control(packet, now_);
      over.resent_until = packet.tail;
    }
    put_on_wire(link, std::move(packet), {});
  }
  over.session.drop_copies();
}

void Router::hold_for_later_epoch(Direction from, Packet packet) {
  const std::size_t size = sizeof(packet) + wire_size(packet);
  if (early_bytes_ + size > kMostEarlyBytes) return change(from, LinkChange::broken);
  early_bytes_ += size;
  early_.emplace_back(from, std::move(packet));
}

void Router::route(Direction from, Packet packet) {
  if (belongs_to_epoch(packet)) {
    if (packet.epoch > epoch_) return hold_for_later_epoch(from, std::move(packet));
    if (packet.epoch < epoch_ || !open_) return;
  }
  const bool is_data = packet.kind >= Kind::data;
  if (is_data && !packet.route.empty() && passes_only_ &&
      !is_same_call(packet.label, *passes_only_)) {
    held_back_.emplace_back(from, std::move(packet));
    return;
  }
  const bool passes_through = packet.kind != Kind::relayed && !packet.route.empty();
  const bool is_test = packet.kind == Kind::probe || packet.kind == Kind::padding;
  if (passes_through && (belongs_to_epoch(packet) || is_test)) {
    return is_data ? pass_data(std::move(packet)) : pass_control(std::move(packet), {});
  }
  if (packet.kind == Kind::padding) return;
  if (!is_data) {
    const Time due = packet.tail;
    links_[index(from)].in.push_back({due, std::move(packet)});
  } else if (emulated_) {
    receiving_port_.push(std::move(packet));
  } else {
    unpaced_.push_back(std::move(packet));
  }
}

std::optional<Arrival> Router::next_arrival() {
  for (const Direction from : kDirections) {
    base::Fifo<Due>& in = links_[index(from)].in;
    while (!in.empty() && in.front().at <= now_) {
      Arrival arrival{from, in.pop_front().what};
      const Packet* packet = std::get_if<Packet>(&arrival.what);
      if (!packet || !belongs_to_epoch(*packet) || (open_ && packet->epoch == epoch_))
        return arrival;
    }
  }
  while (std::optional<Packet> packet = next_data()) {
    if (packet->route.empty()) return Arrival{{}, std::move(*packet)};
    relays_.push_back(std::move(*packet));
  }
  send_relays();
  return std::nullopt;
}

// A damaged packet goes on as its header, as a lost one does (see LinkSession).
std::optional<Packet> Router::next_data() {
  std::optional<Packet> packet =
      unpaced_.empty() ? receiving_port_.pop(now_) : unpaced_.pop_front();
  if (packet && packet->payload.block && !packet->payload.block->is_intact()) packet->payload = {};
  return packet;
}

void Router::send_relays() {
  for (auto next = relays_.begin(); next != relays_.end();) {
    if (lent_to_ && next->label.owner != *lent_to_) {
      ++next;
      continue;
    }
    if (!port_takes(next->label.owner, next->route.front())) return;
    relayed_bytes_ += next->payload.size;
    through_port(std::move(*next));
    next = relays_.erase(next);
  }
}

Time Router::advance() {
  for (const Direction link : kDirections) drain(link);
  send_relays();
  Time wake = std::min(std::exchange(asked_for_, kNever), wake_for_data());
  for (const Link& link : links_) {
    if (!link.session.is_catching_up()) wake = std::min(wake, link.out.wake_at());
    wake = std::min(wake, link.in.empty() ? kNever : link.in.front().at);
  }
  return unpaced_.empty() ? wake : now_;
}

// What arrives while the sending port has plenty in hand could not go on yet. So it may wait for
// the wake-up that the port will need anyway, but no longer than the receiving port can make up
// for.
Time Router::wake_for_data() const {
  const Time arrives = receiving_port_.wake_at();
  if (!merges_wake_ups_ || arrives == kNever) return arrives;
  const Duration one_packet = speed_.transmission(wire_size(receiving_port_.waiting().front()));
  return std::max(arrives, std::min({arrives + one_packet, sending_port_.needs_more_at(),
                                     sending_port_.free_at() - kLeastInHand}));
}

void Router::send_control(Packet packet, Duration patience) {
  GRIDCAST_ASSERT(packet.kind < Kind::data && may_carry_its_payload(packet));
  packet.epoch = epoch_;
  packet.source = packet.port = self_;
  packet.head = packet.tail = now_;
  // Padding for one link's test leaves by a real port too. If data did not make room for it, the
  // port's queue would grow, and the link would be blamed for that.
  if (!emulated_ && packet.kind == Kind::padding && packet.route.hops() == 1)
    pacer_.sent(wire_size(packet), now_);
  pass_control(std::move(packet), patience);
}

void Router::pass_control(Packet packet, Duration patience) {
  const Direction hop = take_hop(packet);
  if (loses(hop, packet)) return links_[index(hop)].session.send(packet);
  if (emulated_) links_[index(hop)].out.time_control(packet, now_);
  transmit(hop, std::move(packet), patience);
}

// A grid that is that slow by its settings has timeouts to match.
bool Router::loses(Direction link, const Packet& control) const {
  const LinkQueue& queue = links_[index(link)].out;
  return emulated_ && queue.is_slower_than(speed_) && queue.is_control_lane_full(control, now_);
}

bool Router::port_takes(std::uint64_t owner, Direction first_hop) {
  const bool was_full = std::exchange(port_was_full_, false);
  if (lent_to_ && owner != *lent_to_) return false;
  if (links_[index(first_hop)].session.is_catching_up()) return false;
  if (!emulated_ && holds_too_much(first_hop)) return has_come(now_ + Pacer::kLead);
  // A real machine with routers has a card for each link, and so no one queue to keep short.
  if (!emulated_) {
    return forwarding_ == Forwarding::router || has_come(pacer_.next_turn(now_, wire_));
  }
  drain(first_hop);
  if (links_[index(first_hop)].out.holds_data_from(self_)) return false;
  if (was_full && now_ > sending_port_.free_at()) port_time_lost_ += now_ - sending_port_.free_at();
  if (sending_port_.has_room(now_)) return true;
  port_was_full_ = true;
  asked_for_ = std::min(asked_for_, sending_port_.needs_more_at());
  return false;
}

// Windows are sized by the `bandwidth` setting, so one that is too high makes them too long. A link
// that then turns slow would hold a whole window, and the next map would wait behind it.
bool Router::holds_too_much(Direction link) const {
  const double rate = pacer_.speed().bytes_per_second;
  if (rate >= speed_.bytes_per_second) return false;
  const auto most = static_cast<std::size_t>(rate * kMostSecondsOnLink);
  // The session hears of acknowledgements late, but costs no system call.
  return links_[index(link)].session.unacknowledged_data_bytes() > most &&
         wire_.unacknowledged_bytes_on(link) > most;
}

void Router::send_data(Packet packet) {
  GRIDCAST_ASSERT(open_);
  packet.epoch = epoch_;
  packet.source = self_;
  // The machine decides what passing a packet on costs, whatever a plan may have hoped.
  if (forwarding_ == Forwarding::port && packet.route.hops() > 1) packet.kind = Kind::relayed;
  through_port(std::move(packet));
}

void Router::through_port(Packet packet) {
  packet.port = self_;
  packet.head = packet.tail = now_;
  if (emulated_) {
    packet.head = std::max(now_, sending_port_.free_at());
    packet.tail = packet.head + speed_.transmission(wire_size(packet));
    sending_port_.occupy_until(packet.tail);
  } else {
    pacer_.sent(wire_size(packet), now_);
  }
  pass_data(std::move(packet));
}

void Router::pass_data(Packet packet) {
  const Direction hop = take_hop(packet);
  LinkQueue& queue = links_[index(hop)].out;
  if (emulated_) {
    queue.push_data(std::move(packet), now_);
    drain(hop);
  } else {
    queue.count_unqueued(packet);
    transmit(hop, std::move(packet), {});
  }
}

void Router::drain(Direction link) {
  if (links_[index(link)].session.is_catching_up()) return;
  while (std::optional<Packet> packet = links_[index(link)].out.pop_data(now_)) {
    transmit(link, std::move(*packet), {});
  }
}

void Router::transmit(Direction link, Packet packet, Duration patience) {
  links_[index(link)].session.send(packet);
  put_on_wire(link, std::move(packet), patience);
}

void Router::put_on_wire(Direction link, Packet packet, Duration patience) {
  const bool cuts_through = packet.kind != Kind::relayed && !packet.route.empty();
  const Time needed_by = cuts_through ? packet.head : packet.tail + patience;
  bytes_given_ += wire_size(packet);
  Link& over = links_[index(link)];
  over.bytes_given += wire_size(packet);
  if (packet.kind == Kind::padding) over.last_padding_byte = over.bytes_given;
  wire_.transmit(link, std::move(packet), needed_by);
}

void Router::open(Epoch epoch) {
  close();
  epoch_ = epoch;
  open_ = true;
  early_bytes_ = 0;
  for (auto& [from, packet] : std::exchange(early_, {})) route(from, std::move(packet));
}

void Router::forget_epochs() {
  close();
  epoch_ = {};
  early_.clear();
  early_bytes_ = 0;
}

void Router::close() {
  open_ = false;
  port_was_full_ = false;
  lent_to_.reset();
  for (Link& link : links_) {
    link.out.drop_data(now_);
    link.session.drop_copies();
  }
  receiving_port_.drop_all();
  unpaced_.clear();
  relays_.clear();
  held_back_.clear();
}

// Without routers, a link only ever carries what its own node's port has sent.
void Router::pass_only(const std::optional<Label>& call) {
  if (forwarding_ == Forwarding::port) return;
  passes_only_ = call;
  for (auto& [from, packet] : std::exchange(held_back_, {})) route(from, std::move(packet));
}

void Router::lend(std::optional<std::uint64_t> owner) { lent_to_ = owner; }

bool Router::quiet() {
  Time quiet_at;
  for (const Direction link : kDirections) {
    drain(link);
    quiet_at = std::max(quiet_at, links_[index(link)].out.quiet_at());
  }
  return has_come(quiet_at);
}

bool Router::has_come(Time moment) {
  if (moment <= now_) return true;
  asked_for_ = std::min(asked_for_, moment);
  return false;
}

const Statistics::Link& Router::counters(Direction link) const {
  return links_[index(link)].out.counters();
}

void Router::set_link_share(Direction link, double share_of_bandwidth) {
  links_[index(link)].out.set_speed({speed_.bytes_per_second * share_of_bandwidth, speed_.latency});
}

void Router::list_working_set(base::WorkingSet& set) const {
  set.add(*this);
  receiving_port_.waiting().list_working_set(set);
  for (const Packet& packet : expected_data()) {
    if (packet.payload.block) set.add_bytes(packet.payload.block.get(), base::kCacheLine);
  }
  for (const Link& link : links_) {
    if (link.session.unacknowledged().empty()) continue;  // It is idle.
    link.session.unacknowledged().list_working_set(set);
    link.out.list_working_set(set);
    link.in.list_working_set(set);
  }
}

std::span<const Packet> Router::expected_data() const {
  const base::Fifo<Packet>& waiting = receiving_port_.waiting();
  return {waiting.begin(), std::min<std::size_t>(waiting.size(), kSlackPackets)};
}

}  // namespace gridcast::fabric
