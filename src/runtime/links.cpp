#include "runtime/links.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/log.hpp"

namespace gridcast::runtime {

Links::Links(const Settings& settings, Poller& poller, Switchboard& switchboard)
    : settings_(settings), poller_(poller), switchboard_(switchboard) {
  for (const auto& [from, to] : settings.silent_cut) apply({from, to, true});
}

void Links::open(engine::Node& node, Direction direction, LineNumber number, Line line) {
  Side& side = sides_[index(direction)];
  if (side.connection) {
    drain(node, direction);
    side.connection.reset();
    node.disconnected(direction);
  }
  if (std::exchange(side.gone, false) && !side.loses_incoming) node.gone(direction);
  try {
    const auto make = line.own.memory ? make_memory_connection : make_tcp_connection;
    side.connection = make(std::move(line), poller_);
  } catch (const std::system_error& error) {
    Log(settings_).warning(fmt::format("no link to the {}: {}", name(direction), error.what()));
    return switchboard_.line_broke(direction, number);
  }
  side.number = number;
  node.connected(direction);
}

void Links::send(Direction direction, const fabric::Packet& packet, Time needed_by) {
  Side& side = sides_[index(direction)];
  if (!side.connection || side.loses_outgoing) return;
  const bool data = packet.kind >= fabric::Kind::data;
  side.connection->send(packet, needed_by, data && std::exchange(side.corrupt_next, false));
  last_arrival_ = std::max(last_arrival_, packet.tail);
}

bool Links::drain(engine::Node& node, Direction direction) {
  const Side& side = sides_[index(direction)];
  const bool sound = side.connection->receive(arrivals_);
  if (!side.loses_incoming) {
    for (fabric::Packet& packet : arrivals_) node.receive(direction, std::move(packet));
  }
  arrivals_.clear();
  return sound;
}

void Links::deliver(engine::Node& node) {
  for (const Direction direction : kDirections) {
    Side& side = sides_[index(direction)];
    if (side.connection && !drain(node, direction)) {
      side.connection.reset();
      switchboard_.line_broke(direction, side.number);
      node.disconnected(direction);
    }
    // No refusal would be heard over a wire that was really cut.
    if (!side.loses_incoming && std::exchange(side.gone, false)) node.gone(direction);
  }
}

Time Links::settle(Time until) {
  for (const Side& side : sides_) {
    if (side.connection) until = side.connection->settle(until);
  }
  return until;
}

// A socket that closes with bytes unread is reset, which loses what it had still to send. So each
// neighbour is told that no more will come, and closes first.
void Links::hang_up() {
  const Time latest = clock_now() + std::chrono::seconds(1);
  const auto connected = [](const Side& side) { return side.connection != nullptr; };
  for (Time now = clock_now(); now < latest; now = clock_now()) {
    const Time until = settle(now < last_arrival_ ? std::min(last_arrival_, latest) : latest);
    for (Side& side : sides_) {
      if (side.connection && now >= last_arrival_) side.connection->finish();
    }
    if (std::ranges::none_of(sides_, connected)) return;
    poller_.wait(until);
    for (Side& side : sides_) {
      if (side.connection && !side.connection->receive(arrivals_)) side.connection.reset();
      arrivals_.clear();
    }
  }
}

bool Links::apply(const SilentCut& cut) {
  const bool outgoing = cut.from == settings_.node();
  const auto direction = settings_.shape.direction(settings_.node(), outgoing ? cut.to : cut.from);
  if (!direction || (!outgoing && cut.to != settings_.node())) return false;
  Side& side = sides_[index(*direction)];
  (outgoing ? side.loses_outgoing : side.loses_incoming) = cut.cut;
  return true;
}

}  // namespace gridcast::runtime
