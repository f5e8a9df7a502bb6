#include "membership/link_watch.hpp"

#include <xxhash.h>

namespace gridcast::membership {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstBackOff = 2s;
constexpr Duration kLongestBackOff = 64s;
constexpr Duration kRecordCleanAfter = 300s;
constexpr Duration kLongFault = 5s;
constexpr int kMostGreetingsInATick = 4;
// Losses count together if they fall within this. It is also the least back-off for a link that is
// lossy or slow, which must show that it can do without them for as long.
constexpr Duration kLossWindow = 5s;

// A hello is all label: `owner` is the sender's session, `check` its echo, `sequence` counts
// the hellos, and `verb` holds these flags.
constexpr std::uint32_t kRetired = 1;
constexpr std::uint32_t kOnProbation = 2;
constexpr std::uint32_t kMissesHellos = 4;

}  // namespace

LinkWatch::LinkWatch(const Map& map, NodeId self, Direction direction, const Timeouts& timeouts,
                     std::uint64_t nonce, fabric::Router& router)
    : timeouts_(timeouts),
      prober_(map, self, direction, router),
      silence_(prober_, timeouts),
      speed_(prober_),
      backlog_(prober_),
      session_(nonce >> 1U | 1U) {
  begin_link_session();
}

void LinkWatch::on_change(fabric::LinkChange change, Time now) {
  switch (change) {
    case fabric::LinkChange::connected:
      gone_ = false;
      if (!up_) last_heard_ = now;
      silence_.on_connected(now);
      return greet(now);
    case fabric::LinkChange::disconnected:
    case fabric::LinkChange::gap:
      return note_loss(now);
    case fabric::LinkChange::reachable:
      prober_.send_around(Probe::stalled, {});
      return note_stall(now);
    case fabric::LinkChange::broken:
      return new_session(now);
    case fabric::LinkChange::gone:
      new_session(now);
      return set_gone();
  }
}

// A link that damages every hello would do nothing but reconnect, and if it is slow as well, the
// hellos would queue for it faster than they leave.
void LinkWatch::greet(Time now) {
  if (now - greeting_since_ >= timeouts_.tick()) {
    greeting_since_ = now;
    greetings_ = 0;
  }
  if (++greetings_ <= (awaits_retest_ ? 1 : kMostGreetingsInATick)) say_hello(now, {});
}

void LinkWatch::new_session(Time now) {
  ++session_;
  their_session_ = 0;
  begin_link_session();
  set_up(false, now);
  say_hello(now, {});
}

// A sum, so that both ends come to the same number.
void LinkWatch::begin_link_session() {
  const auto hash = [](std::uint64_t name) { return XXH3_64bits(&name, sizeof name); };
  prober_.session().begin(static_cast<std::uint32_t>(hash(session_) + hash(their_session_)));
}

void LinkWatch::on_hello(const fabric::Label& hello, Time now) {
  last_heard_ = now;
  they_distrust_ = (hello.verb & kOnProbation) != 0;
  const bool they_retired = (hello.verb & kRetired) != 0;
  if (hello.owner != their_session_) {
    set_up(false, now);
    their_session_ = hello.owner;
    begin_link_session();
    say_hello(now, {});
  } else if (hello.sequence != hellos_heard_ + 1 && on_probation(now)) {
    note_loss(now);  // A link that is out of the map carries nothing else that could be missed.
  }
  hellos_heard_ = hello.sequence;
  if (they_retired) {
    set_gone();
  } else {
    gone_ = false;
  }
  set_up(hello.check == session_ && !they_retired && !retired_, now);
  if ((hello.verb & kMissesHellos) != 0) send_keepalive();
}

// An idle node reads its hellos only at its own heartbeats, so any longer wait would be two. A
// hello that is merely late costs a keepalive.
bool LinkWatch::misses_hellos(Time now) const {
  return up_ && silent_for(now) >= timeouts_.heartbeat;
}

