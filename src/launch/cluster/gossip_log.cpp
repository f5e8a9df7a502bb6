#include "launch/cluster/gossip_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/post.hpp>
#include <random>

namespace gridcast::launch {
namespace {

using asio::ip::tcp;

constexpr std::size_t kBeatTicks = 10;
constexpr std::size_t kCallTicks = 4;
constexpr int kSilentChannelTicks = 100;
constexpr std::size_t kReplacedTicks = 40;
constexpr std::size_t kLostTicks = 300;

tcp::endpoint endpoint(const config::HostPort& address) {
  return {asio::ip::make_address(address.host), address.port};
}

std::uint64_t random_life() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

bool same_but_for_beat(LauncherStatus one, const LauncherStatus& other) {
  one.beat = other.beat;
  return one == other;
}

}  // namespace

GossipLog::GossipLog(asio::io_context& io, const JobLayout& layout, const config::Key& key,
                     Listener listener, std::string variables)
    : io_(io),
      layout_(layout),
      key_(key),
      listener_(std::move(listener)),
      variables_(std::move(variables)),
      acceptor_(io),
      life_(random_life()),
      launcher_statuses_(layout.machines.size()),
      heard_at_(layout.machines.size()),
      found_nobody_at_(layout.machines.size()) {
  if (layout.machines.size() > 1) listen();
}

void GossipLog::listen() {
  acceptor_ = listen_for_launchers(io_, layout_.listening_address());
  accept();
}

void GossipLog::accept() {
  accepting_ = true;
  acceptor_.async_accept([this](asio::error_code error, tcp::socket socket) {
    accepting_ = false;
    // After an error, such as a lack of descriptors, the next tick tries again.
    if (error || !acceptor_.is_open()) return;
    make_room_for_caller();
    connect(std::move(socket), std::nullopt);
    accept();
  });
}

void GossipLog::drop_closed_peers() {
  peers_.remove_if([this](const std::shared_ptr<Peer>& peer) {
    const LauncherChannel& channel = *peer->channel;
    if (channel.open()) return false;
    if (!peer->called) return true;
    const auto machine = static_cast<std::uint32_t>(*peer->called);
    if (channel.found_nobody()) found_nobody_at_[machine] = ticks_;
    if (channel.found_nobody() && finishing_since_) {
      need_no_more_.insert(launcher_statuses_[machine].life);
    }
    // One that has given up meanwhile is still absent for the same reason.
    if (channel.proven()) refused_by_.erase(machine);
    if (channel.greeted() && !channel.proven()) refused_by_.insert(machine);
    return true;
  });
}

// Strangers must not use up the descriptors that a restart needs. The oldest gives way, so a silent
// crowd cannot keep out a launcher, which proves itself within one round trip.
void GossipLog::make_room_for_caller() {
  drop_closed_peers();
  const auto unproven = [](const std::shared_ptr<Peer>& peer) {
    return !peer->called && !peer->channel->proven();
  };
  if (std::ranges::count_if(peers_, unproven) < kMostUnprovenCallers) return;
  (*std::ranges::find_if(peers_, unproven))->channel->close();
}

void GossipLog::connect(tcp::socket socket, std::optional<std::size_t> machine) {
  const auto peer = std::make_shared<Peer>(
      Peer{std::make_shared<LauncherChannel>(std::move(socket), key_), machine});
  peers_.push_back(peer);
  // A channel is closed before its peer is dropped, and uses neither of these once closed.
  const auto receiver = [this, from = peer.get()](std::span<const std::byte> bytes) {
    if (auto message = base::decode<Message>(bytes)) {
      std::visit([&](auto& held) { take(*from, std::move(held)); }, *message);
    }
  };
  const auto source = [this, held = peer.get()]() -> std::optional<base::Bytes> {
    const std::optional<Message> message = next_for(*held);
    return message ? std::optional(base::encode(*message)) : std::nullopt;
  };
  if (machine) {
    peer->channel->call(endpoint(layout_.machines[*machine].address), receiver, source);
  } else {
    peer->channel->accept(receiver, source);
  }
}

std::vector<std::size_t> GossipLog::machines_to_call() const {
  const std::size_t count = layout_.machines.size();
  std::vector<std::size_t> machines;
  for (std::size_t distance = 1; distance < count; distance *= 2) {
    machines.push_back((layout_.self + distance) % count);
  }
  return machines;
}

void GossipLog::call_missing() {
  for (const std::size_t machine : machines_to_call()) {
    if (std::ranges::none_of(peers_, [&](const auto& peer) { return peer->called == machine; })) {
      connect(tcp::socket(io_), machine);
    }
  }
}

bool GossipLog::of_this_run(const Peer& peer) const {
  if (!peer.who || peer.who->run != run_) return false;
  return run_ != RunId::none || (layout_.rejoin == RunId::none && peer.who->rejoin == RunId::none &&
                                 peer.who->schedulers_job == layout_.schedulers_job);
}

bool GossipLog::is_of_this_gathering(const Peer& peer) const {
  // Any launcher of a named run may found with any other.
  if (launcher_statuses_[layout_.self].named.command != 0) return !finishing_since_;
  const auto agree = [](const LauncherStatus& one, const LauncherStatus& other) {
    return one.beat == 0 || other.beat == 0 || one.life == other.life;
  };
  if (finishing_since_ || !std::ranges::equal(launcher_statuses_, peer.heard, agree)) return false;
  // A gathering that has failed does not drag down a founder that had no part in it.
  const bool have_met = peer.heard[layout_.self].beat > 0 ||
                        (peer.who && launcher_statuses_[peer.who->machine].beat > 0);
  return have_met || std::ranges::none_of(peer.heard, &LauncherStatus::left);
}

// A host that has lost its place to a standby may not know it yet.
bool GossipLog::is_displaced(const Introduction& who) const {
  return !layout_.pool.empty() && who.host != layout_.machines[who.machine].host;
}

void GossipLog::hang_up_on(std::size_t machine) {
  for (const auto& peer : peers_) {
    if (peer->called == machine || (peer->who && is_displaced(*peer->who))) peer->channel->close();
  }
}

bool GossipLog::was_there(const Introduction& who) const {
  return launcher_statuses_[who.machine].life == who.life;
}

void GossipLog::enter(RunId run, Duration age) {
  run_ = run;
  began_ = Time::clock::now() - age;
  for (const auto& peer : peers_) {
    peer->introduction_due = true;
    peer->refusal.reset();
    start_afresh(*peer);
    peer->channel->wake();
  }
}

bool GossipLog::came_back() const {
  if (offer_) return offer_->founders[layout_.self] != life_;
  return run_ != RunId::none && run_ == layout_.rejoin;
}

std::optional<GossipLog::HeardOffer> GossipLog::newest_offer() const {
  const HeardOffer* newest = nullptr;
  for (const auto& peer : peers_) {
    if (!peer->offer || of_this_run(*peer) || !peer->channel->open()) continue;
    if (newest == nullptr || peer->offer->offer.attempt > newest->offer.attempt)
      newest = &*peer->offer;
  }
  return newest != nullptr ? std::optional(*newest) : std::nullopt;
}

void GossipLog::enter_attempt(const AttemptOffer& offer, Time began) {
  for (std::size_t machine = 0; machine < launcher_statuses_.size(); ++machine) {
    if (machine == layout_.self) continue;
    launcher_statuses_[machine] =
        offer.founders[machine] == 0 ? LauncherStatus{.beat = 1, .left = true} : LauncherStatus();
    heard_at_[machine] = ticks_;
  }
  offer_ = offer;
  enter(static_cast<RunId>(offer.attempt.nonce), Time::clock::now() - began);
}

void GossipLog::make_offer(const AttemptOffer& offer) {
  if (std::exchange(offer_, offer) == offer) return;
  for (const auto& peer : peers_) {
    peer->offer_due = true;
    peer->channel->wake();
  }
}

// What one end said while the other was of another run has been dropped.
void GossipLog::start_afresh(Peer& peer) {
  peer.holds.clear();
  peer.down_tree.clear();
  peer.caught_up = peer.catch_up_to = 0;
  peer.told.clear();
  peer.heard.clear();
  peer.launcher_statuses_due = true;
  peer.farewell_said = false;
}

// What may differ from machine to machine must not from life to life of one. But a standby is
// another machine.
std::string GossipLog::objection(const Identity& returning, const Identity& former) const {
  if (returning.job == former.job && returning.command_here != former.command_here &&
      layout_.pool.empty())
    return "it had another program or other arguments here";
  return variables_.explain(returning, former, "those of the run");
}

std::string GossipLog::refusal() const {
  if (layout_.machines.size() == 1) return "a job on one machine ends with its launcher";
  std::map<std::size_t, RunId> others;
  for (const auto& peer : peers_) {
    if (const std::optional<Refusal>& refusal = peer->refusal) {
      const std::string why = objection(launcher_statuses_[layout_.self].identity, refusal->former);
      return why.empty() ? "it is being stopped" : why;
    }
    if (!peer->who || peer->who->run == RunId::none) continue;
    if (peer->who->run == layout_.rejoin) return "";
    if (peer->called) others[*peer->called] = peer->who->run;
  }
  if (others.size() < machines_to_call().size()) return "";
  return "the other machines are of run " + run_text(others.begin()->second);
}

std::map<RunId, std::size_t> GossipLog::runs_of_peers() const {
  std::map<RunId, std::size_t> runs;
  for (const auto& peer : peers_) {
    if (peer->who && peer->who->run != RunId::none)
      runs.emplace(peer->who->run, peer->who->machine);
  }
  return runs;
}

void GossipLog::take(Peer& from, const Introduction& who) {
  if (who.machine >= launcher_statuses_.size() || is_displaced(who)) return from.channel->close();
  from.who = who;
  variables_.hear(who.variables);
  start_afresh(from);
}

void GossipLog::take(Peer& /*from*/, const Invitation& invitation) {
  if (run_ == RunId::none && invitation.run == layout_.rejoin && !finishing_since_) {
    enter(invitation.run, invitation.age);
  }
}

void GossipLog::take(Peer& from, const Refusal& refusal) { from.refusal = refusal; }

void GossipLog::take(Peer& from, Offer offer) const {
  if (from.who && from.who->schedulers_job == layout_.schedulers_job &&
      offer.offer.founders.size() == launcher_statuses_.size()) {
    from.offer = {std::move(offer.offer), Time::clock::now() - offer.age};
  }
}

void GossipLog::take(Peer& from, News news) {
  if (of_this_run(from)) std::visit([&](auto& held) { take(from, std::move(held)); }, news);
}

void GossipLog::take(Peer& from, Farewell farewell) {
  from.farewell_answer_due = from.farewell_answer_due || !farewell.is_answer;
  from.launcher_statuses_due = from.launcher_statuses_due || !farewell.is_answer;  // For its echo.
  if (from.who) need_no_more_.insert(from.who->life);
}

std::optional<GossipLog::Message> GossipLog::next_for(Peer& peer) {
  if (std::exchange(peer.introduction_due, false)) {
    const LauncherStatus& mine = launcher_statuses_[layout_.self];
    return Introduction{layout_.self,
                        life_,
                        run_,
                        layout_.rejoin,
                        layout_.schedulers_job,
                        mine.identity,
                        mine.port,
                        variables_.own(),
                        layout_.machines[layout_.self].host};
  }
  // One that has just come back itself may not have heard yet what that machine had run.
  if (run_ != RunId::none && peer.who && peer.who->run == RunId::none && peer.who->rejoin == run_ &&
      launcher_statuses_[peer.who->machine].beat > 0 && !peer.invited && !peer.refusal &&
      !finishing_since_) {
    const Identity& former = launcher_statuses_[peer.who->machine].identity;
    if (!objection(peer.who->identity, former).empty() ||
        std::ranges::any_of(launcher_statuses_, &LauncherStatus::stopped)) {
      return peer.refusal.emplace(Refusal{former});
    }
    peer.invited = true;
    return Invitation{run_, Time::clock::now() - began_};
  }
  if (offer_ && !of_this_run(peer) && std::exchange(peer.offer_due, false))
    return Offer{*offer_, Time::clock::now() - began_};
  if (!of_this_run(peer)) return std::nullopt;
  if (std::optional<News> news = news_for(peer)) return std::move(*news);
  if (std::exchange(peer.farewell_answer_due, false)) return News(Farewell{.is_answer = true});
  if (finishing_since_ && !std::exchange(peer.farewell_said, true)) return News(Farewell{});
  return std::nullopt;
}

std::optional<GossipLog::News> GossipLog::news_for(Peer& peer) {
  const bool whole = peer.launcher_statuses_due &&
                     !std::ranges::equal(peer.told, launcher_statuses_, same_but_for_beat);
  if (whole || finishing_since_) peer.catch_up_to = log_.size();
  if (std::optional<News> entry = next_entry_for(peer)) return entry;
  if (std::exchange(peer.holdings_due, false)) return next_number_;
  if (!std::exchange(peer.launcher_statuses_due, false)) return std::nullopt;
  if (whole) return peer.told = launcher_statuses_;
  Beats beats;
  for (const LauncherStatus& launcher_status : launcher_statuses_)
    beats.push_back(launcher_status.beat);
  return beats;
}

std::optional<GossipLog::News> GossipLog::next_entry_for(Peer& peer) {
  while (peer.caught_up < peer.catch_up_to || !peer.down_tree.empty()) {
    const bool catching_up = peer.caught_up < peer.catch_up_to;
    const Entry& entry = log_[catching_up ? peer.caught_up++ : peer.down_tree.front()];
    if (!catching_up) peer.down_tree.pop_front();
    std::uint64_t& held = peer.holds[entry.life];
    if (entry.number < held) continue;
    // After a gap it may drop the entry, so it is not known to hold it.
    if (entry.number == held) ++held;
    return entry;
  }
  return std::nullopt;
}

// Counted from the publisher, launcher d passes an entry to d + s, for each power of two s above d.
bool GossipLog::is_below(const Peer& peer, std::size_t publisher) const {
  if (!peer.called) return false;
  const std::size_t count = layout_.machines.size();
  const std::size_t own = (layout_.self + count - publisher) % count;
  const std::size_t step = (*peer.called + count - layout_.self) % count;
  return step > own && own + step < count;
}

void GossipLog::publish(std::string line) {
  append({layout_.self, life_, next_number_[life_], std::move(line)});
}

void GossipLog::take(Peer& from, Entry entry) {
  if (entry.machine >= launcher_statuses_.size()) return;
  from.holds[entry.life] = std::max(from.holds[entry.life], entry.number + 1);
  if (entry.number < next_number_[entry.life]) ++repeats_;
  if (entry.number == next_number_[entry.life]) append(std::move(entry));
}

void GossipLog::take(Peer& from, const Holdings& theirs) {
  for (const auto& [life, count] : theirs) from.holds[life] = std::max(from.holds[life], count);
  from.catch_up_to = log_.size();
}

void GossipLog::append(Entry entry) {
  ++next_number_[entry.life];
  log_.push_back(std::move(entry));
  for (const auto& peer : peers_) {
    if (of_this_run(*peer) && is_below(*peer, log_.back().machine)) {
      peer->down_tree.push_back(log_.size() - 1);
    }
    peer->channel->wake();
  }
  if (delivered_ + 1 == log_.size()) asio::post(io_, [this] { deliver(); });
}

void GossipLog::deliver() {
  for (; delivered_ < log_.size(); ++delivered_) {
    listener_(log_[delivered_].machine, log_[delivered_].line);
  }
  if (launcher_statuses_.size() > 1) return;
  log_.clear();
  delivered_ = 0;
}

void GossipLog::stand(LauncherStatus launcher_status) {
  LauncherStatus& mine = launcher_statuses_[layout_.self];
  launcher_status.life = life_;
  if (mine.beat > 0 && same_but_for_beat(launcher_status, mine)) return;
  launcher_status.beat = mine.beat + 1;
  mine = launcher_status;
  news_ = true;
}

void GossipLog::take(Peer& from, std::vector<LauncherStatus> theirs) {
  from.heard = std::move(theirs);
  merge(from);
}

void GossipLog::take(Peer& from, const Beats& beats) {
  if (beats.size() != from.heard.size()) return;
  for (std::size_t at = 0; at < beats.size(); ++at) from.heard[at].beat = beats[at];
  merge(from);
}

void GossipLog::merge(const Peer& from) {
  const std::vector<LauncherStatus>& theirs = from.heard;
  if (theirs.size() != launcher_statuses_.size()) return;
  if (run_ == RunId::none && !is_of_this_gathering(from)) return;
  const auto gave_up = [this](const LauncherStatus& it) {
    return std::ranges::count(it.ended_without, layout_.self) > 0;
  };
  const LauncherStatus& echo = theirs[layout_.self];
  was_given_up_ = was_given_up_ ||
                  ((thawed_at_ > 0 || has_just_thawed()) && std::ranges::any_of(theirs, gave_up));
  echoed_idle_ = echoed_idle_ || (echo.life == life_ && echo.idle && !has_just_thawed());
  for (std::size_t machine = 0; machine < theirs.size(); ++machine) {
    LauncherStatus& known = launcher_statuses_[machine];
    if (machine == layout_.self) {
      // A launcher that came back must outrank what its former self said.
      if (theirs[machine].beat >= known.beat && theirs[machine] != known) {
        known.beat = theirs[machine].beat + 1;
        news_ = true;
      }
    } else if (theirs[machine].beat > known.beat) {
      news_ = news_ || !same_but_for_beat(known, theirs[machine]);
      if (known.life != theirs[machine].life) gone_since_thaw_.erase(machine);
      known = theirs[machine];
      heard_at_[machine] = ticks_;
    }
  }
}

bool GossipLog::lost(std::size_t machine) const {
  return machine != layout_.self &&
         (launcher_statuses_[machine].left ||
          finishing_since_.value_or(ticks_) > heard_at_[machine] + kLostTicks);
}

std::size_t GossipLog::silent_ticks(std::size_t machine) const {
  return machine == layout_.self ? 0 : ticks_ - heard_at_[machine];
}

bool GossipLog::replaces(const Peer& peer, std::size_t machine) const {
  return peer.who && peer.who->machine == machine && !of_this_run(peer) && !peer.invited &&
         !was_there(*peer.who);
}

// A launcher holds its port for as long as it has any process.
bool GossipLog::vacant(std::size_t machine) const {
  const auto replaces_it = [&](const auto& peer) {
    return replaces(*peer, machine) && peer->who->port == launcher_statuses_[machine].port;
  };
  return launcher_statuses_[machine].left ||
         (silent_ticks(machine) > kReplacedTicks && std::ranges::any_of(peers_, replaces_it));
}

bool GossipLog::port_is_closed(std::size_t machine) const {
  return found_nobody_at_[machine] > heard_at_[machine] + kReplacedTicks;
}

bool GossipLog::has_gone(std::size_t machine) const {
  const LauncherStatus& founder = launcher_statuses_[machine];
  const auto replaces_it = [&](const auto& peer) {
    // The connection to its predecessor may linger.
    return peer->channel->open() && peer->who && peer->who->machine == machine &&
           peer->who->run == RunId::none && !was_there(*peer->who);
  };
  return machine != layout_.self && founder.beat > 0 &&
         (founder.left || port_is_closed(machine) || std::ranges::any_of(peers_, replaces_it));
}

bool GossipLog::has_another_schedulers_job(std::size_t machine) const {
  return std::ranges::any_of(peers_, [&](const auto& peer) {
    return peer->who && peer->who->machine == machine &&
           peer->who->schedulers_job != layout_.schedulers_job;
  });
}

bool GossipLog::has_just_thawed() const {
  return Time::clock::now() - ticked_at_ > kTick * (kLostTicks - 2 * kBeatTicks) && !echoed_idle_ &&
         run_ != RunId::none;
}

void GossipLog::note_freeze() {
  if (has_just_thawed()) {
    thawed_at_ = ticks_;
    for (std::size_t machine = 0; machine < layout_.machines.size(); ++machine) {
      if (machine != layout_.self && !lost(machine)) unheard_since_thaw_[machine] = 0;
    }
  }
  ticked_at_ = Time::clock::now();
  for (auto& [machine, first_news] : unheard_since_thaw_) {
    if (first_news == 0 && heard_at_[machine] >= thawed_at_) first_news = heard_at_[machine];
    if (found_nobody_at_[machine] >= first_news) first_news = 0;
  }
  std::erase_if(unheard_since_thaw_, [this](const auto& unheard) {
    const auto [machine, first_news] = unheard;
    const LauncherStatus& other = launcher_statuses_[machine];
    // What comes at first may have waited in a socket, or in another launcher that was frozen.
    const bool is_heard = first_news > 0 && heard_at_[machine] > first_news + 2 * kBeatTicks;
    if (other.saw_the_end || other.left || is_heard) return true;
    const bool has_gone = lost(machine) || port_is_closed(machine);
    if (has_gone) gone_since_thaw_.insert(machine);
    return has_gone;
  });
}

bool GossipLog::was_given_up() const {
  // Its last word may come after it is found gone.
  const auto has_ended_unheard = [this](std::size_t machine) {
    const LauncherStatus& other = launcher_statuses_[machine];
    return other.idle && !other.saw_the_end && !other.left;
  };
  return was_given_up_ || std::ranges::any_of(gone_since_thaw_, has_ended_unheard);
}

void GossipLog::spread_launcher_statuses() {
  news_ = false;
  for (const auto& peer : peers_) {
    peer->launcher_statuses_due = true;
    peer->channel->wake();
  }
}

void GossipLog::tick() {
  for (const auto& peer : peers_) {
    if (peer->channel->tick() > kSilentChannelTicks) peer->channel->close();
  }
  note_freeze();
  drop_closed_peers();
  if (finishing_since_ && !hanging_up_) hang_up_once_heard();
  if (hanging_up_) return;
  if (acceptor_.is_open() && !accepting_) accept();
  if (ticks_ % kCallTicks == 0) call_missing();
  if (++ticks_ % kBeatTicks == 0) {
    ++launcher_statuses_[layout_.self].beat;
    news_ = true;
    if (!peers_.empty()) {
      (*std::next(peers_.begin(), ticks_ / kBeatTicks % peers_.size()))->holdings_due = true;
    }
  }
  if (news_) spread_launcher_statuses();
}

void GossipLog::finish() {
  finishing_since_ = ticks_;
  spread_launcher_statuses();
}

void GossipLog::hang_up_once_heard() {
  const auto awaited = [this](std::size_t machine) {
    const LauncherStatus& other = launcher_statuses_[machine];
    return other.beat > 0 && !lost(machine) && !vacant(machine) &&
           !need_no_more_.contains(other.life);
  };
  if (std::ranges::any_of(machines_to_call(), awaited)) return;
  hanging_up_ = true;
  acceptor_.close();
  for (const auto& peer : peers_) {
    of_this_run(*peer) ? peer->channel->finish() : peer->channel->close();
  }
  drop_closed_peers();
}

}  // namespace gridcast::launch
