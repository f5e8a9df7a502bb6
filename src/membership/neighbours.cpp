#include "membership/neighbours.hpp"

namespace gridcast::membership {

Neighbours::Neighbours(const Map& map, NodeId self, const Timeouts& timeouts, std::uint64_t nonce,
                       fabric::Router& router)
    : shape_(map.shape()), self_(self), timeouts_(timeouts), router_(router) {
  for (const Direction link : kDirections) {
    if (shape_.neighbour(self, link) && !map.is_cut(self, link)) {
      watches_[index(link)].emplace(map, self, link, timeouts, nonce, router);
    }
  }
}

void Neighbours::set_time(Time now) {
  awake_ += std::min(now - now_.value_or(now), 2 * timeouts_.heartbeat);
  now_ = now;
}

void Neighbours::advance() {
  const Time now = now_.value_or(Time{});
  const bool beats = now >= next_beat_;
  const bool ticks = now >= next_tick_;
  if (!beats && !ticks) return;
  stirred_ = true;
  if (beats) next_beat_ = now + timeouts_.heartbeat;
  if (ticks) next_tick_ = kNever;
  const auto occupies_port = [](const auto& watch) { return watch && watch->occupies_port(); };
  for (auto& watch : watches_) {
    if (watch && beats) watch->on_heartbeat(awake_);
    if (watch && ticks) watch->on_tick(std::ranges::none_of(watches_, occupies_port), awake_);
  }
}

// An idle node wakes only for its heartbeats.
Time Neighbours::wake_at() {
  const auto needs_ticks = [](const auto& watch) { return watch && watch->needs_ticks(); };
  if (next_tick_ == kNever && std::ranges::any_of(watches_, needs_ticks)) {
    next_tick_ = now_.value_or(Time{}) + timeouts_.tick();
  }
  return std::min(next_beat_, next_tick_);
}

void Neighbours::on_new_map() {
  for (auto& watch : watches_) {
    if (watch) watch->on_new_map();
  }
}

void Neighbours::on_change(Direction link, fabric::LinkChange change) {
  stirred_ = true;
  if (auto& watch = watches_[index(link)]) watch->on_change(change, awake_);
}

void Neighbours::on_hello(Direction link, const fabric::Label& hello) {
  stirred_ = true;
  if (auto& watch = watches_[index(link)]) watch->on_hello(hello, awake_);
}

void Neighbours::on_probe(const fabric::Packet& probe) {
  stirred_ = true;
  const std::optional<Direction> link = shape_.direction(self_, probe.source);
  if (!link) return;
  if (auto& watch = watches_[index(*link)]) watch->on_probe(probe, awake_);
}

bool Neighbours::on_message(Direction link, const fabric::Packet& message) {
  stirred_ = true;
  auto& watch = watches_[index(link)];
  return watch && watch->on_message(message, awake_);
}

std::optional<Neighbours::Conviction> Neighbours::next_conviction() {
  for (const Direction link : kDirections) {
    const auto& watch = watches_[index(link)];
    std::uint64_t& told = told_[index(link)].convictions;
    if (!watch || watch->convictions() == told) continue;
    told = watch->convictions();
    return Conviction{link, watch->health(awake_)};
  }
  return std::nullopt;
}

std::optional<Neighbours::News> Neighbours::next_news() {
  for (const Direction link : kDirections) {
    const auto& watch = watches_[index(link)];
    Told& told = told_[index(link)];
    if (!watch || watch->changes() == told.changes) continue;
    const News news{link, watch->falls() != told.falls, watch->up()};
    told.changes = watch->changes();
    told.falls = watch->falls();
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

LinkHealth Neighbours::health(Direction link) const {
  const auto& watch = watches_[index(link)];
  return watch ? watch->health(awake_) : LinkHealth::good;
}

double Neighbours::slow_rate(Direction link) const {
  return health(link) == LinkHealth::slow ? watches_[index(link)]->tested_rate() : 0;
}

bool Neighbours::better_left_out(Direction link) {
  auto& watch = watches_[index(link)];
  return watch && watch->state(awake_) == LinkState::on_probation && watch->has_way_around();
}

Duration Neighbours::silent_for(Direction link) const {
  const auto& watch = watches_[index(link)];
  return watch ? watch->silent_for(awake_) : awake_.time_since_epoch();
}

void Neighbours::set_retired(bool retired) {
  stirred_ = true;
  for (auto& watch : watches_) {
    if (watch) watch->set_retired(retired, awake_);
  }
}

void Neighbours::forgive(Direction link) {
  if (auto& watch = watches_[index(link)]) watch->forgive();
}

}  // namespace gridcast::membership