// The silence test needs a packet that goes unacknowledged, and an idle link has none.
void LinkWatch::send_keepalive() {
  if (!up_ || !prober_.session().unacknowledged().empty()) return;
  prober_.router().send_control({.kind = fabric::Kind::agreement, .route = Route(prober_.link())});
}

// The hello that echoed this end's name may have been lost. A message of the session is as good.
bool LinkWatch::on_message(const fabric::Packet& message, Time now) {
  if (message.session != prober_.session().id() || retired_) return false;
  set_up(true, now);
  return message.payload.size > 0;
}

void LinkWatch::on_probe(const fabric::Packet& probe, Time now) {
  const fabric::Label& label = probe.label;
  const fabric::LinkSession& session = prober_.session();
  switch (static_cast<Probe>(label.verb)) {
    case Probe::ping:
      if (label.amount > 0) return prober_.send_over(Probe::pong, label);  // It is being timed.
      return prober_.send_unhurried(Probe::pong, label, timeouts_.tick() / 4);
    case Probe::pong:
      if (state(now) == LinkState::up) speed_.on_pong(label, now);
      return;
    case Probe::ping_around:
      return prober_.send_around(
          Probe::pong_around,
          {.owner = label.owner, .tag = session.id(), .amount = session.received()});
    case Probe::pong_around:
      if (!silence_.on_pong_around(label, now)) return;
      // The neighbour cannot hear this end's new name, and a recovery would wait for it to time
      // out.
      prober_.send_around(Probe::dropped, {.tag = session.id()});
      return new_session(now);
    case Probe::dropped:
      if (label.tag == session.id()) new_session(now);
      return;
    case Probe::stalled:
      return silence_.on_reachable(now);
    case Probe::train:
      return speed_.on_train(probe);
    case Probe::train_time:
      return on_speed_verdict(speed_.on_train_time(label, now), now);
    case Probe::mark:
      return backlog_.on_mark(label);
    case Probe::no_backlog:
      return speed_.on_no_backlog(label, now);
    case Probe::backlog_rate:
      return on_speed_verdict(speed_.on_backlog_rate(label, now), now);
  }
}

void LinkWatch::on_heartbeat(Time now) {
  const std::uint64_t heard = prober_.router().packets_heard(prober_.link());
  if (std::exchange(packets_heard_, heard) != heard) last_heard_ = now;
  // The other end counts the link as up for as long as this one echoes it, even if this one does
  // not.
  const Duration useless_for = std::max(silent_for(now), silence_.stuck_for(now));
  if (their_session_ != 0 && useless_for >= timeouts_.suspicion) return new_session(now);
  say_hello(now, misses_hellos(now) ? Duration() : timeouts_.heartbeat);
  if (misses_hellos(now)) send_keepalive();
  // A neighbour's restart clears the back-off. Trains at every heartbeat would swamp a slow link.
  // One that the map cannot do without has little to gain by a test, and the job needs its time.
  const Time retest_at =
      well_since_ + (prober_.link_is_in_map() ? kLongestBackOff : std::max(back_off_, kLossWindow));
  if (up_ && awaits_retest_ && !speed_.running() && now >= retest_at) speed_.retest(now);
}

// The map may have left this link out on the other end's word, whose hello was then lost. Asking
// for it back before the next hello would bring the same map again and again.
void LinkWatch::on_new_map() {
  prober_.on_new_map();
  they_distrust_ = true;
}

bool LinkWatch::needs_ticks() const {
  return up_ && (speed_.running() || !prober_.session().unacknowledged().empty());
}

void LinkWatch::on_tick(bool may_test_speed, Time now) {
  if (!up_) return;
  silence_.on_tick(now);
  if (!awaits_retest_) speed_.watch(may_test_speed, now);
  on_speed_verdict(speed_.on_tick(now), now);
}

