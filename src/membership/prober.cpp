#include "membership/prober.hpp"

#include "grid/paths.hpp"
#include "membership/timers.hpp"

namespace gridcast::membership {
namespace {

std::optional<Route> square(const Map& map, NodeId from, Direction link, Direction aside) {
  Route route;
  std::optional<NodeId> at = from;
  for (const Direction hop : {aside, link, opposite(aside)}) {
    at = map.across(*at, hop);
    if (!at) return std::nullopt;
    route.append(hop);
  }
  return route;
}

std::vector<Route> find_ways_around(const Map& map, NodeId from, Direction link) {
  const NodeId to = map.shape().neighbour(from, link).value_or(from);
  if (!map.live(from) || !map.live(to)) return {};
  std::vector<Route> ways;
  const Direction aside = kDirections[(index(link) + 1) % kDirections.size()];
  for (const Direction side : {aside, opposite(aside)}) {
    if (std::optional<Route> way = square(map, from, link, side)) ways.push_back(std::move(*way));
  }
  if (!ways.empty()) return ways;

  Map without = map;
  without.cut(from, link);
  if (const Paths paths(without, from); paths.reaches(to)) ways.push_back(paths.route(to));
  return ways;
}

std::vector<Route> find_ways_by_other_links(Map rest, NodeId from, Direction link) {
  const Shape shape = rest.shape();
  const NodeId to = shape.neighbour(from, link).value_or(from);
  rest.set_live(from, false);
  rest.set_live(to, false);
  std::vector<Route> ways;
  for (const Direction out : kDirections) {
    const NodeId first = shape.neighbour(from, out).value_or(from);
    if (!rest.live(first)) continue;
    const Paths paths(rest, first);
    for (const Direction side : kDirections) {
      const NodeId last = shape.neighbour(to, side).value_or(to);
      if (!paths.reaches(last)) continue;
      Route& way = ways.emplace_back(out);
      way.append(paths.route(last));
      way.append(opposite(side));
    }
  }
  return ways;
}

}  // namespace

void send_probe(fabric::Router& router, const Probe& probe, const Route& route, Duration patience) {
  router.send_control({.kind = fabric::Kind::probe,
                       .route = route,
                       .payload = fabric::Payload::copy(base::encode(probe))},
                      patience);
}

double send_padding(fabric::Router& router, const Route& route, double bytes, double each) {
  const fabric::Payload zeros = fabric::Payload::zeros(
      static_cast<std::size_t>(std::clamp(each - fabric::kHeaderBytes, 0.0, kLongestPadding)));
  double sent = 0;
  while (sent < bytes) {
    router.send_control({.kind = fabric::Kind::padding, .route = route, .payload = zeros});
    sent += static_cast<double>(fabric::kHeaderBytes + zeros.size);
  }
  return sent;
}

bool PingPace::allows_ping(Time now) {
  constexpr int kPingsInAWait = 4;
  constexpr Duration kLongestPause = std::chrono::seconds(1);
  const Duration pause = now - sent_at_;
  if (answered_ >= sent_at_ || pause > 2 * kLongestPause) waiting_since_ = now;
  const Duration wait = now - std::max(waiting_since_, answered_);
  if (wait > Timers::kWorthAMap && pause < std::min(wait / kPingsInAWait, kLongestPause))
    return false;
  sent_at_ = now;
  return true;
}

void Prober::on_new_map() {
  ways_around_.reset();
  ways_by_other_links_.reset();
  around_ = {};
}

const std::vector<Route>& Prober::ways_around() {
  if (!ways_around_) ways_around_ = find_ways_around(map_, self_, link_);
  return *ways_around_;
}

// One that would wait for seconds is of no use, and a port that crawls has no room for it.
void Prober::send_around(const Probe& probe) {
  for (const Route& way : ways_around()) {
    if (!router_.is_backed_up(way.front())) send_probe(router_, probe, way);
  }
}

void Prober::send_by_other_links(const Probe& probe) {
  if (!ways_by_other_links_) ways_by_other_links_ = find_ways_by_other_links(map_, self_, link_);
  for (const Route& way : *ways_by_other_links_) {
    if (!router_.is_backed_up(way.front())) send_probe(router_, probe, way);
  }
}

void Prober::vouch_for_neighbour() {
  const std::optional<NodeId> neighbour = map_.across(self_, link_);
  if (!neighbour || !map_.live(self_)) return;
  Map without = map_;
  without.set_live(*neighbour, false);
  const Paths paths(without, self_);
  for (const Direction onward : kDirections) {
    const std::optional<NodeId> other = map_.across(*neighbour, onward);
    if (!other || *other == self_ || !paths.reaches(*other)) continue;
    send_probe(router_, NodeIsStillSending{*neighbour}, paths.route(*other));
  }
}

void Prober::ping_over(Time now, Duration patience) {
  send_probe(router_, Ping{.at = now}, Route(link_), patience);
}

void Prober::ping_over_if_due(Time now, Duration patience) {
  if (over_.allows_ping(now)) ping_over(now, patience);
}

void Prober::ping_around_if_due(Time now) {
  if (around_.allows_ping(now)) send_around(ping(Ping::Way::around, now));
}

void Prober::on_pong(const Pong& pong) {
  (pong.ping.way == Ping::Way::over ? over_ : around_).on_answer(pong.ping.at);
}

void Prober::answer(const Ping& ping, Duration patience) {
  const Pong pong{ping,
                  router_.now(),
                  session().id(),
                  session().received(),
                  router_.bytes_heard(link_),
                  router_.bytes_heard(),
                  router_.bytes_out(),
                  is_amid_packet()};
  ping.way == Ping::Way::over ? send_probe(router_, pong, Route(link_), patience)
                              : send_around(pong);
}

}  // namespace gridcast::membership
