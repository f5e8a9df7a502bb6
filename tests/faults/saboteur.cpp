#include "saboteur.hpp"

#include <algorithm>

namespace gridcast::faults {
namespace {

using enum EventKind;
using namespace std::chrono_literals;

constexpr std::array kOfCollectives = {started,  matched,  borrowed,  delivered,
                                       prepared, prepared, committed, failed};
constexpr std::array kOfRecoveries = {
    link_down, link_up, frozen,    frozen,    reported, proposed, proposed, accepted,   accepted,
    decided,   decided, installed, installed, admitted, evicted,  isolated, no_majority};

// Short pauses and partitions overlap or lie well apart, since a chain of them may hide a node for
// the whole timeout.
constexpr Duration kHidingWindow = 2s;
constexpr Duration kBetweenHidingWindows = 2s;

}  // namespace

Saboteur::Saboteur(Trial& trial, Map first_map, Malice malice, std::uint64_t seed,
                   std::optional<LinkFocus> focus)
    : trial_(trial),
      map_(std::move(first_map)),
      nodes_(map_.live_nodes()),
      malice_(malice),
      focus_(focus),
      random_(seed),
      hunts_leaders_(random_.percent(10)),
      faults_left_(random_.between(1, random_.percent(20) ? 8 : 4)) {
  if (focus_) faults_left_ += random_.between(1, 4);
  trial_.simulation().observe(
      [this](NodeId node, const Event& event) { observe(node, event.kind); });
  trial_.expect_fault();
  if (random_.percent(92)) {
    trial_.on_start([this] { lie_in_wait(); });
  } else {
    in_recovery_ = true;  // The one that makes the first map.
    lie_in_wait();
  }
}

EventKind Saboteur::draw_point() {
  if (focus_ && expected_ && random_.percent(70)) return *std::exchange(expected_, std::nullopt);
  if (focus_ && random_.percent(40)) return random_.pick(std::array{started, matched});
  if (hunts_leaders_ && in_recovery_) return random_.pick(std::array{proposed, decided});
  return in_recovery_ && random_.percent(65) ? random_.pick(kOfRecoveries)
                                             : random_.pick(kOfCollectives);
}

void Saboteur::lie_in_wait() {
  const std::size_t number = ++ambushes_;
  if (faults_left_-- == 0) {
    at_shutdown_ = true;
    if (random_.percent(15)) ambush_ = Ambush{leaving, random_.below(nodes_.size())};
    return trial_.fault_done();
  }
  const EventKind point = draw_point();
  const bool everywhere = point != proposed && point != decided && point != link_down &&
                          point != link_up && point != link_distrusted && point < admitted;
  const std::size_t rounds = point <= committed && point != resumed ? 6 : 1;
  ambush_ = Ambush{point, random_.below(everywhere ? rounds * nodes_.size() : 1)};
  if (point <= failed) trial_.hurry();
  // The point may never come.
  trial_.simulation().after(point >= evicted ? 12s : 5s, [this, number] {
    if (ambush_ && ambushes_ == number)
      trial_.later(some_time(1s), [this, number] {
        if (ambush_ && ambushes_ == number) spring(random_.pick(nodes_));
      });
  });
}

void Saboteur::observe(NodeId node, EventKind point) {
  if (point == admitted) admitted_.insert(node);
  if (!ambush_ || ambush_->point != point || ambush_->to_let_pass-- > 0) return;
  if (focus_ && point <= matched && random_.percent(point == resumed ? 40 : 70)) {
    ambush_.reset();
    return trial_.later(some_time(focus_->longest_call), [this] { spring(random_.pick(nodes_)); });
  }
  if (random_.percent(25)) {
    ambush_.reset();
    return trial_.later(some_time(2ms), [this] { spring(random_.pick(nodes_)); });
  }
  if (spring(node)) ++points_struck_[std::string(kEventNames.at(static_cast<int>(point)))];
}

bool Saboteur::spring(NodeId node) {
  ambush_.reset();
  bool struck = false;
  for (int tries = 0; tries < 10 && !struck; ++tries) struck = strike(node);
  in_recovery_ = in_recovery_ || struck;
  if (!at_shutdown_) lie_in_wait();
  return struck;
}

bool Saboteur::strike(NodeId node) {
  if (focus_ && random_.percent(75)) return trouble_a_link(node);
  const std::vector<Link> links = links_around({node});
  const std::size_t kind = random_.below(hunts_leaders_ && random_.percent(70) ? 8 : 100);
  if (kind < 8) return cut_off_instead(node);
  if (kind < 30) return kill({node});
  if (kind < 35) return kill(block_at(node));
  if (kind < 45) return restart(node);
  if (kind < 60) return hide_briefly(random_.percent(50) ? block_at(node) : std::vector{node});
  if (kind < 67) return pause_for_long(node);
  if (kind < 75) return cut(links_around(block_at(node)));
  if (links.empty()) return false;
  if (kind < 88) return cut({random_.pick(links)});
  if (kind < 93) return flap(random_.pick(links), random_.between(2, 5));
  // One reset needs no new map. Three do, and the next fault may then strike that recovery.
  const Link link = random_.pick(links);
  trial_.reset(link);
  for (const Duration wait : {50ms, 100ms})
    trial_.later(wait, [this, link] { trial_.reset(link); });
  return true;
}

bool Saboteur::kill(const std::vector<NodeId>& nodes) {
  if (!trial_.running(nodes.front()) || !allows(nodes, {})) return false;
  const Death death = random_.pick(
      std::array{Death::kill, Death::amid_sending, Death::amid_sending, Death::power_off});
  const bool comes_back = random_.percent(60);
  const Duration together = some_time(8s);
  for (const NodeId node : nodes) {
    trial_.kill(node, death);
    if (!comes_back) continue;
    trial_.later(random_.percent(50) ? together : some_time(8s), [this, node] {
      if (!trial_.running(node)) trial_.restart(node);
    });
  }
  return true;
}

bool Saboteur::restart(NodeId node) {
  Damage then = trial_.damage();
  then.set_away(node, true);
  if (!survivable(then)) return false;
  trial_.restart(node);
  return true;
}

Duration Saboteur::hiding_time_left() {
  const Time now = trial_.simulation().now();
  if (now > hiding_began_ + kHidingWindow + kBetweenHidingWindows) hiding_began_ = now;
  return hiding_began_ + kHidingWindow - now;
}

bool Saboteur::hide_briefly(const std::vector<NodeId>& nodes) {
  const Duration longest = hiding_time_left();
  if (longest <= 0s || !trial_.running(nodes.front())) return false;
  const Duration duration = random_.percent(50) ? longest : some_time(longest);
  const std::vector<Link> links = links_around(nodes);
  if (links.empty() || random_.percent(60)) {
    for (const NodeId node : nodes) trial_.pause(node, duration);
  } else {
    for (const Link& link : links) trial_.cut_briefly(link, random_.percent(20), duration);
  }
  return true;
}

bool Saboteur::pause_for_long(NodeId node) {
  if (!trial_.running(node) || !allows({node}, {})) return false;
  trial_.pause(node, 2500ms + random_.up_to(random_.percent(50) ? 1s : 10s));
  return true;
}

bool Saboteur::cut(const std::vector<Link>& links) {
  if (links.empty() || !allows({}, links)) return false;
  const bool heals = random_.percent(70);
  const Duration lasts = some_time(15s);
  const std::size_t percent_one_way = random_.pick(std::array{0, 0, 50, 100});
  const bool inward = random_.percent(50);
  for (const Link& link : links) {
    trial_.cut(inward ? Link(link.second, link.first) : link, random_.percent(percent_one_way));
    if (heals) trial_.later(lasts, [this, link] { trial_.heal(link); });
  }
  return true;
}

// A leader that is cut off keeps a vote that others lack, and brings it back at the worst moment.
bool Saboteur::cut_off_instead(NodeId node) {
  const std::vector<Link> links = links_around({node});
  if (links.empty() || !allows({}, links)) return false;
  for (const Link& link : std::exchange(around_last_cut_off_, links)) trial_.heal(link);
  for (const Link& link : links) trial_.cut(link, false);
  return true;
}

bool Saboteur::flap(Link link, int times) {
  if (times == 0 || !allows({}, {link})) return false;
  trial_.cut(link, random_.percent(30));
  trial_.later(some_time(4s), [this, link, times] {
    trial_.heal(link);
    trial_.later(some_time(2s), [this, link, times] { flap(link, times - 1); });
  });
  return true;
}

// Apart from cuts and heavy corruption, these excuse nobody, even on a link with no way round.
bool Saboteur::trouble_a_link(NodeId node) {
  const std::vector<Link> links = links_around({node});
  if (links.empty()) return false;
  const Link link = random_.pick(links);
  const std::size_t kind = random_.below(100);
  if (kind < 20) {
    expected_ = resumed;
    return cut({link});
  }
  expected_ = random_.percent(50) ? resumed : link_distrusted;
  if (kind < 38) return corrupt(link);
  if (kind < 56) {
    expected_.reset();
    return stall(kind < 46 ? std::vector{link} : links_below_row_of(node));
  }
  if (kind < 68) {
    trial_.keep_resetting(link, random_.pick(std::array{20ms, 20ms, 50ms, 700ms}), some_time(6s));
  } else if (kind < 74) {
    flutter(random_.percent(75) ? std::vector{link} : links);
  } else if (kind < 84) {
    trial_.slow(link, random_.pick(std::array{0.02, 0.1, 0.1, 0.5}),
                random_.percent(25) ? std::nullopt : std::optional(some_time(15s)));
  } else {
    expected_.reset();
    for (const Link& one : random_.percent(80) ? std::vector{link} : links) trial_.abort(one);
  }
  return true;
}

// Each link's rate changes again and again, across the steps of the map or close to one of them.
void Saboteur::flutter(const std::vector<Link>& links) {
  const Duration longest_spell = random_.pick(std::array<Duration, 3>{50ms, 1s, 4s});
  for (const Link& link : links) {
    Duration wait{};
    for (int changes = random_.between(2, 10); changes > 0; --changes) {
      const double share = random_.pick(std::array{0.03, 0.1, 0.28, 0.31, 0.5, 0.7, 0.87, 1.0});
      trial_.later(wait, [this, link, share] { trial_.slow(link, share, std::nullopt); });
      wait += random_.up_to(longest_spell);
    }
    if (random_.percent(70))
      trial_.later(wait, [this, link] { trial_.slow(link, 1, std::nullopt); });
  }
}

bool Saboteur::corrupt(Link link) {
  const double share = random_.pick(std::array{0.002, 0.01, 0.01, 0.05, 0.3, 1.0});
  const bool like_a_cut = share > Trial::kBearableCorruption;
  if (like_a_cut && !allows({}, {link})) return false;
  const bool stays = !like_a_cut && random_.percent(25);
  trial_.corrupt(link, share, stays ? std::nullopt : std::optional(some_time(15s)));
  return true;
}

bool Saboteur::stall(const std::vector<Link>& links) {
  const Duration longest = hiding_time_left();
  if (links.empty() || longest <= 0s) return false;
  const Duration duration = random_.percent(30) ? longest : some_time(longest);
  if (focus_ && focus_->stalls_connections && links.size() == 1) {
    trial_.stall_connection(links.front(), duration);
  } else {
    trial_.stall(links, duration);
  }
  return true;
}

bool Saboteur::allows(const std::vector<NodeId>& away, const std::vector<Link>& cuts) const {
  Damage then = trial_.damage();
  for (const NodeId node : away) then.set_away(node, true);
  for (const Link& link : cuts) then.set_cut(link, true);
  // The first map needs every node.
  return admitted_.size() == nodes_.size() ? survivable(then) : then.reassess().empty();
}

bool Saboteur::survivable(Damage then) const {
  const bool nobody_out = then.reassess().empty();
  if (malice_ == Malice::harmless) return nobody_out;
  return malice_ == Malice::unbounded || then.majority_survives();
}

std::vector<NodeId> Saboteur::block_at(NodeId corner) {
  const Shape& shape = map_.shape();
  const int rows = random_.between(1, random_.percent(50) ? 1 : shape.rows);
  const int columns = random_.between(1, random_.percent(50) ? 1 : shape.columns);
  std::vector<NodeId> block;
  for (int at = 0; at < rows * columns; ++at) {
    const NodeId node = shape.node((shape.row(corner) + at / columns) % shape.rows,
                                   (shape.column(corner) + at % columns) % shape.columns);
    if (map_.live(node)) block.push_back(node);
  }
  return block;
}

std::vector<Link> Saboteur::links_around(const std::vector<NodeId>& nodes) const {
  std::vector<Link> links;
  for (const NodeId node : nodes) {
    for (const Direction direction : kDirections) {
      const std::optional<NodeId> other = map_.across(node, direction);
      if (other && std::ranges::count(nodes, *other) == 0) links.emplace_back(node, *other);
    }
  }
  return links;
}

std::vector<Link> Saboteur::links_below_row_of(NodeId node) const {
  std::vector<Link> links;
  for (const NodeId upper : nodes_) {
    const std::optional<NodeId> lower = map_.across(upper, Direction::south);
    if (lower && map_.shape().row(upper) == map_.shape().row(node))
      links.emplace_back(upper, *lower);
  }
  return links;
}

// Half of all draws are long, and the rest spread over five orders of magnitude.
Duration Saboteur::some_time(Duration longest) {
  return random_.up_to(longest / (random_.percent(50) ? 1 : 1 << random_.below(18)));
}

}  // namespace gridcast::faults