// One reset may show as a closed connection and then as a gap.
void LinkWatch::note_loss(Time now) {
  if (!up_) return;
  if (on_probation(now)) well_since_ = now;
  if (awaits_retest_) return speed_.cancel();
  if (silence_.stalled_lately(now)) return;
  std::erase_if(recent_losses_, [&](Time loss) { return now - loss > kLossWindow; });
  if (!recent_losses_.empty() && now - recent_losses_.back() < timeouts_.tick()) return;
  recent_losses_.push_back(now);
  if (recent_losses_.size() >= kLossesToDistrust) distrust(LinkHealth::lossy, now);
}

// Where links compete for a machine's network, any of them may stall, and so might a detour.
void LinkWatch::note_stall(Time now) {
  silence_.on_reachable(now);
  if (!silence_.count_stall(now) || !up_ || awaits_retest_) return;
  if (!prober_.router().wire().shares_network(prober_.link())) distrust(LinkHealth::lossy, now);
}

void LinkWatch::on_speed_verdict(SpeedTest::Verdict verdict, Time now) {
  if (verdict == SpeedTest::Verdict::slow) distrust(LinkHealth::slow, now);
  if (verdict == SpeedTest::Verdict::not_well_yet) well_since_ = now;
  if (verdict != SpeedTest::Verdict::well_again) return;
  awaits_retest_.reset();
  say_hello(now, {});
}

void LinkWatch::distrust(LinkHealth fault, Time now) {
  awaits_retest_ = fault;
  ++convictions_;
  recent_losses_.clear();
  speed_.cancel();
  lengthen_back_off(kLossWindow, now);
  well_since_ = now;
  say_hello(now, {});
}

void LinkWatch::lengthen_back_off(Duration least, Time now) {
  if (now - well_since_ >= kRecordCleanAfter) back_off_ = {};
  back_off_ = std::clamp(4 * back_off_, least, kLongestBackOff);
}

void LinkWatch::set_retired(bool retired, Time now) {
  retired_ = retired;
  new_session(now);
  back_off_ = {};
}

void LinkWatch::forgive() {
  gone_ = false;
  back_off_ = {};
}

void LinkWatch::set_up(bool up, Time now) {
  if (up == up_) return;
  up_ = up;
  ++changes_;
  if (up) {
    // A link whose first fault was a long one is not flapping.
    const bool was_mended = back_off_ == kFirstBackOff && now - fell_at_ >= kLongFault;
    well_since_ = was_mended ? now - back_off_ + timeouts_.heartbeat : now;
    return;
  }
  fell_at_ = now;
  ++falls_;
  speed_.cancel();
  lengthen_back_off(kFirstBackOff, now);
}

// The losses were the neighbour's end, and no fault of the link.
void LinkWatch::set_gone() {
  back_off_ = {};
  recent_losses_.clear();
  if (!gone_) ++changes_;
  gone_ = true;
}

bool LinkWatch::on_probation(Time now) const {
  return awaits_retest_ || (up_ ? now < well_since_ + back_off_ : back_off_ > Duration::zero());
}

LinkState LinkWatch::state(Time now) const {
  if (up_) return on_probation(now) ? LinkState::on_probation : LinkState::up;
  if (gone_) return LinkState::gone;
  return silent_for(now) >= timeouts_.suspicion ? LinkState::silent : LinkState::down;
}

LinkHealth LinkWatch::health(Time now) const {
  return awaits_retest_.value_or(on_probation(now) ? LinkHealth::silent : LinkHealth::good);
}

void LinkWatch::say_hello(Time now, Duration patience) {
  fabric::Packet hello{.kind = fabric::Kind::hello, .route = Route(prober_.link())};
  hello.label.owner = session_;
  hello.label.check = their_session_;
  hello.label.sequence = ++hellos_said_;
  hello.label.verb = (retired_ ? kRetired : 0) | (on_probation(now) ? kOnProbation : 0) |
                     (misses_hellos(now) ? kMissesHellos : 0);
  prober_.router().send_control(std::move(hello), patience);
}

}  // namespace gridcast::membership
