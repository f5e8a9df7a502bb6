#include "runtime/links.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "bootstrap/cores.hpp"
#include "config/log.hpp"
#include "engine/opcodes.hpp"
#include "membership/link_watch.hpp"

namespace gridcast::runtime {
namespace {

// A dial that gets no answer holds a descriptor for a second.
constexpr Duration kBetweenDials = std::chrono::milliseconds(150);

bool is_farewell(const fabric::Label& hello) {
  return std::bit_cast<membership::Hello>(hello).stance == membership::Hello::Stance::farewell;
}

}  // namespace

Links::Links(const config::Settings& settings, os::Poller& poller, bootstrap::Connector& connector)
    : settings_(settings),
      poller_(poller),
      connector_(connector),
      driver_has_turns_(bootstrap::driver_shares_bulk(settings)),
      memory_wants_streams_(bootstrap::memory_links_want_streams(settings)),
      random_(index(settings.node()) + 1) {
  for (const auto& [from, to] : settings.silent_cut) apply(bootstrap::SilentCut{from, to, true});
  for (const config::Impairment& impairment : settings.impairments) apply(impairment);
}

void Links::open(engine::Node& node, Direction direction, bootstrap::ConnectionId number,
                 transport::PeerSocket line) {
  Side& side = sides_[index(direction)];
  if (side.connection) {
    drain(node, direction);
    end_stall(node, direction);
    side.connection.reset();
    node.disconnected(direction);
  }
  if (std::exchange(side.gone, false) && !side.loses_incoming) node.gone(direction);
  side.stuck_packet.reset();
  side.is_given_up = false;
  side.longest_payload = 0;
  side.is_in_memory = static_cast<bool>(line.own.memory);
  side.is_on_this_machine = line.other_machine == 0;
  try {
    auto window = join_window(direction, line.other_machine);
    const auto ring_has_turns = settings_.emulate ? std::nullopt : std::optional(driver_has_turns_);
    side.connection =
        line.own.memory
            ? transport::make_memory_connection(std::move(line), poller_, ring_has_turns)
            : transport::make_tcp_connection(std::move(line), poller_, std::move(window),
                                             driver_has_turns_);
  } catch (const std::system_error& error) {
    config::Log::of_node(settings_).warning(
        fmt::format("no link to the {}: {}", name(direction), error.what()));
    return connector_.line_broke(direction, number);
  }
  side.number = number;
  side.delivery.reconnect();
  announce_new_connection(node, direction);
}

// What stalled the last connection may be the first thing that the node sends again, as on a path
// that loses long packets. So a sign of life goes ahead of it, in a segment of its own, and
// membership::FullSizeTest decides how long to bear with that.
void Links::announce_new_connection(engine::Node& node, Direction direction) {
  Side& side = sides_[index(direction)];
  // The other end's clock may have run out first.
  const bool had_stalled = std::exchange(side.stall, {}).outward >= timers_.stalled_stream() / 2;
  const Time now = os::clock_now();
  if (had_stalled) side.connection->keep_frames_apart(now + membership::Timers::kMemory);
  if (had_stalled && side.is_up) {
    send(direction, {.kind = fabric::Kind::padding, .head = now, .tail = now}, kNever);
    side.connection->settle({});
    node.stalled(direction);
  }
  node.connected(direction);
}

void Links::add(Direction direction, bootstrap::ConnectionId beside,
                transport::AnySideStream stream) {
  Side& side = sides_[index(direction)];
  has_fast_link_ = true;
  if (side.connection && side.number == beside) side.connection->add(std::move(stream));
}

void Links::hear_farewell(engine::Node& node, Direction direction, const fabric::Label& hello) {
  if (sides_[index(direction)].loses_incoming) return;
  node.receive(direction, {.kind = fabric::Kind::hello, .label = hello});
}

// No call would get through a wire that was really cut.
void Links::redial(Direction direction, fabric::Redial request) {
  Side& side = sides_[index(direction)];
  if (side.loses_outgoing || side.loses_incoming) return;
  if (side.connection && !may_hold(side, request.stuck_packet)) return;
  // A packet that stalls the next connection too is left to watch_stalls(), which counts the loss.
  if (request.replaces &&
      std::exchange(side.replaced_for, request.stuck_packet) != request.stuck_packet)
    side.replaced = side.number;
  connector_.redial(direction, side.number, request.replaces && side.replaced == side.number);
}

bool Links::is_stalled(Side& side, Time now) {
  if (!side.connection || side.loses_outgoing || side.loses_incoming) return false;
  side.stall = side.connection->sample_stall(now);
  return std::max(side.stall.outward, side.stall.inward) >= timers_.stalled_stream();
}

void Links::watch_stalls(Time now) {
  if (now < next_stall_sample_) return;
  next_stall_sample_ = now + kBetweenDials / 2;
  for (const Direction direction : kDirections) {
    Side& side = sides_[index(direction)];
    // The connector's own call waits a second for each SYN that is lost.
    const bool lacks_connection = side.is_up && !side.connection && !side.is_in_memory &&
                                  !side.loses_outgoing && !side.loses_incoming;
    if (!(is_stalled(side, now) || lacks_connection) || now < side.next_dial) continue;
    side.next_dial = now + kBetweenDials;
    if (side.stall.inward >= 2 * timers_.outage()) side.is_given_up = true;
    connector_.redial(direction, side.number, /*replaces=*/false);
  }
}

void Links::neighbour_reachable(Direction direction) {
  Side& side = sides_[index(direction)];
  side.is_given_up = side.is_given_up || is_stalled(side, os::clock_now());
}

void Links::neighbour_runs(engine::Node& node, Direction direction) {
  if (!sides_[index(direction)].loses_incoming) node.neighbour_runs(direction);
}

// Later packets are on their way all the time, and say nothing of this one.
bool Links::may_hold(Side& side, std::uint32_t packet) {
  const std::optional<transport::Delivery> delivery = side.connection->delivery();
  if (!delivery) return false;
  if (std::exchange(side.stuck_packet, packet) != packet) {
    side.stuck_before_byte = delivery->acknowledged_bytes + side.connection->unacknowledged_bytes();
  }
  return delivery->acknowledged_bytes < side.stuck_before_byte;
}

bool Links::cross_machines_in_part() const {
  return std::ranges::count(sides_, std::optional(true), &Side::is_on_this_machine) > 0 &&
         std::ranges::count(sides_, std::optional(false), &Side::is_on_this_machine) > 0;
}

// A link that cannot share a window is only slower.
std::unique_ptr<transport::WindowShare> Links::join_window(Direction direction,
                                                           std::uint64_t other_machine) {
  if (other_machine == 0 || settings_.path_window == 0 || settings_.window_table.empty())
    return nullptr;
  try {
    if (!window_table_) window_table_.emplace(settings_.window_table);
  } catch (const std::system_error& error) {
    config::Log::of_node(settings_).debug(fmt::format("no shared window: {}", error.what()));
    return nullptr;
  }
  const std::uint64_t link = 1 + index(settings_.node()) * kDirections.size() + index(direction);
  return transport::WindowShare::join(*window_table_, link, other_machine, settings_.path_window);
}

void Links::send(Direction direction, const fabric::Packet& packet, Time needed_by) {
  Side& side = sides_[index(direction)];
  if (packet.kind == fabric::Kind::hello) side.last_hello = packet;
  if (!side.connection || side.loses_outgoing) return;
  // Nothing else piles up for a stopped neighbour: its link goes down, and credit bounds the rest.
  constexpr std::size_t kMostHellosHeldBack = 2048;
  // Padding is counted apart, or the ping behind it would be lost, and its port blamed.
  constexpr auto kMostPaddingHeldBack = static_cast<std::size_t>(
      2 * membership::PortLoad::kMostPadding / membership::kLongestPadding);
  if (!is_numbered(packet) && side.connection->has_backlog()) {
    const bool is_padding = packet.kind == fabric::Kind::padding;
    if (is_padding && ++side.padding_held_back > kMostPaddingHeldBack) return;
    if (!is_padding && ++side.hellos_held_back > kMostHellosHeldBack) return;
  }
  side.longest_payload = std::max(side.longest_payload, packet.payload.size);
  // A trial that is too long for the path must not share its segment with the hello before it.
  if (packet.kind == fabric::Kind::probe && packet.label.tag == membership::kIsATrial)
    side.connection->settle({});
  side.connection->send(packet, needed_by, damages(side, packet));
  has_unsettled_packets_ = true;
  last_arrival_ = std::max(last_arrival_, packet.tail);
  if (packet.is_bulk && side.streams_asked_beside != side.number) note_bulk(direction, packet);
}

void Links::call_ended(const engine::Finished& call) {
  if (has_fast_link_ || !has_sent_bulk_) return;
  const Time now = os::clock_now();
  for (Side& side : sides_)
    side.speed.call_ended(engine::label_of(call.communicator, call.sequence, 0), now);
}

// Once there are threads, every link needs streams to pass their bytes on.
void Links::note_bulk(Direction direction, const fabric::Packet& packet) {
  Side& side = sides_[index(direction)];
  if (side.is_in_memory && !memory_wants_streams_) return;
  has_sent_bulk_ = true;
  const auto bytes_queued = [&] { return side.connection->unacknowledged_bytes(); };
  has_fast_link_ = has_fast_link_ || side.speed.sent(packet.label, packet.payload.size,
                                                     os::clock_now(), bytes_queued);
  const bool wants_streams = settings_.link_streams || has_fast_link_;
  if (!wants_streams || !side.connection->can_use_side_streams()) return;
  side.streams_asked_beside = side.number;
  connector_.open_streams(direction, side.number);
}

// A neighbour takes any bytes as a sign of life, and waits for its acknowledgements for as long as
// those come without hellos. It drops padding, so this changes no link's state at either end.
void Links::show_life() {
  for (const Direction direction : kDirections) {
    fabric::Packet padding = sides_[index(direction)].last_hello;
    padding.kind = fabric::Kind::padding;
    send(direction, padding, kNever);
  }
  settle({});
}

void Links::link_changed(Direction direction, bool up) {
  sides_[index(direction)].is_up = up;
  sides_[index(direction)].fill_from = up ? kNever : os::clock_now() + std::chrono::seconds(1);
}

// If someone on the path has taken bytes out of a long frame, the neighbour waits for as many more
// before it can check the frame, and hears nothing meanwhile. Heartbeats would take minutes to make
// them up. So when a link stays down, though TCP delivers all and the neighbour is heard, padding
// does. A sound connection drops it.
void Links::fill_cut_frame(Direction direction) {
  constexpr std::size_t kPiece = 4096;
  Side& side = sides_[index(direction)];
  if (os::clock_now() < side.fill_from || side.connection->unacknowledged_bytes() >= kPiece) return;
  side.fill_from = kNever;
  if (!side.connection->delivery() || side.loses_outgoing) return;
  fabric::Packet padding = side.last_hello;
  padding.kind = fabric::Kind::padding;
  padding.payload = fabric::Payload::copy(base::Bytes(kPiece));
  for (std::size_t sent = 0; sent < side.longest_payload; sent += kPiece) {
    side.connection->send(padding, kNever, false);
  }
}

bool Links::damages(Side& side, const fabric::Packet& packet) {
  if (packet.kind >= fabric::Kind::data && std::exchange(side.corrupt_next, false)) return true;
  return side.impairment.damaged > 0 &&
         random_() % config::Impairment::kWhole < side.impairment.damaged;
}

bool Links::drain(engine::Node& node, Direction direction) {
  Side& side = sides_[index(direction)];
  const bool sound = side.connection->receive(arrivals_);
  packets_heard_ += arrivals_.size();
  if (!arrivals_.empty()) side.hellos_held_back = side.padding_held_back = 0;
  if (side.loses_incoming) arrivals_.clear();
  if (side.fill_from != kNever && sound && !arrivals_.empty()) fill_cut_frame(direction);
  for (fabric::Packet& packet : arrivals_) {
    if (packet.kind == fabric::Kind::hello) {
      side.has_said_farewell = is_farewell(packet.label);
      const bool is_member = std::bit_cast<membership::Hello>(packet.label).is_member;
      connector_.claims().note_hello(direction, is_member, os::clock_now());
    }
    if (side.stalled_until == Time()) {
      node.receive(direction, std::move(packet));
    } else {
      side.stalled.push_back(std::move(packet));
    }
  }
  arrivals_.clear();
  return sound;
}

// A line that ends during a stall gives up its packets early, so that they come before that news.
void Links::end_stall(engine::Node& node, Direction direction) {
  const Time now = os::clock_now();
  for (fabric::Packet& packet : std::exchange(sides_[index(direction)].stalled, {})) {
    packet.head = std::max(packet.head, now);
    packet.tail = std::max(packet.tail, now);
    node.receive(direction, std::move(packet));
  }
}

void Links::close(engine::Node& node, Direction direction) {
  Side& side = sides_[index(direction)];
  if (side.is_given_up) side.connection->abandon();
  side.next_dial = os::clock_now() + kBetweenDials;
  side.connection.reset();
  connector_.line_broke(direction, side.number);
  node.disconnected(direction);
}

void Links::impair(engine::Node& node, Direction direction) {
  Side& side = sides_[index(direction)];
  if (std::exchange(side.speed_changed, false)) {
    node.set_link_share(direction, side.impairment.bandwidth / double{config::Impairment::kWhole});
  }
  if (side.reset_at != kNever && side.reset_at <= os::clock_now()) {
    const Duration flap = side.impairment.flap;
    side.reset_at = flap > Duration() ? os::clock_now() + flap : kNever;
    side.stalled.clear();
    if (side.connection) close(node, direction);
  }
  if (side.stalled_until != Time() && side.stalled_until <= os::clock_now()) {
    side.stalled_until = Time();
    end_stall(node, direction);
  }
}

void Links::deliver(engine::Node& node) {
  if (const auto share = std::exchange(new_port_share_, std::nullopt)) node.set_port_share(*share);
  for (const Direction direction : kDirections) {
    Side& side = sides_[index(direction)];
    impair(node, direction);
    if (side.connection && (!drain(node, direction) || side.is_given_up)) {
      end_stall(node, direction);
      close(node, direction);
    }
    // No refusal would be heard over a wire that was really cut.
    if (!side.loses_incoming && std::exchange(side.gone, false)) node.gone(direction);
  }
}

bool Links::deliver_answers(engine::Node& node) {
  const std::uint64_t before = packets_heard_;
  for (const Direction direction : kDirections) {
    const Side& side = sides_[index(direction)];
    if (!side.connection || !side.connection->expects_answer() || drain(node, direction)) continue;
    end_stall(node, direction);
    close(node, direction);
    return true;
  }
  return packets_heard_ != before;
}

void Links::poll() {
  if (std::exchange(are_polled_, true)) return;
  for (const Side& side : sides_) {
    if (side.connection) side.connection->set_polled(true);
  }
}

Time Links::stop_polling(Time until) {
  if (!std::exchange(are_polled_, false)) return until;
  for (const Side& side : sides_) {
    if (!side.connection || !side.is_in_memory) continue;
    side.connection->set_polled(false);
    until = side.connection->settle(until);
  }
  return until;
}

Time Links::settle(Time until) {
  has_unsettled_packets_ = false;
  for (const Side& side : sides_) {
    until = std::min(until, side.reset_at);
    if (side.stalled_until != Time()) until = std::min(until, side.stalled_until);
  }
  for (const Side& side : sides_) {
    if (side.connection) until = side.connection->settle(until);
  }
  return until;
}

std::size_t Links::unacknowledged_bytes() const {
  std::size_t bytes = 0;
  for (const Direction direction : kDirections) bytes += unacknowledged_bytes(direction);
  return bytes;
}

std::size_t Links::unacknowledged_bytes(Direction direction) const {
  const Side& side = sides_[index(direction)];
  return side.connection ? side.connection->unacknowledged_bytes() : 0;
}

std::size_t Links::backlog_bytes(Direction direction) const {
  const Side& side = sides_[index(direction)];
  return side.connection ? side.connection->backlog_bytes() : 0;
}

std::size_t Links::bytes_arriving(Direction direction) const {
  const Side& side = sides_[index(direction)];
  const bool is_heard = side.connection && !side.loses_incoming && side.stalled_until == Time();
  return is_heard ? side.connection->bytes_arriving() : 0;
}

void Links::watch_delivery(Time now) {
  if (now < next_sample_) return;
  watch_stalls(now);
  const Duration period = transport::DeliveryWatch::kPeriod;
  const std::chrono::duration<double> since =
      now - std::exchange(next_sample_, now + period) + period;
  measured_rate_ /= 2;  // One slow sample may only show that the neighbour was late.
  for (Side& side : sides_) {
    if (!side.connection) continue;
    // In the other order, an acknowledgement between the two calls would count its bytes twice.
    const std::optional<transport::Delivery> delivery = side.connection->delivery();
    if (!delivery) continue;
    side.delivery.sample(now, *delivery, side.connection->unacknowledged_bytes());
    measured_rate_ = std::max(measured_rate_, static_cast<double>(delivery->bytes_per_second));
    const std::uint64_t before =
        std::exchange(side.acknowledged_bytes, delivery->acknowledged_bytes);
    const std::uint64_t more = side.acknowledged_bytes - std::min(before, side.acknowledged_bytes);
    lasting_rate_ = std::max(lasting_rate_, static_cast<double>(more) / since.count());
  }
  // A slow link may pass a burst at any rate, so TCP is believed only so far beyond what has
  // lasted.
  constexpr double kMostBeyondLasting = 12;
  measured_rate_ = std::min(measured_rate_, kMostBeyondLasting * lasting_rate_);
  constexpr double kRateOfMemory = 5e9;
  if (!settings_.emulate && std::ranges::any_of(sides_, &Side::is_in_memory))
    measured_rate_ = lasting_rate_ = kRateOfMemory;
}

// A socket that closes with bytes unread is reset, which loses what it had still to send. So each
// neighbour is told that no more will come, and closes first.
void Links::hang_up() {
  stop_polling(kNever);
  for (Side& side : sides_) {
    side.reset_at = kNever;
    side.stalled_until = Time();
  }
  const Time latest = os::clock_now() + std::chrono::seconds(1);
  const auto connected = [](const Side& side) { return side.connection != nullptr; };
  for (Time now = os::clock_now(); now < latest; now = os::clock_now()) {
    const Time until = settle(now < last_arrival_ ? std::min(last_arrival_, latest) : latest);
    for (Side& side : sides_) {
      if (side.connection && now >= last_arrival_) side.connection->finish();
    }
    if (std::ranges::none_of(sides_, connected)) break;
    poller_.wait(until);
    for (Side& side : sides_) {
      if (side.connection && !side.connection->receive(arrivals_)) side.connection.reset();
      arrivals_.clear();
    }
  }
  leave_last_words();
}

// A neighbour that is paused has left no room, but must still learn why this node has gone. Shared
// memory keeps a place for that. TCP has none, and may have given up on the connection.
void Links::leave_last_words() {
  std::map<Direction, fabric::Label> farewells;
  for (const Direction direction : kDirections) {
    const Side& side = sides_[index(direction)];
    if (side.loses_outgoing) continue;
    if (side.connection && !side.connection->delivery()) {
      if (side.connection->has_backlog()) side.connection->leave_last_word(side.last_hello);
    } else if (is_farewell(side.last_hello.label) && !side.has_said_farewell &&
               side.number != bootstrap::ConnectionId::none) {
      farewells[direction] = side.last_hello.label;
    }
  }
  connector_.say_last_words(farewells);
}

Links::Side* Links::side_of(Link link) {
  if (link.second == settings_.node()) std::swap(link.first, link.second);
  if (link.first != settings_.node()) return nullptr;
  const std::optional<Direction> direction = settings_.shape.direction(link.first, link.second);
  return direction ? &sides_[index(*direction)] : nullptr;
}

bool Links::apply(const bootstrap::SilentCut& cut) {
  Side* const side = side_of({cut.from, cut.to});
  if (side == nullptr) return false;
  (cut.from == settings_.node() ? side->loses_outgoing : side->loses_incoming) = cut.cut;
  return true;
}

bool Links::apply(const config::Impairment& impairment) {
  if (impairment.link == config::Impairment::port_of(settings_.node())) {
    new_port_share_ = impairment.bandwidth / double{config::Impairment::kWhole};
    return true;
  }
  Side* const side = side_of(impairment.link);
  if (side == nullptr) return false;
  side->impairment = impairment;
  side->speed_changed = true;
  if (impairment.stall > Duration()) side->stalled_until = os::clock_now() + impairment.stall;
  // One end flaps for both, or there would be twice as many resets.
  if (impairment.link.first != settings_.node()) side->impairment.flap = Duration();
  side->reset_at = side->impairment.flap > Duration() ? os::clock_now() : kNever;
  return true;
}

bool Links::apply(const bootstrap::ResetLink& reset) {
  Side* const side = side_of(reset.link);
  if (side != nullptr) side->reset_at = os::clock_now();
  return side != nullptr;
}

void Links::list_working_set(base::WorkingSet& set) const {
  for (const Side& side : sides_) {
    set.add(side.connection, side.stalled_until);
    if (side.connection) side.connection->list_working_set(set);
  }
  set.add(arrivals_, random_);
  set.add_items(arrivals_);
}

}  // namespace gridcast::runtime
