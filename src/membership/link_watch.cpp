#include "membership/link_watch.hpp"

#include <xxhash.h>

#include <bit>

namespace gridcast::membership {
namespace {

constexpr int kMostGreetingsInATick = 4;
constexpr std::uint32_t kHellosInAnOutage = 2;
constexpr std::size_t kFewHellos = 2 << 10;  // In bytes.
constexpr std::size_t kAnyProbe = 256;       // Likewise.

// A process counts its session names up from a random one.
bool of_one_process(std::uint64_t earlier_name, std::uint64_t later_name) {
  return (later_name - earlier_name) >> 32U == 0;
}

}  // namespace

LinkWatch::LinkWatch(const Map& map, NodeId self, Direction direction, const Timers& timeouts,
                     std::uint64_t nonce, fabric::Router& router, PortWatch& port,
                     const OwnStalls& stalls)
    : timeouts_(timeouts),
      port_(port),
      own_stalls_(stalls),
      prober_(map, self, direction, router),
      silence_(prober_, timeouts),
      full_size_(prober_, timeouts),
      clog_(timeouts),
      rate_(prober_, timeouts, port, penalty_),
      session_(nonce >> 1U | 1U) {
  begin_link_session();
}

void LinkWatch::on_change(fabric::LinkChange change, Time now) {
  if (has_ended_) {
    if (change == fabric::LinkChange::connected) greet(now);
    if (change == fabric::LinkChange::gone) farewell_ends_ = {};
    return;
  }
  switch (change) {
    case fabric::LinkChange::connected:
      if (state_ == LinkState::gone) state_ = LinkState::down;
      if (!up()) last_heard_ = now;
      silence_.on_connected(now);
      return greet(now);
    case fabric::LinkChange::disconnected:
      ++disconnections_;
      return note_loss(now);
    case fabric::LinkChange::gap:
      return note_loss(now);
    case fabric::LinkChange::reachable:
      prober_.send_around(ConnectionStalled{});
      silence_.on_reachable(now);
      if (up() && silence_.note_stall()) rate_.on_loss(Loss::stall, now);
      return;
    case fabric::LinkChange::runs:
      // A link that carries nothing else must fall in the end.
      if (up() && now - last_bytes_ < timeouts_.lost_data()) last_heard_ = last_excused_ = now;
      return;
    case fabric::LinkChange::stalled:
      if (!up()) return;
      last_excused_ = now;  // Acknowledgements may have been stuck too.
      return full_size_.on_stalled();
    case fabric::LinkChange::broken:
      return new_session(now);
    case fabric::LinkChange::gone:
      new_session(now);
      return set_gone(now);
  }
}

// A link that damages every hello would do nothing but reconnect, and if it is slow as well, the
// hellos would queue for it faster than they leave.
void LinkWatch::greet(Time now) {
  if (now - greeting_since_ >= timeouts_.tick()) {
    greeting_since_ = now;
    greetings_ = 0;
  }
  if (++greetings_ > (rate_.share() < Share::full ? 1 : kMostGreetingsInATick)) return;
  say_hello(now, {});
  // The last connection may have taken its acknowledgement with it.
  if (const std::size_t bytes = prober_.session().take_longest_received(); bytes > kAnyProbe)
    confirm_crossing(bytes);
  full_size_.on_connected(now);
}

void LinkWatch::new_session(Time now, Fault fault) {
  ++session_;
  replaced_names_.clear();
  their_session_ = 0;
  begin_link_session();
  go_down(now, fault);
  say_hello(now, {});
}

// Two processes of the neighbour may take turns on the link. The one that comes back has kept its
// counts of packets, and this end has not, so they must not meet under the same two names.
void LinkWatch::keep_pair_of_names_fresh(std::uint64_t their_name) {
  constexpr std::size_t kMostNames = 64;
  if (their_session_ != 0 && !of_one_process(their_session_, their_name)) {
    replaced_names_.push_back(their_session_);
  }
  if (std::ranges::count(replaced_names_, their_name) > 0 || replaced_names_.size() > kMostNames) {
    ++session_;
    replaced_names_.clear();
  }
}

// A sum, so that both ends come to the same number.
void LinkWatch::begin_link_session() {
  const auto hash = [](std::uint64_t name) { return XXH3_64bits(&name, sizeof name); };
  prober_.session().begin(static_cast<std::uint32_t>(hash(session_) + hash(their_session_)));
  pieces_ = Bytes();
}

void LinkWatch::watch_neighbour(const Hello& hello, Time now) {
  const bool is_replaced =
      their_last_name_ != 0 && !of_one_process(their_last_name_, hello.session);
  const bool keeps_dying = is_replaced && hold_.in_recovery() && replaced_at_ &&
                           now - *replaced_at_ < 2 * Timers::kMemory;
  if (is_replaced) replaced_at_ = now;
  // The connections that a rebooting machine lost were no fault of the link.
  if (is_replaced) rate_.forget_losses();
  if (is_replaced || hello.stance == Hello::Stance::retired) hold_.on_neighbour_ended();
  const bool keeps_stalling = std::exchange(their_relapses_, hello.relapses) != hello.relapses &&
                              hello.relapses != 0 && !own_stalls_.has_slept_long(now);
  // A link that was cut meanwhile has not been steady, which says nothing against the neighbour.
  const bool has_run_for_long =
      hello.relapses == 0 && (!replaced_at_ || now - *replaced_at_ >= Timers::kMemory);
  if (has_run_for_long || hello.relapses == OwnStalls::kAsksForPardon) {
    news_.changed |= hold_.pardon();
  } else if ((keeps_dying || keeps_stalling) && timeouts_.evicts_silent_nodes) {
    unsettle(now);
    news_.changed |= hold_.on_neighbour_relapsed();
  }
}

// A sleeping neighbour loses no hellos, so a gap in their numbers is an outage of the link. But one
// that damages packets breaks its connections, and can lose the greetings of several in no time.
void LinkWatch::watch_steadiness(const Hello& hello, Time now) {
  const int disconnections = std::exchange(disconnections_, 0);
  const bool lost_greetings = disconnections > 0 && now - last_hello_ < timeouts_.link;
  const bool ends_outage = of_one_process(their_last_name_, hello.session) && !lost_greetings &&
                           hello.number - hellos_heard_ > kHellosInAnOutage;
  ++steady_hellos_;
  if (ends_outage || hello.session != their_session_) unsettle(now);
  if (ends_outage) note_outage();
  if (ends_outage && disconnections <= 1) note_cut();
  if (!is_steady(now)) return;
  has_had_outage_ = has_been_cut_ = flaps_ = false;
  news_.changed |= hold_.on_steady();
}

void LinkWatch::unsettle(Time now) {
  steady_since_ = now;
  steady_hellos_ = 0;
}

// SilenceTest blames a link only if a way round answers meanwhile, which may take many outages.
// Each link that it finds late would cost another recovery, so the next map leaves this one out
// anyway.
void LinkWatch::note_outage() {
  if (!std::exchange(has_had_outage_, true)) return;
  flaps_ = true;
  if (!up()) return hold_.on_flapping_while_down();
  state_ = LinkState::on_probation;
}

// A link's losses call for the map that leaves it out, unless they have already got it a lower
// share. Only an outage that broke one connection at most calls for it then: damaged packets break
// one after another, and can pass for an outage.
void LinkWatch::note_cut() {
  if (!std::exchange(has_been_cut_, true) || !up()) return;
  news_.is_bad |= rate_.health() == LinkHealth::lossy && prober_.is_in_map() &&
                  prober_.share_in_map() < Share::full;
}

// A neighbour that keeps pausing says few hellos, and so takes longer to show an outage.
bool LinkWatch::is_steady(Time now) const {
  return now - steady_since_ >= Timers::kMemory &&
         steady_hellos_ >= 3 * (Timers::kMemory / timeouts_.heartbeat) / 4;
}

// A wave that waits for one more outage loses less than one that begins again. And
// where recoveries are slow, collectives must get their turn between two.
bool LinkWatch::is_waited_for(Time now) const {
  const bool flaps = state_ == LinkState::on_probation || they_distrust_;
  return hold_.is_needed_by_either_end() || (flaps && (hold_.in_recovery() || now < calm_until_));
}

bool LinkWatch::is_better_left_out(Time now) {
  return state_ == LinkState::on_probation && !(flaps_ && now < calm_until_) && has_way_around();
}

bool LinkWatch::is_only_way() { return prober_.is_in_map() && !has_way_around(); }

bool LinkWatch::has_patience() {
  return hold_.patience() > 1 && up() && (hold_.is_needed_by_either_end() || is_only_way());
}

// A neighbour that is silent on every link gets the plain timeout, whatever this link has done. But
// a node that has no other link up keeps nobody waiting, and can do nothing without this one. To
// give it up would only make the others begin their wave again.
Duration LinkWatch::timeout(bool is_last_link, Time now) {
  const fabric::Router& router = prober_.router();
  const bool is_heard = silent_for(now) < timeouts_.suspicion || now < in_reach_until_ ||
                        router.now() - timeouts_.suspicion < router.crossed_at(prober_.link());
  return timeouts_.suspicion *
         ((is_heard || is_last_link) && has_patience() ? hold_.patience() : 1);
}

void LinkWatch::on_hello(const Hello& hello, Time now) {
  if (hello.stance == Hello::Stance::farewell) {
    // One that was meant for an earlier node at this address does not end the next job.
    has_heard_farewell_ |= of_one_process(hello.echo, session_);
    return;
  }
  if (has_ended_) return;
  watch_neighbour(hello, now);
  watch_steadiness(hello, now);
  if (up() && hold_.keeps_down()) new_session(now);
  // A hello that has waited in a queue says what the neighbour heard long ago, and acknowledgements
  // wait there too. If the neighbour really hears nothing, it ends the session itself.
  const bool has_waited = has_late_hellos(now) && hello.number == hellos_heard_ + 1;
  if (has_waited && hello.hears != Hello::Hears::a_gap && up()) last_excused_ = now;
  last_heard_ = last_hello_ = now;
  their_share_ = hello.is_on_probation != 0 ? Share{} : std::min(hello.share, Share::full);
  they_distrust_ = hello.is_on_probation != 0 && up();
  port_.hear(hello.peaks);
  const bool is_retired = hello.stance == Hello::Stance::retired;
  their_echo_ = hello.echo;
  they_lose_data_ = hello.stance == Hello::Stance::loses_data;
  owes_word_of_map_ =
      (hello.is_member && !prober_.has_live_neighbour()) || (is_member_ && hello.map_lacks_you);
  if (hello.session != their_session_) {
    go_down(now);
    keep_pair_of_names_fresh(hello.session);
    their_session_ = their_last_name_ = hello.session;
    begin_link_session();
    say_hello(now, {});
    if (!is_retired && !retired_) full_size_.on_new_session(now);
  } else if (hello.number != hellos_heard_ + 1 && health() != LinkHealth::good) {
    note_loss(now);  // A link that plans avoid carries nothing else that could be missed.
  }
  hellos_heard_ = hello.number;
  hold_.hear(hello.stance == Hello::Stance::needs_link);
  if (is_retired) return set_gone(now);
  if (state_ == LinkState::gone) state_ = LinkState::down;
  hello.echo == session_ && !retired_ ? come_up(now) : go_down(now);
  if (hello.hears == Hello::Hears::nothing) send_keepalive();
  // A link keeps its order, and every packet shows how many went before it. So while the neighbour
  // hears this end and sees no gap, what it has not acknowledged is still queued, perhaps behind
  // seconds of padding or probes.
  if (hello.hears == Hello::Hears::all_in_order && up()) last_excused_ = now;
  // If someone on the path has taken bytes out of that packet, only hellos are making them up.
  const bool sends_rest = hello.hears == Hello::Hears::part_of_a_packet && backlog() > kFewHellos;
  if (sends_rest && up()) last_excused_ = now;
  // A link that is backed up gets few hellos, so the neighbour often misses one.
  const bool misses_only_hellos =
      hello.hears == Hello::Hears::nothing && prober_.router().is_backed_up(prober_.link());
  if (misses_only_hellos && up()) last_excused_ = now;
}

// An idle node reads its hellos only at its own heartbeats, so any longer wait would be two. A
// hello that is merely late costs a keepalive.
bool LinkWatch::misses_hellos(Time now) const {
  return up() && silent_for(now) >= timeouts_.heartbeat;
}

// A gap comes first, since only that tells the neighbour that its packets are not merely queued.
Hello::Hears LinkWatch::hears(Time now) const {
  if (prober_.session().has_gap()) return Hello::Hears::a_gap;
  if (misses_hellos(now) && jammed_at_ != now) return Hello::Hears::nothing;
  return has_late_hellos(now) && prober_.is_amid_packet() ? Hello::Hears::part_of_a_packet
                                                          : Hello::Hears::all_in_order;
}

std::uint64_t LinkWatch::echo() const {
  if (has_ended_) return their_last_name_;
  return stays_down() ? 0 : their_session_;
}

bool LinkWatch::stays_down() const {
  return hold_.keeps_down() || !(up() || full_size_.is_proven() || owes_word_of_map_);
}

Hello::Stance LinkWatch::stance() const {
  if (has_ended_) return Hello::Stance::farewell;
  if (retired_) return Hello::Stance::retired;
  if (loses_data_) return Hello::Stance::loses_data;
  return hold_.is_needed() ? Hello::Stance::needs_link : Hello::Stance::usual;
}

// The silence test needs a packet that goes unacknowledged, and an idle link has none.
void LinkWatch::send_keepalive() {
  if (!up() || !prober_.session().unacknowledged().empty()) return;
  prober_.router().send_control({.kind = fabric::Kind::agreement, .route = Route(prober_.link())});
}

// The hello that echoed this end's name may have been lost. A message of the session is as good.
std::optional<Bytes> LinkWatch::on_message(const fabric::Packet& piece, Time now) {
  if (piece.session != prober_.session().id() || retired_ || stays_down()) return std::nullopt;
  come_up(now);
  if (piece.payload.size == 0) return std::nullopt;
  pieces_.insert(pieces_.end(), piece.payload.bytes().begin(), piece.payload.bytes().end());
  if (piece.label.tag == kMorePiecesFollow) return std::nullopt;
  return std::exchange(pieces_, {});
}

void LinkWatch::on_probe(const Probe& probe, Time now) {
  if (const auto* ping = std::get_if<Ping>(&probe)) {
    prober_.answer(*ping, timeouts_.tick() / 4);
  } else if (const auto* pong = std::get_if<Pong>(&probe)) {
    on_pong(*pong, now);
  } else if (const auto* ended = std::get_if<SessionEnded>(&probe)) {
    if (ended->session == prober_.session().id()) new_session(now, Fault::of_link);
  } else if (std::holds_alternative<NodeIsStillSending>(probe)) {
    if (up()) last_heard_ = now;
  } else if (std::holds_alternative<StillInReach>(probe)) {
    in_reach_until_ = now + timeouts_.suspicion;
  } else if (const auto* crossed = std::get_if<FullSizeCrossed>(&probe)) {
    const bool stayed_down = stays_down();
    full_size_.on_crossed(crossed->bytes);
    if (!stayed_down || stays_down() || retired_ || state_ == LinkState::gone) return;
    if (their_session_ != 0 && their_echo_ == session_) come_up(now);
    say_hello(now, {});
  } else {
    silence_.on_reachable(now);
  }
}

void LinkWatch::confirm_crossing(std::size_t bytes) {
  send_probe(prober_.router(), FullSizeCrossed{static_cast<std::uint32_t>(bytes)},
             Route(prober_.link()));
}

void LinkWatch::on_pong(const Pong& pong, Time now) {
  prober_.on_pong(pong);
  const Share share_before = rate_.share();
  if (up()) rate_.on_pong(pong, now);
  if (pong.ping.way == Ping::Way::over) {
    port_.on_answer(prober_.link(), pong, now);
    return full_size_.on_pong(pong, now);
  }
  if (silence_.on_pong_around(pong, now)) return give_up(now);
  if (!seems_clogged()) return clog_.cancel();
  const bool is_just_measured = rate_.share() < share_before;
  if (is_just_measured || clog_.on_pong(pong, backlog(), now)) give_up(now);
}

std::size_t LinkWatch::backlog() {
  return prober_.router().wire().unacknowledged_bytes_on(prober_.link());
}

// Nothing can be taken back from a real link's queue, and the recovery that is to go round the link
// would wait behind all of it.
bool LinkWatch::seems_clogged() {
  return up() && rate_.health() == LinkHealth::slow && !prober_.router().emulated() &&
         clog_.is_too_long(backlog(), rate_.bytes_per_second());
}

void LinkWatch::give_up(Time now) {
  if (is_waited_for(now)) return;
  // The neighbour cannot hear this end's new name, and a recovery would wait for it to time out.
  prober_.send_around(SessionEnded{prober_.session().id()});
  new_session(now, Fault::of_link);
}

void LinkWatch::on_jam(Duration time, Time now) {
  if (!up()) return;
  jammed_at_ = now;
  last_heard_ = std::min(last_heard_ + time, now);
}

void LinkWatch::on_heartbeat(bool is_last_link, Time now) {
  if (has_ended_) return awaits_farewell(now) ? say_hello(now, {}) : void();
  const std::uint64_t heard = prober_.router().bytes_heard(prober_.link());
  if (std::exchange(bytes_heard_, heard) != heard) {
    last_heard_ = last_bytes_ = now;
    // While a port that crawls sends one long packet, its other links may hear nothing at all.
    const bool crawls = !prober_.router().emulated() && has_late_hellos(now);
    if (up() && crawls && prober_.is_amid_packet()) prober_.vouch_for_neighbour();
  }
  const Duration slept = own_pauses_.on_heartbeat(last_heard_, timeouts_, prober_.router().now());
  if (silent_for(now) + slept >= 3 * timeouts_.suspicion / 2)
    last_heard_ = std::min(last_heard_, now - timeouts_.suspicion);
  // On a slow real link an acknowledgement waits behind the neighbour's other packets, so it is not
  // overdue while those come and the neighbour's hellos, which wait there too, do not.
  if (last_heard_ - last_hello_ >= timeouts_.late_hello())
    last_excused_ = std::max(last_excused_, last_heard_);
  const Duration overdue_for = std::min(silence_.stuck_for(now), now - last_excused_);
  // The other end counts the link as up for as long as this one echoes it, even if this one does
  // not.
  const Duration useless_for = std::max(silent_for(now), overdue_for);
  if (their_session_ != 0 && useless_for >= timeout(is_last_link, now)) return new_session(now);
  if (useless_for >= timeouts_.late_hello() && has_patience())
    prober_.send_by_other_links(StillInReach{});
  watch_long_packets(now);
  if (state_ == LinkState::on_probation && now >= trusted_at_ && !flaps_ && full_size_.is_proven())
    state_ = LinkState::up;
  if (up()) rate_.on_heartbeat(now);
  if (!seems_clogged()) clog_.cancel();
  // Hellos alone would fill a port that crawls, and the neighbour has those before still to hear.
  const bool is_backed_up = prober_.router().is_backed_up(prober_.link());
  if (is_backed_up && now - said_hello_at_ < timeouts_.suspicion / 3) return;
  say_hello(now, misses_hellos(now) ? Duration() : timeouts_.heartbeat);
  if (misses_hellos(now)) send_keepalive();
  if (!has_late_hellos(now) && their_session_ != 0 && !retired_ && state_ != LinkState::gone)
    full_size_.on_heartbeat(now);
}

// To fall at once would cut off a node whose links all fail together, if only for a moment.
void LinkWatch::watch_long_packets(Time now) {
  if (full_size_.count_losses() && up()) {
    penalty_.relapse(Timers::kFirstBackOff, now);
    trusted_at_ = now + penalty_.wait();
    state_ = LinkState::on_probation;
    news_.is_bad = true;
  }
  loses_data_ = full_size_.has_failed() || (loses_data_ && !full_size_.is_proven());
  if (up() && full_size_.has_failed()) new_session(now);
}

void LinkWatch::on_recovery(Time now) {
  if (!hold_.in_recovery()) recovery_began_ = now;
  hold_.on_recovery();
  if (up() && hold_.keeps_down()) new_session(now);
}

void LinkWatch::on_unreached(HoldDown::Lack lack, Time now) {
  if (!hold_.on_neighbour_unreached(lack)) return;
  news_.changed = true;
  say_hello(now, {});
}

// The map may have left this link out or lowered its share on the other end's word, whose hello was
// then lost. Asking for it back before the next hello would bring the same map again and again.
void LinkWatch::on_new_map(Time now) {
  if (hold_.in_recovery()) calm_until_ = now + std::min(now - recovery_began_, 2 * Timers::kMemory);
  prober_.on_new_map();
  their_share_ = {};
  hold_.on_new_map(prober_.has_live_neighbour());
}

bool LinkWatch::needs_ticks() const {
  return up() && !has_ended_ &&
         (!prober_.session().unacknowledged().empty() || rate_.needs_ticks());
}

void LinkWatch::on_tick(Time now) {
  if (!up() || has_ended_) return;
  silence_.on_tick(now);
  rate_.on_tick(silence_.is_stalled(), now);
}

void LinkWatch::note_loss(Time now) {
  if (!up()) return;
  trusted_at_ = now + penalty_.wait();
  rate_.on_loss(silence_.stalled_lately(now) ? Loss::replacement : Loss::packets, now);
}

void LinkWatch::set_retired(bool retired, Time now) {
  retired_ = retired;
  is_member_ = false;
  new_session(now);
  penalty_ = {};
  hold_ = {};
}

void LinkWatch::forgive(Time now) {
  // Its first hello over this link may come much later, and would pass for a fresh death.
  if (has_late_hellos(now)) replaced_at_.reset();
  hold_.on_admitted();
  has_had_outage_ = has_been_cut_ = flaps_ = false;
  penalty_ = {};
  if (state_ == LinkState::gone) state_ = LinkState::down;
  if (state_ == LinkState::on_probation && full_size_.is_proven()) state_ = LinkState::up;
}

void LinkWatch::say_farewell(Time now) {
  has_ended_ = true;
  if (up()) farewell_ends_ = now + timeouts_.suspicion;
  say_hello(now, {});
}

void LinkWatch::come_up(Time now) {
  if (up() || stays_down()) return;
  state_ = penalty_.wait() > Duration() || !full_size_.is_proven() ? LinkState::on_probation
                                                                   : LinkState::up;
  // A link whose first fault was a long one has been mended, and is not flapping.
  const bool was_mended =
      penalty_.wait() == Timers::kFirstBackOff && now - penalty_.since() >= Timers::kMemory;
  came_up_at_ = now;
  trusted_at_ = was_mended ? now : now + penalty_.wait();
  news_.changed = true;
}

void LinkWatch::go_down(Time now, Fault fault) {
  if (!up()) return;
  state_ = LinkState::down;
  news_.changed = news_.fell = true;
  rate_.cancel_tests();
  clog_.cancel();
  penalty_.relapse(Timers::kFirstBackOff, now);
  hold_.on_fall(
      {.is_links_fault = fault == Fault::of_link || flaps_,
       .is_only_way = is_only_way(),
       .worked_for_long = now - came_up_at_ >= timeouts_.suspicion * (hold_.patience() + 1),
       .may_leave_out = timeouts_.evicts_silent_nodes});
}

// The fall and the losses were the neighbour's end, and no fault of the link.
void LinkWatch::set_gone(Time now) {
  go_down(now);
  penalty_ = {};
  rate_.forget_losses();
  if (!hold_.in_recovery()) hold_.forgive();
  // A neighbour that keeps dying behind a held link must not begin a wave each time.
  news_.changed |= std::exchange(state_, LinkState::gone) != LinkState::gone && !hold_.keeps_down();
}

LinkState LinkWatch::state(Time now) const {
  const bool is_silent = counts_as_silent() || silent_for(now) >= timeouts_.suspicion;
  if (state_ != LinkState::down) return state_;
  if (is_silent) return LinkState::silent;
  return hold_.is_held() ? LinkState::held : state_;
}

LinkHealth LinkWatch::health() const {
  const bool fell_silent = up() ? state_ == LinkState::on_probation : penalty_.wait() > Duration();
  return std::max(rate_.health(), fell_silent ? LinkHealth::silent : LinkHealth::good);
}

std::optional<LinkWatch::News> LinkWatch::take_news() {
  news_.slowed = rate_.take_slowed();
  if (!news_.changed && !news_.slowed && !news_.is_bad) return std::nullopt;
  news_.link = prober_.link();
  news_.up = up();
  return std::exchange(news_, {});
}

void LinkWatch::say_hello(Time now, Duration patience) {
  said_hello_at_ = now;
  const Hello hello{.session = session_,
                    .echo = echo(),
                    .number = ++hellos_said_,
                    .peaks = port_.own_peaks(),
                    .share = rate_.share(),
                    .stance = stance(),
                    .is_on_probation = state_ != LinkState::up,
                    .relapses = own_stalls_.relapses(now),
                    .hears = hears(now),
                    .map_lacks_you = !prober_.has_live_neighbour(),
                    .is_member = is_member_};
  prober_.router().send_control({.kind = fabric::Kind::hello,
                                 .label = std::bit_cast<fabric::Label>(hello),
                                 .route = Route(prober_.link())},
                                patience);
}

}  // namespace gridcast::membership
