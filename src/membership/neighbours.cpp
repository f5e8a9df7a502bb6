#include "membership/neighbours.hpp"

#include <bit>

namespace gridcast::membership {
namespace {

// A report grows with the communicators, and no packet can hold every one. Short pieces are also
// acknowledged often enough that a slow link does not seem stuck.
constexpr std::size_t kLongestPiece = 64 << 10;

HoldDown::Lack lack_of(const Stalled& stalled) {
  if (!stalled.has_quorum) return HoldDown::Lack::majority;
  return stalled.some_are_behind_others ? HoldDown::Lack::nodes_behind_others
                                        : HoldDown::Lack::some_nodes;
}

}  // namespace

Neighbours::Neighbours(const Map& map, const Placement& placement, NodeId self,
                       const Timers& timeouts, std::uint64_t nonce, fabric::Router& router)
    : shape_(map.shape()),
      self_(self),
      timeouts_(timeouts),
      router_(router),
      port_(router, timeouts_),
      machine_(map, placement, self, timeouts_, router) {
  for (const Direction link : kDirections) {
    if (shape_.neighbour(self, link) && !map.is_cut(self, link)) {
      watches_[index(link)].emplace(map, self, link, timeouts_, nonce, router, port_, stalls_);
    }
  }
}

void Neighbours::set_time(Time now) {
  const Duration passed = now - now_.value_or(now);
  awake_ += std::min(passed, 2 * timeouts_.heartbeat);
  showed_life(now);
  stalls_.on_waking(passed, std::exchange(longest_silence_, {}), timeouts_.suspicion, awake_);
  now_ = now;
}

void Neighbours::showed_life(Time now) {
  longest_silence_ = std::max(longest_silence_, now - showed_life_at_.value_or(now));
  showed_life_at_ = now;
}

void Neighbours::advance() {
  const Time now = now_.value_or(Time{});
  const bool beats = now >= next_beat_;
  const bool ticks = now >= next_tick_;
  if (!beats && !ticks) return;
  changed_ = true;
  if (beats) next_beat_ = now + timeouts_.heartbeat;
  if (ticks) next_tick_ = kNever;
  if (beats) {
    // A link that is known to be slow could take no padding, so the others must fill the port.
    Directions links;
    for (const Direction link : up_links()) {
      if (!watches_[index(link)]->is_known_to_be_slow()) links.push_back(link);
    }
    port_slowed_ |= port_.on_heartbeat({links.data(), links.size()}, awake_);
    machine_.on_heartbeat(awake_);
    notice_jam();
    if (hears_nobody()) discount_silence();
  }
  for (auto& watch : watches_) {
    if (watch && beats) watch->on_heartbeat(up_links().size() == 1, awake_);
    if (watch && ticks) watch->on_tick(awake_);
  }
}

// A port that takes in little has one queue for all its links, in which one neighbour's data can
// hold up every other's hellos for seconds. It shows as bytes that come while the hellos of
// all links are late. A link that is really silent leaves the others' hellos on time. Links that
// are down count too, or the hellos of one that works only inward would pass for a jam for ever.
void Neighbours::notice_jam() {
  const std::uint64_t bytes = router_.bytes_heard();
  if (std::exchange(bytes_in_, bytes) == bytes) return;
  const Duration time = awake_ - std::exchange(took_in_at_, awake_);
  const auto is_late = [&](const auto& watch) { return !watch || watch->has_late_hellos(awake_); };
  if (router_.emulated() || !std::ranges::all_of(watches_, is_late)) return;
  for (auto& watch : watches_) {
    if (watch) watch->on_jam(time, awake_);
  }
}

// An outage may end before its links have fallen, and then no survey finds the majority gone.
bool Neighbours::hears_nobody() const {
  return std::ranges::all_of(watches_, [&](const auto& watch) {
    return !watch || watch->silent_for(awake_) >= timeouts_.outage();
  });
}

// An idle node wakes only for its heartbeats.
Time Neighbours::wake_at() {
  const auto needs_ticks = [](const auto& watch) { return watch && watch->needs_ticks(); };
  if (next_tick_ == kNever && std::ranges::any_of(watches_, needs_ticks)) {
    next_tick_ = now_.value_or(Time{}) + timeouts_.tick();
  }
  return std::min(next_beat_, next_tick_);
}

void Neighbours::on_recovery() {
  changed_ = true;
  for (auto& watch : watches_) {
    if (watch) watch->on_recovery(awake_);
  }
}

void Neighbours::on_survey() {
  changed_ = true;
  for (auto& watch : watches_) {
    if (watch) watch->on_survey(awake_);
  }
}

void Neighbours::on_stalled(const Stalled& stalled) {
  if (stalled.has_quorum && stalled.missing.empty()) return;
  changed_ = true;
  const HoldDown::Lack lack = lack_of(stalled);
  for (const Direction link : kDirections) {
    auto& watch = watches_[index(link)];
    if (watch && std::ranges::count(stalled.unreached, shape_.neighbour(self_, link)) > 0) {
      watch->on_unreached(lack, awake_);
    }
  }
}

void Neighbours::on_new_map() {
  machine_.on_new_map();
  for (auto& watch : watches_) {
    if (watch) watch->on_new_map(awake_);
  }
}

void Neighbours::on_change(Direction link, fabric::LinkChange change) {
  changed_ = true;
  if (auto& watch = watches_[index(link)]) watch->on_change(change, awake_);
}

void Neighbours::on_hello(Direction link, const fabric::Label& hello) {
  changed_ = true;
  if (auto& watch = watches_[index(link)]) watch->on_hello(std::bit_cast<Hello>(hello), awake_);
}

void Neighbours::on_probe(const fabric::Packet& probe) {
  changed_ = true;
  if (probe.label.tag == kIsATrial) {
    const std::optional<Direction> link = shape_.direction(self_, probe.source);
    if (link && watches_[index(*link)])
      watches_[index(*link)]->confirm_crossing(probe.payload.size);
    return;
  }
  const std::optional<Probe> decoded = base::decode<Probe>(probe.payload.bytes());
  if (const auto* backlog = decoded ? std::get_if<BacklogBetweenMachines>(&*decoded) : nullptr) {
    return machine_.on_backlog(*backlog, awake_);
  }
  const auto* word = decoded ? std::get_if<NodeIsStillSending>(&*decoded) : nullptr;
  if (word && index(word->node) >= shape_.size()) return;
  const std::optional<Direction> link = shape_.direction(self_, word ? word->node : probe.source);
  if (!link || !decoded) return;
  if (auto& watch = watches_[index(*link)]) watch->on_probe(*decoded, awake_);
}

std::optional<Bytes> Neighbours::on_message(Direction link, const fabric::Packet& piece) {
  changed_ = true;
  auto& watch = watches_[index(link)];
  return watch ? watch->on_message(piece, awake_) : std::nullopt;
}

std::optional<LinkWatch::News> Neighbours::next_news() {
  for (auto& watch : watches_) {
    if (const auto news = watch ? watch->take_news() : std::nullopt) return news;
  }
  return std::nullopt;
}

void Neighbours::send(Direction to, const Message& message) {
  if (up(to)) send_bytes(to, base::encode(message));
}

void Neighbours::flood(const Message& message, std::optional<Direction> except) {
  const Bytes bytes = base::encode(message);
  for (const Direction link : up_links()) {
    if (link != except) send_bytes(link, bytes);
  }
}

void Neighbours::send_where_room(const Message& message) {
  constexpr double kCrawl = 10e3;  // In bytes a second.
  for (const Direction link : up_links()) {
    if (const double rate = slow_rate(link); rate == 0 || rate > kCrawl) send(link, message);
  }
}

void Neighbours::send_bytes(Direction to, std::span<const std::byte> message) {
  while (!message.empty()) {
    const std::span piece = message.first(std::min(message.size(), kLongestPiece));
    message = message.subspan(piece.size());
    router_.send_control({.kind = fabric::Kind::agreement,
                          .label = {.tag = message.empty() ? 0 : kMorePiecesFollow},
                          .route = Route(to),
                          .payload = fabric::Payload::copy(piece)});
  }
}

Neighbours::Directions Neighbours::up_links() const {
  Directions links;
  for (const Direction link : kDirections) {
    if (up(link)) links.push_back(link);
  }
  return links;
}

LinkReport Neighbours::report(Direction link) const {
  const auto& watch = watches_[index(link)];
  if (!watch) return {self_, link, LinkState::silent};
  return {self_, link, watch->state(awake_), watch->rate().share()};
}

LinkReport Neighbours::report_to_survey(Direction link) const {
  LinkReport found = report(link);
  const bool is_too_soon =
      silence_counts_from_ && awake_ - *silence_counts_from_ < timeouts_.suspicion;
  const auto& watch = watches_[index(link)];
  if (found.state == LinkState::silent && is_too_soon && watch && !watch->counts_as_silent())
    found.state = LinkState::down;
  return found;
}

LinkHealth Neighbours::health(Direction link) const {
  const auto& watch = watches_[index(link)];
  return watch ? watch->health() : LinkHealth::good;
}

double Neighbours::slow_rate(Direction link) const {
  return health(link) == LinkHealth::slow ? watches_[index(link)]->rate().bytes_per_second() : 0;
}

bool Neighbours::better_left_out(Direction link) {
  auto& watch = watches_[index(link)];
  return watch && watch->is_better_left_out(awake_);
}

Duration Neighbours::silent_for(Direction link) const {
  const auto& watch = watches_[index(link)];
  return watch ? watch->silent_for(awake_) : awake_.time_since_epoch();
}

void Neighbours::on_admitted() {
  for (auto& watch : watches_) {
    if (watch) watch->on_admitted();
  }
}

void Neighbours::set_retired(bool retired) {
  changed_ = true;
  for (auto& watch : watches_) {
    if (watch) watch->set_retired(retired, awake_);
  }
}

void Neighbours::say_farewell() {
  for (auto& watch : watches_) {
    if (watch) watch->say_farewell(awake_);
  }
}

bool Neighbours::awaits_farewells() const {
  return std::ranges::any_of(
      watches_, [&](const auto& watch) { return watch && watch->awaits_farewell(awake_); });
}

void Neighbours::forgive(Direction link) {
  if (auto& watch = watches_[index(link)]) watch->forgive(awake_);
}

}  // namespace gridcast::membership
