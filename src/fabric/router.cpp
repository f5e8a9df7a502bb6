#include "fabric/router.hpp"

#include <utility>

#include "base/invariant.hpp"
#include "fabric/emulated_port.hpp"
#include "fabric/real_port.hpp"

namespace gridcast::fabric {
namespace {

// A neighbour sends a map before any packet that follows it, so those wait only for a moment, and
// their senders' windows bound them. More than this is a neighbour gone wrong.
constexpr std::size_t kMostEarlyBytes = 64 << 20;

// A packet that is sent again so long after it first was has met more than a stray loss.
constexpr Duration kShortestOutage = std::chrono::milliseconds(100);

bool belongs_to_epoch(const Packet& packet) { return packet.kind >= Kind::control; }

// The control lane waits for no port and counts no conflicts, so a collective's bytes must never
// ride in it. Only the packets of membership need more than a label, and they reach no collective.
bool may_carry_its_payload(const Packet& packet) {
  return packet.payload.size == 0 || (packet.kind >= Kind::probe && packet.kind != Kind::control);
}

bool is_before(const Label& one, const Label& other) {
  return one.owner == other.owner && static_cast<std::int32_t>(one.sequence - other.sequence) < 0;
}

Direction take_hop(Packet& packet) {
  const Direction hop = packet.route.front();
  packet.route.pop_front();
  return hop;
}

Direction next_hop(const Packet& packet) {
  if (!packet.route.is_at_stop()) return packet.route.front();
  Route rest = packet.route;
  rest.leave_stop();
  return rest.front();
}

}  // namespace

Router::Router(Shape shape, NodeId self, LinkSpeed speed, bool emulated, Forwarding forwarding,
               Wire& wire)
    : shape_(shape), self_(self), speed_(speed), forwarding_(forwarding), links_(wire) {
  if (emulated) {
    port_ = std::make_unique<EmulatedPort>(self, speed, ports_of(forwarding), links_);
  } else {
    port_ = std::make_unique<RealPort>(speed, forwarding, links_);
  }
}

void Router::receive(Direction from, Packet packet) {
  Inlet& inlet = inlets_[index(from)];
  const std::uint64_t size = wire_size(packet);
  inlet.bytes_in += size;
  inlet.bytes_heard += size - std::min(size, std::exchange(inlet.heard_of_next, 0));
  port_->time_arrival(from, packet, now_);
  LinkSession& session = links_.session(from);
  const bool had_gap = session.has_gap();
  const bool in_order = session.receive(packet);
  if (session.has_gap()) {
    if (!had_gap) change(from, LinkChange::gap);
    // The request may be lost too. The neighbour's heartbeats and pings then prompt another.
    const bool prompts = packet.kind == Kind::hello || packet.kind == Kind::probe;
    if (!had_gap || prompts) send_control({.kind = Kind::nack, .route = Route(from)});
  }
  if (packet.kind == Kind::nack) return resend(from);
  if (!in_order) return;
  if (!may_carry_its_payload(packet)) return change(from, LinkChange::broken);
  if (packet.kind > Kind::relayed || !leads_somewhere(packet)) return;
  admit(packet);
  route(from, std::move(packet));
}

// See TransitAccount.
void Router::admit(Packet& packet) {
  packet.is_in_transit = false;
  if (!has_data(packet) || packet.route.empty()) return;
  TransitAccount& transit = links_.transit();
  const Direction hop = next_hop(packet);
  std::size_t held = transit.bytes() + packet.payload.size;
  for (const Direction link : kDirections) held += links_.transit_on_wire(link);
  if (held <= TransitAccount::kMostBytes ||
      (!transit.has_waiting(packet.label, hop) && links_.transit_on_wire(hop) == 0)) {
    transit.charge(packet, hop);
  } else {
    packet.payload = {};
  }
}

void Router::discharge(Packet& packet) {
  if (packet.is_in_transit) links_.transit().discharge(packet, next_hop(packet));
}

std::uint64_t Router::bytes_in() const {
  std::uint64_t bytes = 0;
  for (const Inlet& inlet : inlets_) bytes += inlet.bytes_in;
  return bytes;
}

// The part of a packet is forgotten if its connection ends, but the count never steps back.
std::uint64_t Router::bytes_heard(Direction from) {
  Inlet& inlet = inlets_[index(from)];
  const std::uint64_t arriving = wire().bytes_arriving(from);
  inlet.bytes_heard += arriving - std::min(arriving, inlet.heard_of_next);
  inlet.heard_of_next = arriving;
  return inlet.bytes_heard;
}

std::uint64_t Router::bytes_heard() {
  std::uint64_t bytes = 0;
  for (const Direction link : kDirections) bytes += bytes_heard(link);
  return bytes;
}

std::int64_t Router::bytes_out() const {
  std::uint64_t given = 0;
  for (const Direction link : kDirections) given += links_.bytes_given(link);
  return static_cast<std::int64_t>(given - bytes_out_of_sight());
}

bool Router::leads_somewhere(const Packet& packet) const {
  if (!packet.route.is_at_stop())
    return packet.route.empty() || shape_.neighbour(self_, packet.route.front());
  Route rest = packet.route;
  rest.leave_stop();
  return packet.kind >= Kind::data && !rest.empty() && shape_.neighbour(self_, rest.front());
}

void Router::change(Direction link, LinkChange change) {
  // Connections may close faster than an emulated link can send it all again. Those resends would
  // pile up, and hold back every hello. If this one is left out, the neighbour sees a gap and asks.
  if (change == LinkChange::connected && resent_until_[index(link)] <= now_) resend(link);
  inlets_[index(link)].due.push_back({now_, change});
}

void Router::resend(Direction link) {
  LinkSession& session = links_.session(link);
  session.go_back();
  for (const LinkSession::Unacknowledged& kept : session.unacknowledged()) {
    Packet packet = kept.packet;
    packet.acknowledged = session.received();
    if (now_ - packet.tail >= kShortestOutage) session.on_outage();
    packet.head = packet.tail = std::max(now_, packet.tail);
    if (!port_->time_resent(link, packet, now_)) break;
    if (!has_data(packet)) resent_until_[index(link)] = packet.tail;
    links_.put_on_wire(link, std::move(packet));
  }
  session.drop_copies();
}

void Router::hold_for_later_epoch(Direction from, Packet&& packet) {
  const std::size_t size = sizeof(packet) + wire_size(packet);
  if (early_bytes_ + size > kMostEarlyBytes) {
    discharge(packet);
    return change(from, LinkChange::broken);
  }
  early_bytes_ += size;
  early_.emplace_back(from, std::move(packet));
}

bool Router::may_pass(const Packet& packet) const {
  if (!passes_only_) return true;
  const Label& label = packet.label;
  return label.owner == passes_only_->owner && label.sequence == passes_only_->sequence &&
         (label.check == passes_only_->check || (passes_relays_ && packet.kind == Kind::relayed));
}

void Router::route(Direction from, Packet&& packet) {
  if (belongs_to_epoch(packet)) {
    if (packet.epoch > epoch_) return hold_for_later_epoch(from, std::move(packet));
    if (packet.epoch < epoch_ || !open_) return discharge(packet);
  }
  const bool is_data = packet.kind >= Kind::data;
  if (is_data && !packet.route.empty() && !may_pass(packet)) {
    held_back_.emplace_back(from, std::move(packet));
    return;
  }
  const bool passes_through = cuts_through(packet);
  const bool is_test = packet.kind == Kind::probe || packet.kind == Kind::padding;
  if (passes_through && (belongs_to_epoch(packet) || is_test)) {
    if (!is_data) return pass_control(std::move(packet), {});
    const Direction hop = take_hop(packet);
    return port_->pass_data(hop, std::move(packet), now_);
  }
  if (packet.kind == Kind::padding) return;
  if (is_data) return port_->take_in(from, std::move(packet));
  const Time due = packet.tail;
  inlets_[index(from)].due.push_back({due, std::move(packet)});
}

std::optional<Arrival> Router::next_arrival() {
  for (const Direction from : kDirections) {
    base::Fifo<Due>& in = inlets_[index(from)].due;
    while (!in.empty() && in.front().at <= now_) {
      Arrival arrival{from, in.pop_front().what};
      const Packet* packet = std::get_if<Packet>(&arrival.what);
      if (!packet || !belongs_to_epoch(*packet) || (open_ && packet->epoch == epoch_))
        return arrival;
    }
  }
  while (std::optional<Packet> packet = port_->next_data(now_)) {
    // A damaged packet goes on as its header, as a lost one does (see LinkSession).
    if (packet->payload.block && !packet->payload.block->is_intact()) {
      discharge(*packet);
      packet->payload = {};
    }
    if (packet->route.empty()) return Arrival{{}, std::move(*packet)};
    packet->route.leave_stop();
    const Direction hop = packet->route.front();
    const Turn turn{packet->label, packet->progress};
    relays_.push_ahead(hop, std::move(*packet),
                       [&](const Packet& other) { return turn.is_before(other); });
  }
  // With four ports, they wait to be compared with the node's own packets.
  if (!relays_.empty() && ports() == 1) send_relays({});
  return std::nullopt;
}

bool Router::Turn::is_before(const Packet& other) const {
  return progress < other.progress && label.owner == other.label.owner &&
         label.sequence == other.label.sequence && label.check == other.label.check;
}

void Router::send_relays(const Turn& own, LinkSet links) {
  const auto is_due = [&](const Packet& packet) {
    return (!lent_to_ || packet.label.owner == *lent_to_) && !own.is_before(packet);
  };
  relays_.offer(links, is_due, [&](Direction link, Packet& packet) {
    if (!may_pass(packet)) return kNoLinks;  // Its call has failed since it was let in.
    if (!port_takes(packet.label.owner, link)) return links_beside(link);
    relayed_bytes_ += packet.payload.size;
    through_port(std::move(packet));
    return kNoLinks;
  });
}

Time Router::advance() {
  port_->drain(now_);
  if (!relays_.empty()) send_relays({});
  Time wake = std::min(std::exchange(asked_for_, kNever), port_->wake_at(now_));
  for (const Inlet& inlet : inlets_) {
    if (!inlet.due.empty()) wake = std::min(wake, inlet.due.front().at);
  }
  return wake;
}

void Router::send_control(Packet packet, Duration patience) {
  GRIDCAST_ASSERT(packet.kind < Kind::data && may_carry_its_payload(packet));
  packet.epoch = epoch_;
  packet.source = packet.port = self_;
  packet.head = packet.tail = now_;
  if (packet.kind == Kind::padding && packet.route.hops() == 1)
    port_->on_own_padding(packet.route.front(), wire_size(packet), now_);
  pass_control(std::move(packet), patience);
}

void Router::pass_control(Packet&& packet, Duration patience) {
  const Direction hop = take_hop(packet);
  port_->send_control(hop, std::move(packet), patience, now_);
}

bool Router::port_takes(std::uint64_t owner, Direction first_hop) {
  if ((lent_to_ && owner != *lent_to_) || links_.session(first_hop).is_catching_up()) {
    port_->on_data_withheld();
    return false;
  }
  return has_come(port_->next_turn(first_hop, now_));
}

void Router::send_data(Packet packet) {
  GRIDCAST_ASSERT(open_);
  packet.epoch = epoch_;
  packet.source = self_;
  // The machine decides what passing a packet on costs, whatever a plan may have hoped.
  if (forwarding_ != Forwarding::router && packet.route.hops() > 1) packet.kind = Kind::relayed;
  through_port(std::move(packet));
}

void Router::through_port(Packet&& packet) {
  packet.port = self_;
  const std::size_t bytes = wire_size(packet);
  const Direction hop = take_hop(packet);
  port_->send_data(hop, std::move(packet), bytes, now_);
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
  links_.transit() = {};
}

void Router::close() {
  open_ = false;
  lent_to_.reset();
  port_->drop_data(now_);
  for (const Direction link : kDirections) links_.session(link).drop_copies();
  relays_.clear();
  held_back_.clear();
  links_.transit() = {};
  for (auto& [from, packet] : early_) {
    if (packet.is_in_transit) links_.transit().charge(packet, next_hop(packet));
  }
}

// Without routers, a link only ever carries what its own node's port has sent.
void Router::pass_only(const std::optional<Label>& call, bool and_relays) {
  if (forwarding_ != Forwarding::router) return;
  // A new map may have moved the numbers by any amount, so an older map's call dates nothing.
  const std::optional<Label>& present = call ? call : passes_only_;
  if (present && (call || passes_since_ == epoch_)) {
    for (auto& [from, packet] : held_back_) {
      if (is_before(packet.label, *present)) discharge(packet);
    }
    std::erase_if(held_back_,
                  [&](const auto& held) { return is_before(held.second.label, *present); });
  }
  passes_only_ = call;
  passes_since_ = epoch_;
  passes_relays_ = and_relays;
  for (auto& [from, packet] : std::exchange(held_back_, {})) route(from, std::move(packet));
}

void Router::lend(std::optional<std::uint64_t> owner) { lent_to_ = owner; }

bool Router::quiet() {
  port_->drain(now_);
  return has_come(port_->quiet_at());
}

bool Router::has_come(Time moment) {
  if (moment <= now_) return true;
  asked_for_ = std::min(asked_for_, moment);
  return false;
}

void Router::list_working_set(base::WorkingSet& set) const {
  set.add(*this);
  port_->list_working_set(set);
  for (const Direction link : kDirections) {
    const auto& unacknowledged = links_.session(link).unacknowledged();
    if (unacknowledged.empty()) continue;  // It is idle.
    unacknowledged.list_working_set(set);
    inlets_[index(link)].due.list_working_set(set);
  }
}

}  // namespace gridcast::fabric
