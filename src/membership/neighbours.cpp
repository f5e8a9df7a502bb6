#include "membership/neighbours.hpp"

namespace gridcast::membership {

Neighbours::Neighbours(const Map& first_map, NodeId self, const Timeouts& timeouts,
                       std::uint64_t nonce, fabric::Router& router)
    : heartbeat_(timeouts.heartbeat), router_(router) {
  for (const Direction link : kDirections) {
    if (first_map.shape().neighbour(self, link) && !first_map.is_cut(self, link)) {
      watches_[index(link)].emplace(link, timeouts, nonce, router);
    }
  }
}

void Neighbours::set_time(Time now) {
  awake_ += std::min(now - now_.value_or(now), 2 * heartbeat_);
  now_ = now;
}

Time Neighbours::beat() {
  const Time now = now_.value_or(Time{});
  if (now < next_beat_) return next_beat_;
  for (auto& watch : watches_) {
    if (watch) watch->on_heartbeat(awake_);
  }
  return next_beat_ = now + heartbeat_;
}

void Neighbours::on_change(Direction link, fabric::LinkChange change) {
  if (auto& watch = watches_[index(link)]) watch->on_change(change, awake_);
}

void Neighbours::on_hello(Direction link, const fabric::Label& hello) {
  if (auto& watch = watches_[index(link)]) watch->on_hello(hello, awake_);
}

std::optional<Neighbours::News> Neighbours::next_news() {
  for (const Direction link : kDirections) {
    const auto& watch = watches_[index(link)];
    Told& told = told_[index(link)];
    if (!watch || watch->changes() == told.changes) continue;
    const News news{link, watch->falls() != told.falls, watch->up()};
    told = {watch->changes(), watch->falls()};
    return news;
  }
  return std::nullopt;
}

void Neighbours::send(Direction to, const Message& message) {
  if (up(to)) send_bytes(to, fabric::Payload::copy(fabric::encode(message)));
}

void Neighbours::flood(const Message& message, std::optional<Direction> except) {
  const auto payload = fabric::Payload::copy(fabric::encode(message));
  for (const Direction link : up_links()) {
    if (link != except) send_bytes(link, payload);
  }
}

void Neighbours::send_bytes(Direction to, fabric::Payload payload) {
  router_.send_control(
      {.kind = fabric::Kind::agreement, .route = Route(to), .payload = std::move(payload)});
}

Neighbours::Directions Neighbours::up_links() const {
  Directions links;
  for (const Direction link : kDirections) {
    if (up(link)) links.push_back(link);
  }
  return links;
}

LinkState Neighbours::state(Direction link) const {
  const auto& watch = watches_[index(link)];
  return watch ? watch->state(awake_) : LinkState::silent;
}

Duration Neighbours::silent_for(Direction link) const {
  const auto& watch = watches_[index(link)];
  return watch ? watch->silent_for(awake_) : awake_.time_since_epoch();
}

void Neighbours::set_retired(bool retired) {
  for (auto& watch : watches_) {
    if (watch) watch->set_retired(retired, awake_);
  }
}

void Neighbours::forgive(Direction link) {
  if (auto& watch = watches_[index(link)]) watch->forgive();
}

}  // namespace gridcast::membership
